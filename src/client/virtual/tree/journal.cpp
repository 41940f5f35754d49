#include "client/virtual/tree/journal.h"

#include <spdlog/spdlog.h>

#include "util/codec.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr ByteView kOldSignature = "weir journal 1\n";
constexpr ByteView kSignature = "weir journal 2\n";
// In every format from 2 on: the signature, the synced size, and a checksum of both.
constexpr size_t kChecksumOffset = kSignature.size() + sizeof(uint64_t);
constexpr size_t kHeaderBytes = kChecksumOffset + sizeof(uint64_t);

Bytes encode_header(uint64_t synced_size) {
  Bytes header(kSignature);
  Encoder(header).write_fixed(synced_size);
  const uint64_t checksum = compute_checksum(header);
  Encoder(header).write_fixed(checksum);
  return header;
}

// Returns nullopt for a damaged header.
std::optional<uint64_t> decode_synced_size(ByteView content) {
  if (content.size() < kHeaderBytes ||
      compute_checksum(content.substr(0, kChecksumOffset)) !=
          load_big_endian<uint64_t>(content.data() + kChecksumOffset)) {
    return std::nullopt;
  }
  if (!content.starts_with(kSignature)) {
    throw Error(ErrorCode::invalid_input, "the mount's journal has the format {}; upgrade weir",
                quote_text(content.substr(0, kSignature.size() - 1)));
  }
  return load_big_endian<uint64_t>(content.data() + kSignature.size());
}

// Returns the offset of the first intact record, or the size of `data`.
size_t find_next_record(ByteView data) {
  size_t offset = 0;
  while (offset < data.size() && !find_record(data.substr(offset))) {
    ++offset;
  }
  return offset;
}

// For format 1: whether `tail`, which starts with no intact record, is zeros or an incomplete one.
bool is_torn_tail(ByteView tail) {
  if (tail.size() < kRecordPrefixBytes || tail.find_first_not_of('\0') == ByteView::npos) {
    return true;
  }
  const ByteView record = tail.substr(kRecordPrefixBytes);
  return load_big_endian<uint32_t>(tail.data()) > record.size() &&
         load_big_endian<uint64_t>(tail.data() + sizeof(uint32_t)) != compute_checksum(record) &&
         find_next_record(tail) == tail.size();
}

size_t get_header_size(ByteView content) {
  return std::min(content.size(),
                  content.starts_with(kOldSignature) ? kOldSignature.size() : kHeaderBytes);
}

}  // namespace

JournalCondition Journal::replay(absl::FunctionRef<void(ByteView, bool)> visit) {
  if (!file_.get_file()) {
    return JournalCondition::absent;
  }
  const Bytes content = file_.read_content();
  size_t offset = get_header_size(content);
  std::vector<ByteView> records;
  const size_t end = offset + visit_records(ByteView(content).substr(offset),
                                            [&](ByteView record) { records.push_back(record); });
  has_old_format_ = content.starts_with(kOldSignature);
  const std::optional<uint64_t> synced_size = has_old_format_ ? 0 : decode_synced_size(content);
  if (!synced_size || end < *synced_size ||
      (has_old_format_ && !is_torn_tail(ByteView(content).substr(end)))) {
    return JournalCondition::damaged;
  }
  synced_size_ = *synced_size;
  for (const ByteView record : records) {
    offset += kRecordPrefixBytes + record.size();
    visit(record, offset <= synced_size_);
  }
  file_.resume_at(end);
  return end < content.size() ? JournalCondition::torn : JournalCondition::intact;
}

void Journal::salvage(absl::FunctionRef<void(ByteView, bool)> visit) const {
  const Bytes content = file_.read_content();
  ByteView rest = ByteView(content).substr(get_header_size(content));
  while (!rest.empty()) {
    rest.remove_prefix(visit_records(rest, [&](ByteView record) { visit(record, true); }));
    const size_t damaged_size = find_next_record(rest);
    if (damaged_size > kRecordPrefixBytes) {
      visit(rest.substr(kRecordPrefixBytes, damaged_size - kRecordPrefixBytes), false);
    }
    rest.remove_prefix(damaged_size);
  }
}

void Journal::replace(const std::vector<Bytes>& records) {
  uint64_t size = kHeaderBytes;
  for (const Bytes& record : records) {
    size += kRecordPrefixBytes + record.size();
  }
  file_.replace(encode_header(size), records);
  synced_size_ = size;
  has_old_format_ = false;
}

void Journal::sync(const Position& position) {
  position.file->sync();
  if (has_old_format_ || position.size == synced_size_) {
    return;
  }
  try {
    position.file->write_at(0, encode_header(position.size));
    position.file->sync();
    synced_size_ = position.size;
  } catch (const std::system_error& error) {
    // The records are durable. A copy-on-write file system refuses this write when it is full.
    spdlog::warn("cannot update the header of the mount's journal: {}", error.what());
  }
}

}  // namespace weir::client
