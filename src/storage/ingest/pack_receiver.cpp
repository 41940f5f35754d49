#include "storage/ingest/pack_receiver.h"

#include <algorithm>

#include "git/delta.h"
#include "git/pack_stream.h"
#include "platform/memory_limit.h"
#include "storage/ingest/blob_pipeline.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::storage {
namespace {

void check_limit(uint64_t value, uint64_t limit, std::string_view quantity) {
  if (value > limit) {
    throw Error(ErrorCode::limit_exceeded, "{} is {}, above the limit of {}", quantity, value,
                limit);
  }
}

// The memory is reserved after the pack has arrived, but a part of it is in use before.
void check_object_memory(uint64_t object_count) {
  constexpr uint64_t kMinCheckedObjectCount = 10'000;
  if (object_count < kMinCheckedObjectCount) {
    return;
  }
  const uint64_t needed_bytes = kPushMemoryBytesPerObject * object_count;
  if (const uint64_t limit_bytes = read_memory_limit_bytes() / 2; needed_bytes > limit_bytes) {
    throw Error(ErrorCode::limit_exceeded,
                "the {} objects of the push need {} of memory, and this node allows {}; push the "
                "history in steps, or use 'weir admin import'",
                object_count, format_byte_count(needed_bytes), format_byte_count(limit_bytes));
  }
}

// A batch of deltas ends at this many times IngestOptions::batch_bytes of content.
constexpr uint64_t kBatchContentFactor = 4;
// A delta whose base is in an earlier batch is stored whole. Git sends the commits first, and may
// send the versions of a file far apart, so a pack with more history than this is not batched.
constexpr uint32_t kMaxBatchedCommitCount = 32;
// Git refuses a shorter delta, and stored deltas are copied into the packs that it receives.
constexpr uint64_t kMinDeltaBytes = 4;

// `prefix` is the start of the inflated data of the entry. A whole object has no base.
git::DeltaSizes get_object_sizes(const git::EntryHeader& header, ByteView prefix) {
  return header.is_delta() ? git::parse_delta_sizes(prefix)
                           : git::DeltaSizes{.base_size = 0, .result_size = header.inflated_size};
}

class PackReceiver {
 public:
  PackReceiver(Source& input, const IngestOptions& options, PushOutput& output)
      : options_(options),
        output_(output),
        stream_(input, output.get_existing_objects().get_algorithm()),
        pack_{output.make_spool()},
        batch_{output.make_spool()} {}

  ReceivedPack run() {
    const IngestLimits& limits = options_.limits;
    check_limit(stream_.get_entry_count(), limits.max_object_count, "the pack's object count");
    check_object_memory(stream_.get_entry_count());
    while (const std::optional<git::EntryHeader> header = stream_.read_entry_header()) {
      check_entry_size(*header);
      if (header->type == git::EntryType::blob &&
          header->inflated_size > options_.max_unchunked_blob_bytes) {
        chunk_entry(*header);
      } else if (const auto entry = stream_.try_read_whole_entry()) {
        add_whole_entry(*header, *entry);
      } else {
        spool_streamed_entry(*header);
      }
      count_entry(*header);
    }
    submit_batch();
    if (pipeline_) {
      pack_.batched_blobs = std::move(pipeline_->wait_for_blobs());
    }
    pack_.data = pack_.spool->finish();
    return std::move(pack_);
  }

 private:
  // Forwards the bytes of one entry that follow its header.
  class EntryBodySink final : public Sink {
   public:
    EntryBodySink(PackReceiver& receiver, size_t header_size, Sink* output)
        : receiver_(receiver), unskipped_size_(header_size), output_(output) {}

    void write(ByteView data) override {
      receiver_.count_input(data.size());
      const size_t skipped_size = std::min(unskipped_size_, data.size());
      unskipped_size_ -= skipped_size;
      if (output_ != nullptr) {
        output_->write(data.substr(skipped_size));
      }
    }

   private:
    PackReceiver& receiver_;
    size_t unskipped_size_;
    Sink* output_;
  };

  void count_entry(const git::EntryHeader& header) {
    const bool follows_only_commits = commit_count_ == received_count_;
    if (header.type == git::EntryType::commit ||
        (header.type == git::EntryType::offset_delta && follows_only_commits)) {
      ++commit_count_;
    }
    ++received_count_;
  }

  void count_input(uint64_t byte_count) {
    input_bytes_ += byte_count;
    check_limit(input_bytes_, options_.limits.max_pack_bytes, "the pack's size in bytes");
  }

  void count_content(uint64_t byte_count) {
    const IngestLimits& limits = options_.limits;
    content_bytes_ += byte_count;
    check_limit(content_bytes_,
                limits.inflation_allowance_bytes + (input_bytes_ * limits.max_inflation_ratio),
                "the inflated size in bytes of the pack's objects");
  }

  void check_entry_size(const git::EntryHeader& header) const {
    if (header.is_delta()) {
      check_limit(header.inflated_size, git::kMaxDeltaObjectBytes, "a delta's size in bytes");
    } else if (header.type == git::EntryType::blob) {
      check_limit(header.inflated_size, options_.limits.max_blob_bytes, "a blob's size in bytes");
    } else {
      check_limit(header.inflated_size, options_.limits.max_history_object_bytes,
                  "the size in bytes of a commit, tree or tag");
    }
  }

  void chunk_entry(const git::EntryHeader& header) {
    git::BlobChunker chunker = output_.make_chunker(header.inflated_size);
    EntryBodySink counter(*this, header.encoded_size, nullptr);
    stream_.read_entry_data(&counter, &chunker);
    large_blob_input_offsets_.push_back(stream_.get_entry_offset());
    pack_.large_blobs.push_back(chunker.finish());
    count_content(header.inflated_size);
  }

  void add_whole_entry(const git::EntryHeader& header,
                       const git::PackStreamReader::WholeEntry& entry) {
    count_input(header.encoded_size + entry.zlib_stream.size());
    const git::DeltaSizes sizes = get_object_sizes(header, entry.inflated);
    ReceivedPack& destination =
        try_start_batched_entry(header, sizes) ? batch_ : start_spooled_entry(header);
    destination.spool->write(entry.zlib_stream);
    count_object(destination, header, sizes);
  }

  void spool_streamed_entry(const git::EntryHeader& header) {
    EntryBodySink body(*this, header.encoded_size, start_spooled_entry(header).spool.get());
    Bytes prefix;
    CallbackSink prefix_sink([&](ByteView data) {
      prefix.append(data.substr(0, git::kMaxDeltaHeaderBytes - prefix.size()));
    });
    stream_.read_entry_data(&body, &prefix_sink);
    count_object(pack_, header, get_object_sizes(header, prefix));
  }

  void count_object(ReceivedPack& destination, const git::EntryHeader& header,
                    const git::DeltaSizes& sizes) {
    if (header.is_delta()) {
      if (header.inflated_size < kMinDeltaBytes) {
        throw Error(ErrorCode::invalid_input, "a delta has {} bytes; Git requires at least {}",
                    header.inflated_size, kMinDeltaBytes);
      }
      destination.max_delta_object_bytes =
          std::max({destination.max_delta_object_bytes, sizes.base_size, sizes.result_size});
      check_limit(destination.max_delta_object_bytes, git::kMaxDeltaObjectBytes,
                  "the size in bytes of a delta's base or result");
    }
    destination.content_bytes += sizes.result_size;
    count_content(sizes.result_size);
  }

  // Writes the entry's header to the batch, unless the entry has to be spooled.
  bool try_start_batched_entry(git::EntryHeader header, const git::DeltaSizes& sizes) {
    if (stream_.get_entry_offset() < options_.batch_bytes ||
        commit_count_ > kMaxBatchedCommitCount ||
        std::max(sizes.base_size, sizes.result_size) > options_.max_unchunked_blob_bytes) {
      return false;
    }
    if (header.type == git::EntryType::offset_delta) {
      const std::optional<size_t> base = find_base(batched_input_offsets_, header);
      if (!base || *base < get_submitted_count()) {
        return false;
      }
      header.base_distance =
          batch_.spool->get_size() - batch_.offsets[*base - get_submitted_count()];
    } else if (!starts_blob_family(header)) {
      return false;
    } else if (batch_.spool->get_size() >= options_.batch_bytes ||
               batch_.content_bytes >= kBatchContentFactor * options_.batch_bytes) {
      submit_batch();
    }
    batched_input_offsets_.push_back(stream_.get_entry_offset());
    write_header(batch_, header);
    return true;
  }

  bool starts_blob_family(const git::EntryHeader& header) const {
    return header.type == git::EntryType::blob ||
           (header.type == git::EntryType::ref_delta && output_.has_intact_blob(header.base_id));
  }

  // The number of entries in the batches before `batch_`.
  size_t get_submitted_count() const {
    return batched_input_offsets_.size() - batch_.offsets.size();
  }

  void submit_batch() {
    if (batch_.offsets.empty()) {
      return;
    }
    if (!pipeline_) {
      pipeline_.emplace(options_, output_);
    }
    batch_.data = batch_.spool->finish();
    batch_.is_batch = true;
    pipeline_->submit_batch(std::exchange(batch_, {output_.make_spool()}),
                            stream_.get_entry_count() - received_count_);
  }

  // Writes the entry's header to `pack_`, and returns that.
  ReceivedPack& start_spooled_entry(const git::EntryHeader& header) {
    write_header(pack_,
                 header.type == git::EntryType::offset_delta ? relink_delta(header) : header);
    spooled_input_offsets_.push_back(stream_.get_entry_offset());
    return pack_;
  }

  void write_header(ReceivedPack& destination, const git::EntryHeader& header) {
    header_bytes_.clear();
    git::append_entry_header(header_bytes_, header);
    destination.offsets.push_back(destination.spool->get_size());
    destination.spool->write(header_bytes_);
  }

  // Returns the header that names the same base from the end of the spool.
  git::EntryHeader relink_delta(const git::EntryHeader& header) {
    if (const std::optional<size_t> base = find_base(spooled_input_offsets_, header)) {
      return {header.type, header.inflated_size, pack_.spool->get_size() - pack_.offsets[*base]};
    }
    if (const std::optional<size_t> base = find_base(large_blob_input_offsets_, header)) {
      return {git::EntryType::ref_delta, header.inflated_size, 0, pack_.large_blobs[*base].id};
    }
    if (const std::optional<size_t> base = find_base(batched_input_offsets_, header)) {
      return {git::EntryType::ref_delta, header.inflated_size, 0, wait_for_batched_id(*base)};
    }
    throw Error(ErrorCode::invalid_input,
                "the delta at pack offset {} has no base {} bytes earlier",
                stream_.get_entry_offset(), header.base_distance);
  }

  git::ObjectId wait_for_batched_id(size_t index) {
    if (index >= get_submitted_count()) {
      submit_batch();
    }
    return pipeline_->wait_for_blobs()[index].id;
  }

  // Returns the index in `input_offsets` of the base of the current entry, an OFS_DELTA.
  std::optional<size_t> find_base(const std::vector<uint64_t>& input_offsets,
                                  const git::EntryHeader& header) const {
    const uint64_t offset = stream_.get_entry_offset() - header.base_distance;
    const auto position = std::ranges::lower_bound(input_offsets, offset);
    if (position == input_offsets.end() || *position != offset) {
      return std::nullopt;
    }
    return position - input_offsets.begin();
  }

  const IngestOptions& options_;
  PushOutput& output_;
  git::PackStreamReader stream_;
  ReceivedPack pack_;
  ReceivedPack batch_;
  std::optional<BlobPipeline> pipeline_;  // A small push starts no threads.
  uint32_t received_count_ = 0;
  uint32_t commit_count_ = 0;
  uint64_t input_bytes_ = 0;
  uint64_t content_bytes_ = 0;
  std::vector<uint64_t> spooled_input_offsets_;     // Parallel to `pack_.offsets`.
  std::vector<uint64_t> large_blob_input_offsets_;  // Parallel to `pack_.large_blobs`.
  std::vector<uint64_t> batched_input_offsets_;     // For the entries of all batches.
  Bytes header_bytes_;
};

}  // namespace

ReceivedPack receive_pack(Source& input, const IngestOptions& options, PushOutput& output) {
  return PackReceiver(input, options, output).run();
}

}  // namespace weir::storage
