// Entries of Git's index, as specified by gitformat-index(5).

#pragma once

#include <memory_resource>

#include "client/workspace/index/stat_data.h"
#include "git/object_walk.h"
#include "git/tree.h"
#include "util/codec.h"

namespace weir::client {

struct IndexEntry {
  // Ends with '/' if the entry stands for a whole directory outside the sparse cone.
  std::string path;
  git::ObjectId id;
  uint32_t mode = git::kModeFile;
  uint8_t stage = 0;  // Nonzero during a merge conflict.
  bool skips_worktree = false;
  bool is_intent_to_add = false;
  bool is_assumed_unchanged = false;
  StatData stat;

  bool is_sparse_directory() const { return mode == git::kModeTree; }
  bool operator==(const IndexEntry&) const = default;
};

// A view of one entry in the encoding of index versions 2 and 3. It does not own its bytes.
// Unchanged entries pass from one index file to the next in this form, without being decoded.
class IndexRecord {
 public:
  IndexRecord() = default;

  // Encodes `entry` into `memory`.
  static IndexRecord create(const IndexEntry& entry, std::pmr::memory_resource& memory);
  // Reads an entry of a version 2 or 3 file, which must outlive the record.
  static IndexRecord read(Decoder& decoder, git::HashAlgorithm algorithm);
  // Reads an entry of a version 4 file, which follows `previous_path`, into `memory`.
  static IndexRecord read_compressed(Decoder& decoder, git::HashAlgorithm algorithm,
                                     std::string_view previous_path,
                                     std::pmr::memory_resource& memory);
  // Writes the entry for a version 4 file.
  void write_compressed(Encoder& encoder, std::string_view previous_path) const;

  IndexEntry decode() const;
  // With the padding.
  ByteView get_bytes() const { return {data_, get_padded_size(path_offset_ + path_size_)}; }
  bool shares_bytes_with(const IndexRecord& other) const { return data_ == other.data_; }

  // A NUL follows the path.
  std::string_view get_path() const { return {data_ + path_offset_, path_size_}; }
  git::ObjectId get_id() const { return {algorithm_, data_ + kIdOffset}; }
  uint32_t get_mode() const { return load_big_endian<uint32_t>(data_ + kModeOffset); }
  bool is_regular_file() const { return (get_mode() & kModeTypeMask) == kRegularModeType; }
  git::PathEntry get_version() const { return {get_mode(), get_id()}; }
  StatData get_stat() const;

  bool is_sparse_directory() const { return has_flag(kSparseDirectory); }
  bool is_unmerged() const { return has_flag(kUnmerged); }
  bool skips_worktree() const { return has_flag(kSkipsWorktree); }
  bool is_intent_to_add() const { return has_flag(kIntentToAdd); }
  bool is_assumed_unchanged() const { return has_flag(kAssumedUnchanged); }
  bool needs_version_3() const { return has_flag(kExtended); }

  // Compares the entry's mtime with that of the index file that it was read from.
  void compare_with_index_time(const FileTime& index_time);
  // The file was written in the same second as the index, so Git does not trust the stat data. It
  // would trust it in a newer index file.
  bool is_racy() const { return has_flag(kRacy); }
  // For stat data that was read some time before the index is written.
  void mark_racy() { flags_ |= kRacy; }
  // Whether `status` proves that the file has not changed. Unlike Git, it compares nanoseconds.
  bool matches(const FileStatus& status) const {
    return !has_flag(kUntrusted) && get_stat().matches(status);
  }

  // The file was unchanged at the time of IndexFormat::file_monitor_token. No new record is.
  bool is_monitored() const { return has_flag(kMonitored); }
  void mark_monitored() { flags_ |= kMonitored; }

  // Tells the plan of a forced checkout to write the file again. It is not stored.
  void mark_dirty() { flags_ |= kDirty; }
  bool is_dirty() const { return has_flag(kDirty); }

  // Changes the bytes, which every copy of the record shares. Only for a result of create().
  void set_stat(const StatData& stat) const;

 private:
  static constexpr uint32_t kModeTypeMask = 0170000;
  static constexpr uint32_t kRegularModeType = git::kModeFile & kModeTypeMask;
  static constexpr size_t kModeOffset = 24;
  static constexpr size_t kIdOffset = 40;
  static constexpr size_t kAlignment = 8;

  // The bits of `flags_`.
  static constexpr uint16_t kSparseDirectory = 1 << 0;
  static constexpr uint16_t kUnmerged = 1 << 1;
  static constexpr uint16_t kSkipsWorktree = 1 << 2;
  static constexpr uint16_t kIntentToAdd = 1 << 3;
  static constexpr uint16_t kAssumedUnchanged = 1 << 4;
  static constexpr uint16_t kExtended = 1 << 5;
  static constexpr uint16_t kRacy = 1 << 6;
  static constexpr uint16_t kUntrusted = 1 << 7;
  static constexpr uint16_t kDirty = 1 << 8;
  static constexpr uint16_t kMonitored = 1 << 9;

  // At least one NUL follows the path.
  static size_t get_padded_size(size_t size) { return (size / kAlignment + 1) * kAlignment; }
  // Reads the fields before the path.
  static IndexRecord read_header(Decoder& decoder, git::HashAlgorithm algorithm);
  // Moves the header into `memory`, and appends the concatenation of the two parts as the path.
  void store(std::string_view path_start, std::string_view path_end,
             std::pmr::memory_resource& memory);
  uint16_t get_stored_flags() const;
  bool has_flag(uint16_t flag) const { return (flags_ & flag) != 0; }

  const char* data_ = nullptr;
  uint32_t path_size_ = 0;
  uint16_t flags_ = 0;  // A scan for a flag then does not touch `data_`.
  uint8_t path_offset_ = 0;
  git::HashAlgorithm algorithm_ = git::HashAlgorithm::sha1;
};

// Git's offset encoding: big-endian groups of 7 bits, where each continuation adds one.
void write_offset_varint(Encoder& encoder, uint64_t value, uint8_t continuation_bit = 0);
uint64_t read_offset_varint(Decoder& decoder);

}  // namespace weir::client
