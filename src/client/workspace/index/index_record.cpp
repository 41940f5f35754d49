#include "client/workspace/index/index_record.h"

#include <algorithm>

namespace weir::client {
namespace {

constexpr uint16_t kAssumeUnchangedFlag = 0x8000;
constexpr uint16_t kExtendedFlag = 0x4000;
constexpr int kStageShift = 12;
constexpr uint16_t kStageMask = 3;
constexpr size_t kMaxStoredPathSize = 0xfff;
constexpr uint16_t kSkipWorktreeFlag = 0x4000;
constexpr uint16_t kIntentToAddFlag = 0x2000;
constexpr size_t kMaxHeaderBytes = 76;
constexpr size_t kMtimeOffset = 8;

// The fields of the stat data with their offsets in an entry. The mode lies between them.
constexpr std::pair<uint32_t StatData::*, size_t> kStatFields[] = {
    {&StatData::ctime_seconds, 0},
    {&StatData::ctime_nanoseconds, 4},
    {&StatData::mtime_seconds, kMtimeOffset},
    {&StatData::mtime_nanoseconds, 12},
    {&StatData::device, 16},
    {&StatData::inode, 20},
    {&StatData::user_id, 28},
    {&StatData::group_id, 32},
    {&StatData::size, 36},
};

ByteView read_until_nul(Decoder& decoder) {
  return decoder.read_raw(decoder.get_remaining().find('\0'));
}

}  // namespace

void write_offset_varint(Encoder& encoder, uint64_t value, uint8_t continuation_bit) {
  if (value > 0x7f) {
    write_offset_varint(encoder, (value >> 7) - 1, 0x80);
  }
  encoder.write_fixed<uint8_t>((value & 0x7f) | continuation_bit);
}

uint64_t read_offset_varint(Decoder& decoder) {
  auto byte = decoder.read_fixed<uint8_t>();
  uint64_t value = byte & 0x7f;
  while ((byte & 0x80) != 0) {
    byte = decoder.read_fixed<uint8_t>();
    value = (value + 1) << 7 | (byte & 0x7f);
  }
  return value;
}

IndexRecord IndexRecord::create(const IndexEntry& entry, std::pmr::memory_resource& memory) {
  const uint16_t extended_flags = (entry.skips_worktree ? kSkipWorktreeFlag : 0) |
                                  (entry.is_intent_to_add ? kIntentToAddFlag : 0);
  const uint16_t flags = (entry.is_assumed_unchanged ? kAssumeUnchangedFlag : 0) |
                         (extended_flags != 0 ? kExtendedFlag : 0) | entry.stage << kStageShift |
                         std::min(entry.path.size(), kMaxStoredPathSize);
  char header[kMaxHeaderBytes] = {};
  store_big_endian(header + kModeOffset, entry.mode);
  char* flags_position = std::ranges::copy(entry.id.get_bytes(), header + kIdOffset).out;
  store_big_endian(flags_position, flags);
  store_big_endian(flags_position + sizeof(flags), extended_flags);

  Decoder decoder({header, sizeof(header)}, "Git index");
  IndexRecord record = read_header(decoder, entry.id.get_algorithm());
  record.store(entry.path, "", memory);
  record.set_stat(entry.stat);
  return record;
}

IndexRecord IndexRecord::read(Decoder& decoder, git::HashAlgorithm algorithm) {
  IndexRecord record = read_header(decoder, algorithm);
  record.path_size_ = read_until_nul(decoder).size();
  decoder.read_raw(record.get_bytes().size() - record.path_offset_ - record.path_size_);
  return record;
}

IndexRecord IndexRecord::read_compressed(Decoder& decoder, git::HashAlgorithm algorithm,
                                         std::string_view previous_path,
                                         std::pmr::memory_resource& memory) {
  IndexRecord record = read_header(decoder, algorithm);
  const uint64_t removed_size = read_offset_varint(decoder);
  if (removed_size > previous_path.size()) {
    decoder.fail("a path shares more bytes than the previous path has");
  }
  previous_path.remove_suffix(removed_size);
  record.store(previous_path, read_until_nul(decoder), memory);
  decoder.read_raw(1);
  return record;
}

void IndexRecord::write_compressed(Encoder& encoder, std::string_view previous_path) const {
  const std::string_view path = get_path();
  const size_t shared_size = std::ranges::mismatch(previous_path, path).in1 - previous_path.begin();
  encoder.write_raw({data_, path_offset_});
  write_offset_varint(encoder, previous_path.size() - shared_size);
  encoder.write_raw(path.substr(shared_size));
  encoder.write_fixed<uint8_t>(0);
}

IndexEntry IndexRecord::decode() const {
  return {.path = std::string(get_path()),
          .id = get_id(),
          .mode = get_mode(),
          .stage = static_cast<uint8_t>(get_stored_flags() >> kStageShift & kStageMask),
          .skips_worktree = skips_worktree(),
          .is_intent_to_add = is_intent_to_add(),
          .is_assumed_unchanged = is_assumed_unchanged(),
          .stat = get_stat()};
}

StatData IndexRecord::get_stat() const {
  StatData stat;
  for (const auto& [field, offset] : kStatFields) {
    stat.*field = load_big_endian<uint32_t>(data_ + offset);
  }
  return stat;
}

void IndexRecord::set_stat(const StatData& stat) const {
  for (const auto& [field, offset] : kStatFields) {
    store_big_endian(const_cast<char*>(data_) + offset, stat.*field);
  }
}

void IndexRecord::compare_with_index_time(const FileTime& index_time) {
  if (load_big_endian<uint32_t>(data_ + kMtimeOffset) < index_time.seconds) {
    return;
  }
  flags_ |= kRacy;
  // An edit within the same tick of the file system's clock would have left the mtime unchanged.
  const StatData stat = get_stat();
  if (stat.mtime_seconds > index_time.seconds || stat.mtime_nanoseconds >= index_time.nanoseconds) {
    flags_ |= kUntrusted;
  }
}

IndexRecord IndexRecord::read_header(Decoder& decoder, git::HashAlgorithm algorithm) {
  IndexRecord record;
  record.algorithm_ = algorithm;
  record.data_ = decoder.read_raw(kIdOffset + git::get_hash_size(algorithm)).data();
  const auto flags = decoder.read_fixed<uint16_t>();
  const bool is_extended = (flags & kExtendedFlag) != 0;
  const uint16_t extended_flags = is_extended ? decoder.read_fixed<uint16_t>() : 0;
  record.path_offset_ = decoder.get_remaining().data() - record.data_;
  record.flags_ = (record.get_mode() == git::kModeTree ? kSparseDirectory : 0) |
                  ((flags >> kStageShift & kStageMask) != 0 ? kUnmerged : 0) |
                  ((extended_flags & kSkipWorktreeFlag) != 0 ? kSkipsWorktree : 0) |
                  ((extended_flags & kIntentToAddFlag) != 0 ? kIntentToAdd : 0) |
                  ((flags & kAssumeUnchangedFlag) != 0 ? kAssumedUnchanged : 0) |
                  (is_extended ? kExtended : 0);
  return record;
}

void IndexRecord::store(std::string_view path_start, std::string_view path_end,
                        std::pmr::memory_resource& memory) {
  path_size_ = path_start.size() + path_end.size();
  const size_t size = get_padded_size(path_offset_ + path_size_);
  char* const bytes = static_cast<char*>(memory.allocate(size, kAlignment));
  char* end = bytes;
  for (const ByteView part : {ByteView(data_, path_offset_), path_start, path_end}) {
    end += part.copy(end, part.size());
  }
  std::fill(end, bytes + size, '\0');
  data_ = bytes;
}

uint16_t IndexRecord::get_stored_flags() const {
  return load_big_endian<uint16_t>(data_ + kIdOffset + git::get_hash_size(algorithm_));
}

}  // namespace weir::client
