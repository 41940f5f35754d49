#include "client/fetch/record_receiver.h"

#include <absl/cleanup/cleanup.h>

#include "client/fetch/verification.h"
#include "git/delta.h"
#include "wire/delta_group.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

// Small enough that a run is still in the core's cache when it is written.
constexpr size_t kRunTargetBytes = 256 * kKibibyte;

// Inflates the entry at the start of `data` into `buffer`, which only grows. Returns the inflated
// bytes and the entry's length.
std::pair<ByteView, size_t> inflate_entry(ByteView data, const git::EntryHeader& header,
                                          Bytes& buffer) {
  if (header.inflated_size > wire::kMaxResponseBytes) {
    throw Error(ErrorCode::invalid_input, "an entry declares {} bytes", header.inflated_size);
  }
  if (buffer.size() < header.inflated_size) {
    buffer.resize(header.inflated_size);
  }
  const size_t stream_size =
      git::inflate_into(data.substr(header.encoded_size), {buffer.data(), header.inflated_size});
  return {{buffer.data(), header.inflated_size}, header.encoded_size + stream_size};
}

git::EntryHeader parse_header(const git::ObjectId& id, ByteView entry) {
  return parse_received([&] { return git::parse_entry_header(id.get_algorithm(), entry); });
}

// Returns the content or the delta, which may point into `buffers`. `lease` is for those. A whole
// object goes to `buffers.base`, which it does not need otherwise, so that `inflated` stays short.
ByteView inflate_received(const ReceivedEntry& entry, BlobBuffers& buffers,
                          LongBlobBuffers::Lease& lease) {
  if (entry.is_bare_delta) {
    return entry.bytes;
  }
  const git::EntryHeader header = parse_header(entry.id, entry.bytes);
  lease.prepare_buffers(header.inflated_size);
  Bytes& buffer = header.is_delta() ? buffers.inflated : buffers.base;
  const auto [inflated, entry_size] =
      parse_received([&] { return inflate_entry(entry.bytes, header, buffer); });
  if (entry_size != entry.bytes.size()) {
    throw Error(ErrorCode::corruption, "received bytes after the end of object {}", entry.id);
  }
  return inflated;
}

void append_compressed_blob(EntryRun& run, const git::ObjectId& id, ByteView content) {
  const uint64_t offset = run.data.size();
  git::append_entry_header(run.data,
                           {.type = git::EntryType::blob, .inflated_size = content.size()});
  git::append_deflated_quickly(run.data, content);
  run.finish_entry(id, offset);
}

}  // namespace

RecordReceiver::Buffers::Buffers() {
  message.reserve(wire::kLargeBlobBytes);
  run.data.reserve(4 * kRunTargetBytes);
}

void RecordReceiver::receive(ByteView message, Buffers& buffers, EntryFilter try_defer) {
  progress_.add_received(TransferPhase::blobs, 0, message.size());
  try {
    wire::RecordReader reader(message);
    while (const std::optional<wire::Record> record = reader.read_next()) {
      if (record->kind == wire::RecordKind::delta_group) {
        receive_group(*record, buffers, try_defer);
      } else {
        receive_record(*record, buffers, try_defer);
      }
      if (buffers.run.data.size() >= kRunTargetBytes) {
        flush_run(buffers);
      }
    }
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::corruption) {
      flush_run(buffers);
    }
    throw;
  }
  flush_run(buffers);
}

void RecordReceiver::receive_chain(size_t index, size_t entry_count, ChainReader read_entry,
                                   Buffers& buffers) {
  try {
    if (entry_count == 1) {
      receive_entry(index, read_entry(0), buffers);
    } else {
      receive_composed(index, entry_count, read_entry, buffers);
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::corruption) {
      throw;
    }
    requested_.reject_delta(index);
  }
  if (buffers.run.data.size() >= kRunTargetBytes) {
    flush_run(buffers);
  }
}

void RecordReceiver::flush_run(Buffers& buffers) {
  if (packs_ != nullptr) {
    packs_->append_blobs(buffers.run);
  }
}

// A delta on another base than the requested one gives a wrong hash, and is rejected.
void RecordReceiver::receive_group(const wire::Record& group, Buffers& buffers,
                                   EntryFilter try_defer) {
  std::vector<size_t> indexes;
  std::vector<ReceivedEntry> entries;  // Of each of those.
  for (const auto& [id, delta, base_id] : wire::decode_delta_group(group, buffers.group)) {
    const std::optional<size_t> index = requested_.find_pending(id);
    const ReceivedEntry entry{.id = id, .base_id = base_id, .bytes = delta, .is_bare_delta = true};
    if (!try_defer(entry, index) && index) {
      indexes.push_back(*index);
      entries.push_back(entry);
    }
  }
  consumer_.prefetch_bases(indexes);
  for (size_t position = 0; position < indexes.size(); ++position) {
    receive_entry(indexes[position], entries[position], buffers);
  }
}

void RecordReceiver::receive_record(const wire::Record& record, Buffers& buffers,
                                    EntryFilter try_defer) {
  const std::optional<size_t> index = requested_.find_pending(record.id);
  if (record.kind == wire::RecordKind::entry) {
    const git::EntryHeader header = parse_header(record.id, record.entry);
    if (header.type == git::EntryType::offset_delta) {
      throw Error(ErrorCode::corruption, "received object {} as an OFS_DELTA", record.id);
    }
    const ReceivedEntry entry{
        .id = record.id,
        .base_id = header.is_delta() ? std::optional(header.base_id) : std::nullopt,
        .bytes = record.entry};
    if (!try_defer(entry, index) && index) {
      receive_entry(*index, entry, buffers);
    }
  } else if (index && record.kind == wire::RecordKind::large_blob) {
    requested_.resolve_as_large(*index, record.size);
  } else if (index) {
    requested_.resolve_as_missing(*index, record.kind == wire::RecordKind::expired);
  }
}

void RecordReceiver::receive_entry(size_t index, const ReceivedEntry& entry, Buffers& buffers) {
  LongBlobBuffers::Lease lease(long_buffers_, buffers);
  const ByteView inflated = inflate_received(entry, buffers, lease);
  if (entry.is_bare_delta) {
    receive_delta(index, {*entry.base_id, inflated}, buffers, lease);
    return;
  }
  const git::EntryHeader header = parse_header(entry.id, entry.bytes);
  if (header.is_delta()) {
    receive_delta(index, {header.base_id, inflated, entry.bytes.substr(header.encoded_size)},
                  buffers, lease);
  } else {
    receive_whole(index, header.get_object_type(), inflated, entry.bytes, buffers.run);
  }
}

// The intermediate versions are neither built nor hashed, and a pack gets one delta.
void RecordReceiver::receive_composed(size_t index, size_t entry_count, ChainReader read_entry,
                                      Buffers& buffers) {
  LongBlobBuffers::Lease lease(long_buffers_, buffers);
  Bytes delta(inflate_received(read_entry(0), buffers, lease));
  ReceivedEntry entry;
  for (size_t depth = 1; depth < entry_count; ++depth) {
    entry = read_entry(depth);
    const ByteView inflated = inflate_received(entry, buffers, lease);
    if (!entry.base_id) {
      parse_received([&] { git::apply_delta(inflated, delta, buffers.result); });
      receive_whole(index, git::ObjectType::blob, buffers.result, {}, buffers.run);
      return;
    }
    delta = parse_received([&] { return git::compose_deltas(inflated, delta); });
  }
  receive_delta(index, {entry.base_id.value(), delta}, buffers, lease);
}

void RecordReceiver::receive_whole(size_t index, git::ObjectType type, ByteView content,
                                   ByteView entry, EntryRun& run) {
  const git::ObjectId& id = requested_.get_blob(index).id;
  if (git::hash_object(id.get_algorithm(), type, content) != id) {
    throw Error(ErrorCode::corruption, "the bytes received for object {} do not match its id", id);
  }
  if (!requested_.try_resolve(index)) {
    return;
  }
  if (packs_ != nullptr && entry.empty()) {
    append_compressed_blob(run, id, content);
  } else if (packs_ != nullptr && type == git::ObjectType::blob) {
    const uint64_t offset = run.data.size();
    run.data.append(entry);
    run.finish_entry(id, offset);
  } else if (packs_ != nullptr && type == git::ObjectType::tree) {
    packs_->append_history_entry(id, entry);
  }
  deliver(index, content);
}

void RecordReceiver::receive_delta(size_t index, const Delta& delta, Buffers& buffers,
                                   LongBlobBuffers::Lease& lease) {
  const git::ObjectId& id = requested_.get_blob(index).id;
  const git::ObjectId& base_id = delta.base_id;
  const absl::Cleanup release_base = [&] { consumer_.release_base(); };
  std::optional<Base> base;
  const auto try_apply = [&](absl::FunctionRef<std::optional<Base>()> read_base) {
    try {
      const git::DeltaSizes sizes = git::parse_delta_sizes(delta.instructions);
      lease.prepare_buffers(std::max(sizes.base_size, sizes.result_size));
      base = read_base();
      if (base) {
        git::apply_delta(base->content, delta.instructions, buffers.result);
      }
    } catch (const Error&) {
      return false;
    }
    return base &&
           git::hash_object(id.get_algorithm(), git::ObjectType::blob, buffers.result) == id;
  };
  const bool uses_consumer_base =
      try_apply([&] { return read_consumer_base(index, base_id, buffers.base); });
  if (!uses_consumer_base) {
    consumer_.release_base();
    if (!try_apply([&] { return read_stored_base(base_id, buffers.base); })) {
      requested_.reject_delta(index);
      return;
    }
  }
  if (!requested_.try_resolve(index)) {
    return;
  }
  if (packs_ != nullptr) {
    store_delta(id, delta, *base, buffers.result, buffers.run);
  }
  ++delta_count_;
  deliver(index, buffers.result,
          uses_consumer_base ? std::optional(delta.instructions) : std::nullopt);
}

// Reading a checked-out file takes a quarter of the time of inflating its blob.
std::optional<RecordReceiver::Base> RecordReceiver::read_consumer_base(size_t index,
                                                                       const git::ObjectId& id,
                                                                       Bytes& buffer) const {
  const std::optional<ByteView> content = consumer_.read_base(index, id, buffer);
  if (!content) {
    return std::nullopt;
  }
  return Base{.content = *content,
              .chain = packs_ ? packs_->find_checked_chain(id, content->size()) : EntryChain()};
}

std::optional<RecordReceiver::Base> RecordReceiver::read_stored_base(const git::ObjectId& id,
                                                                     Bytes& buffer) const {
  if (const std::optional<ByteView> data = packs_ ? packs_->find_whole_entry(id) : std::nullopt) {
    const auto [content, entry_size] =
        inflate_entry(*data, git::parse_entry_header(id.get_algorithm(), *data), buffer);
    const ByteView entry = data->substr(0, entry_size);
    return Base{.content = content, .chain = {entry, {{id, git::compute_entry_crc(entry), 0}}}};
  }
  if (const std::optional<ByteView> content = read_base_ ? read_base_(id, buffer) : std::nullopt) {
    return Base{.content = *content};
  }
  return std::nullopt;
}

// Copying the base's entry and the delta takes about the disk space of compressing the blob, and
// almost none of the time (journal/client-delta-storage.md). A base that is itself a delta is
// copied with its short chain.
void RecordReceiver::store_delta(const git::ObjectId& id, const Delta& delta, const Base& base,
                                 ByteView content, EntryRun& run) {
  if (!packs_->try_claim_chain(base.chain)) {
    append_compressed_blob(run, id, content);
    return;
  }
  uint64_t offset = run.data.size();
  run.data.append(base.chain.data);
  for (const git::PackIndexEntry& entry : base.chain.entries) {
    run.entries.push_back({entry.id, entry.crc, offset + entry.offset});
  }

  offset = run.data.size();
  git::append_entry_header(run.data, {.type = git::EntryType::offset_delta,
                                      .inflated_size = delta.instructions.size(),
                                      .base_distance = offset - run.entries.back().offset});
  if (delta.stream.empty()) {
    git::append_deflated(run.data, delta.instructions, git::kNoCompression);
  } else {
    run.data.append(delta.stream);
  }
  run.finish_entry(id, offset);
}

void RecordReceiver::deliver(size_t index, ByteView content, std::optional<ByteView> delta) {
  try {
    if (delta) {
      consumer_.consume_delta(index, content, *delta);
    } else {
      consumer_.consume(index, content);
    }
  } catch (const Error& error) {
    // The blob is resolved, so a retry would skip it: the error must not look like a node's fault.
    if (error.get_code() == ErrorCode::corruption || error.get_code() == ErrorCode::unavailable) {
      throw Error(ErrorCode::io_failure, "{}", error.what());
    }
    throw;
  }
  count_blob(content.size());
}

void RecordReceiver::count_blob(uint64_t size) {
  ++blob_count_;
  content_bytes_ += size;
  progress_.add_received(TransferPhase::blobs, 1, 0);
}

BlobFetchResult RecordReceiver::get_totals() const {
  return {.blob_count = blob_count_, .delta_count = delta_count_, .content_bytes = content_bytes_};
}

}  // namespace weir::client
