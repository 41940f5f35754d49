#include "storage/ingest/pack_receiver.h"

#include <algorithm>

#include "git/delta.h"
#include "git/pack_stream.h"
#include "util/error.h"

namespace weir::storage {
namespace {

void check_limit(uint64_t value, uint64_t limit, std::string_view quantity) {
  if (value > limit) {
    throw Error(ErrorCode::limit_exceeded, "{} is {}, above the limit of {}", quantity, value,
                limit);
  }
}

class PackReceiver {
 public:
  PackReceiver(Source& input, const IngestOptions& options, Spool& spool, PushOutput& output)
      : options_(options),
        spool_(spool),
        output_(output),
        stream_(input, output.get_existing_objects().get_algorithm()) {}

  ReceivedPack run() {
    const IngestLimits& limits = options_.limits;
    check_limit(stream_.get_entry_count(), limits.max_object_count, "the pack's object count");
    while (const std::optional<git::EntryHeader> header = stream_.read_entry_header()) {
      check_entry_size(*header);
      if (header->type == git::EntryType::blob &&
          header->inflated_size > options_.max_unchunked_blob_bytes) {
        chunk_entry(*header);
      } else {
        spool_entry(*header);
      }
      check_limit(pack_.content_bytes,
                  limits.inflation_allowance_bytes + (input_size_ * limits.max_inflation_ratio),
                  "the inflated size in bytes of the pack's objects");
    }
    pack_.data = spool_.finish();
    return std::move(pack_);
  }

 private:
  // Forwards the bytes of one entry that follow its header.
  class EntryBodySink final : public Sink {
   public:
    EntryBodySink(PackReceiver& receiver, size_t header_size, Sink* output)
        : receiver_(receiver), unskipped_size_(header_size), output_(output) {}

    void write(ByteView data) override {
      receiver_.input_size_ += data.size();
      check_limit(receiver_.input_size_, receiver_.options_.limits.max_pack_bytes,
                  "the pack's size in bytes");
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
    pack_.content_bytes += header.inflated_size;
  }

  void spool_entry(const git::EntryHeader& header) {
    header_bytes_.clear();
    git::append_entry_header(
        header_bytes_, header.type == git::EntryType::offset_delta ? relink_delta(header) : header);
    input_offsets_.push_back(stream_.get_entry_offset());
    pack_.offsets.push_back(spool_.get_size());
    spool_.write(header_bytes_);

    EntryBodySink body(*this, header.encoded_size, &spool_);
    if (!header.is_delta()) {
      stream_.read_entry_data(&body, nullptr);
      pack_.content_bytes += header.inflated_size;
      return;
    }
    delta_prefix_.clear();
    CallbackSink prefix_sink([&](ByteView data) {
      delta_prefix_.append(data.substr(0, git::kMaxDeltaHeaderBytes - delta_prefix_.size()));
    });
    stream_.read_entry_data(&body, &prefix_sink);
    const git::DeltaSizes sizes = git::parse_delta_sizes(delta_prefix_);
    pack_.max_delta_object_bytes =
        std::max({pack_.max_delta_object_bytes, sizes.base_size, sizes.result_size});
    check_limit(pack_.max_delta_object_bytes, git::kMaxDeltaObjectBytes,
                "the size in bytes of a delta's base or result");
    pack_.content_bytes += sizes.result_size;
  }

  // Returns the header that names the same base from the entry's position in the spool.
  git::EntryHeader relink_delta(const git::EntryHeader& header) const {
    const uint64_t base_offset = stream_.get_entry_offset() - header.base_distance;
    if (const std::optional<size_t> base = find_offset(input_offsets_, base_offset)) {
      return {header.type, header.inflated_size, spool_.get_size() - pack_.offsets[*base]};
    }
    if (const std::optional<size_t> base = find_offset(large_blob_input_offsets_, base_offset)) {
      return {git::EntryType::ref_delta, header.inflated_size, 0, pack_.large_blobs[*base].id};
    }
    throw Error(ErrorCode::invalid_input,
                "the delta at pack offset {} has no base {} bytes earlier",
                stream_.get_entry_offset(), header.base_distance);
  }

  static std::optional<size_t> find_offset(const std::vector<uint64_t>& offsets, uint64_t offset) {
    const auto position = std::ranges::lower_bound(offsets, offset);
    if (position == offsets.end() || *position != offset) {
      return std::nullopt;
    }
    return position - offsets.begin();
  }

  const IngestOptions& options_;
  Spool& spool_;
  PushOutput& output_;
  git::PackStreamReader stream_;
  ReceivedPack pack_;
  uint64_t input_size_ = 0;
  std::vector<uint64_t> input_offsets_;             // Parallel to `pack_.offsets`.
  std::vector<uint64_t> large_blob_input_offsets_;  // Parallel to `pack_.large_blobs`.
  Bytes header_bytes_;
  Bytes delta_prefix_;
};

}  // namespace

ReceivedPack receive_pack(Source& input, const IngestOptions& options, Spool& spool,
                          PushOutput& output) {
  return PackReceiver(input, options, spool, output).run();
}

}  // namespace weir::storage
