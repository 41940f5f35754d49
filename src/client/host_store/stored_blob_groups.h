// The small blobs that mounts have downloaded, found by id.
//
// A group is one response of records, kept as it came: no pack, no fsync, and no work for blobs
// that nobody reads. One hash table on disk maps ids to entries. It has no checksum, and readers
// take no lock: a lost or wrong slot is a miss, because the reader hashes what it gets.

#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <mutex>

#include "client/host_store/store_directory.h"
#include "git/object_id.h"
#include "util/clock.h"

namespace weir::client {

// It keeps recently used files open for a second, so it notices their eviction or replacement that
// late. Thread-safe; any number of these objects and of processes may work at once.
class StoredBlobGroups {
 public:
  // `directory` must outlive this object.
  explicit StoredBlobGroups(StoreDirectory& directory) : directory_(directory) {}

  bool is_empty() { return open_level(0) == nullptr; }
  // Returns the first `max_size` bytes of the blob's unverified pack entry, which is a whole blob
  // or a REF_DELTA.
  std::optional<Bytes> read_entry(const git::ObjectId& id, size_t max_size = SIZE_MAX);
  // `records` is a well-formed message of wire/records.h. Returns false if it was not stored.
  bool add_group(ByteView records);
  void close_files();

 private:
  // A level has 16 times the slots of the one before, and gets the slots that overflow from it. So
  // the pages that are written follow the number of blobs in the store.
  static constexpr size_t kLevelCount = 3;
  static constexpr size_t kSlotsPerBucket = 8;

  // In the host's byte order. A zero `size` marks an empty slot.
  struct Slot {
    uint64_t tag : 40;  // The first bits of the id.
    uint64_t size : 24;
    uint64_t group_number : 40;
    uint64_t offset : 24;
  };
  using Bucket = std::array<Slot, kSlotsPerBucket>;  // Newest first.

  using FilePointer = std::shared_ptr<const File>;
  using Levels = std::array<FilePointer, kLevelCount>;

  // These return null after any failure.
  FilePointer open_file(const Path& name, OpenMode mode) const;
  FilePointer open_level(size_t level);
  FilePointer open_group(uint64_t number);
  // Needs `mutex_`.
  void close_old_files();

  static Bucket read_bucket(const File* file, size_t level, uint64_t tag);
  std::optional<Slot> find_slot(uint64_t tag);
  // It opens the `levels` that it needs.
  void insert_slot(Levels& levels, Slot slot) const;

  StoreDirectory& directory_;
  std::mutex mutex_;
  Deadline close_time_;
  Levels levels_;
  absl::flat_hash_map<uint64_t, FilePointer> groups_;  // By number.
};

}  // namespace weir::client
