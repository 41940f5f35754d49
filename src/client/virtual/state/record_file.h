// An append-only file of records after a header that names its format and version. A record is a
// 32-bit size, a 64-bit checksum and that many bytes.

#pragma once

#include <absl/functional/function_ref.h>

#include "client/virtual/state/state_storage.h"

namespace weir::client {

inline constexpr size_t kRecordPrefixBytes = sizeof(uint32_t) + sizeof(uint64_t);

using RecordVisitor = absl::FunctionRef<void(ByteView record)>;

// Returns the record at the start of `data`, unless it is incomplete or damaged.
std::optional<ByteView> find_record(ByteView data);

// Visits the records of `data` that precede the first incomplete or damaged one, and returns the
// offset of their end.
size_t visit_records(ByteView data, RecordVisitor visit);

// Failures throw std::system_error. Not thread-safe.
class RecordFile {
 public:
  // `storage` must outlive it. Call resume_at() or replace() before the first append.
  RecordFile(StateStorage& storage, std::string name);

  // Returns no bytes if the file is absent.
  Bytes read_content() const;
  // Removes the bytes after the first `size`, and appends there.
  void resume_at(uint64_t size);
  // For data that can be recomputed: visits the records before the first damaged one, and drops the
  // rest. A file without `header` is replaced.
  void load_cache(ByteView header, RecordVisitor visit);
  // Replaces the file atomically and durably.
  void replace(ByteView header, const std::vector<Bytes>& records);

  // The record survives the process, but not yet a power loss. After an exception it is absent.
  void append(ByteView record);
  // If the disk is full, the record waits in memory and precedes the next one.
  void append_or_defer(ByteView record);

  uint64_t get_size() const { return size_; }
  // Syncing the result makes the records so far durable, and needs no exclusion.
  std::shared_ptr<StateFile> get_file() const { return file_; }

 private:
  void reserve_space();

  StateStorage& storage_;
  const std::string name_;
  std::shared_ptr<StateFile> file_;
  uint64_t size_ = 0;
  uint64_t reserved_size_ = 0;
  Bytes deferred_;
};

}  // namespace weir::client
