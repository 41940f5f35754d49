#include "client/fetch/record_receiver.h"

#include "client/fetch/verification.h"
#include "git/delta.h"
#include "wire/delta_group.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

// Small enough that a run is still in the core's cache when it is written.
constexpr size_t kRunTargetBytes = 256 * kKibibyte;
constexpr size_t kMessageReservedBytes = 8 * kMebibyte;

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

ByteView inflate_record(const wire::Record& record, const git::EntryHeader& header, Bytes& buffer) {
  const auto [inflated, entry_size] =
      parse_received([&] { return inflate_entry(record.entry, header, buffer); });
  if (entry_size != record.entry.size()) {
    throw Error(ErrorCode::corruption, "received bytes after the end of object {}", record.id);
  }
  return inflated;
}

}  // namespace

// Growing a buffer would fault in each page twice, and unused capacity costs only address space.
RecordReceiver::Buffers::Buffers() {
  message.reserve(kMessageReservedBytes);
  run.data.reserve(4 * kRunTargetBytes);
}

void RecordReceiver::receive(ByteView message, Buffers& buffers) {
  progress_.add_received(TransferPhase::blobs, 0, message.size());
  const auto flush = [&] {
    if (packs_ != nullptr) {
      packs_->append_blobs(buffers.run);
    }
  };
  try {
    wire::RecordReader reader(message);
    while (const std::optional<wire::Record> record = reader.read_next()) {
      if (record->is_group()) {
        receive_group(*record, buffers);
      } else {
        receive_record(*record, buffers);
      }
      if (buffers.run.data.size() >= kRunTargetBytes) {
        flush();
      }
    }
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::corruption) {
      flush();
    }
    throw;
  }
  flush();
}

// A delta on another base than the requested one gives a wrong hash, and is rejected.
void RecordReceiver::receive_group(const wire::Record& group, Buffers& buffers) {
  for (const auto& [id, delta, named_base_id] : wire::decode_delta_group(group, buffers.group)) {
    const std::optional<size_t> index = requested_.find_pending(id);
    if (!index) {
      continue;
    }
    if (const auto base_id = named_base_id ? named_base_id : requested_.get_blob(*index).base_id) {
      buffers.grouped_entry.clear();
      git::append_ref_delta_entry(buffers.grouped_entry, *base_id, delta, git::kNoCompression);
      receive_record({.id = id, .entry = buffers.grouped_entry}, buffers);
    }
  }
}

void RecordReceiver::receive_record(const wire::Record& record, Buffers& buffers) {
  const std::optional<size_t> index = requested_.find_pending(record.id);
  if (!index) {
    return;
  }
  if (record.kind == wire::RecordKind::large_blob) {
    requested_.resolve_as_large(*index, record.size);
    return;
  }
  if (record.kind != wire::RecordKind::entry) {
    requested_.resolve_as_missing(*index, record.kind == wire::RecordKind::expired);
    return;
  }
  const git::EntryHeader header = parse_received(
      [&] { return git::parse_entry_header(record.id.get_algorithm(), record.entry); });
  if (header.type == git::EntryType::offset_delta) {
    throw Error(ErrorCode::corruption, "received object {} as an OFS_DELTA", record.id);
  }
  if (header.is_delta()) {
    receive_delta(*index, record, header, buffers);
  } else {
    receive_whole(*index, record, header, buffers);
  }
}

void RecordReceiver::receive_whole(size_t index, const wire::Record& record,
                                   const git::EntryHeader& header, Buffers& buffers) {
  const ByteView content = inflate_record(record, header, buffers.inflated);
  const git::ObjectType type = header.get_object_type();
  if (git::hash_object(record.id.get_algorithm(), type, content) != record.id) {
    throw Error(ErrorCode::corruption, "the bytes received for object {} do not match its id",
                record.id);
  }
  if (!requested_.try_resolve(index)) {
    return;
  }
  if (packs_ != nullptr && type == git::ObjectType::blob) {
    const uint64_t offset = buffers.run.data.size();
    buffers.run.data.append(record.entry);
    buffers.run.finish_entry(record.id, offset);
  } else if (packs_ != nullptr && type == git::ObjectType::tree) {
    packs_->append_history_entry(record.id, record.entry);
  }
  deliver(index, content);
}

void RecordReceiver::receive_delta(size_t index, const wire::Record& record,
                                   const git::EntryHeader& header, Buffers& buffers) {
  const ByteView delta = inflate_record(record, header, buffers.inflated);
  const git::ObjectId& base_id = header.base_id;
  std::optional<Base> base;
  const auto try_apply = [&](absl::FunctionRef<std::optional<Base>()> read_base) {
    try {
      base = read_base();
      if (base) {
        git::apply_delta(base->content, delta, buffers.result);
      }
    } catch (const Error&) {
      return false;
    }
    return base && git::hash_object(record.id.get_algorithm(), git::ObjectType::blob,
                                    buffers.result) == record.id;
  };
  const bool uses_consumer_base =
      try_apply([&] { return read_consumer_base(index, base_id, buffers.base); });
  if (!uses_consumer_base && !try_apply([&] { return read_stored_base(base_id, buffers.base); })) {
    requested_.reject_delta(index);
    return;
  }
  if (!requested_.try_resolve(index)) {
    return;
  }
  if (packs_ != nullptr) {
    store_delta(record, header, *base, buffers.result, buffers.run);
  }
  ++delta_count_;
  deliver(index, buffers.result, uses_consumer_base ? std::optional(delta) : std::nullopt);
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
void RecordReceiver::store_delta(const wire::Record& record, git::EntryHeader header,
                                 const Base& base, ByteView content, EntryRun& run) {
  uint64_t offset = run.data.size();
  if (!packs_->try_claim_chain(base.chain)) {
    git::append_entry_header(run.data,
                             {.type = git::EntryType::blob, .inflated_size = content.size()});
    git::append_deflated_quickly(run.data, content);
    run.finish_entry(record.id, offset);
    return;
  }
  run.data.append(base.chain.data);
  for (const git::PackIndexEntry& entry : base.chain.entries) {
    run.entries.push_back({entry.id, entry.crc, offset + entry.offset});
  }

  offset = run.data.size();
  header.type = git::EntryType::offset_delta;
  header.base_distance = offset - run.entries.back().offset;
  git::append_entry_header(run.data, header);
  run.data.append(record.entry.substr(header.encoded_size));
  run.finish_entry(record.id, offset);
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
