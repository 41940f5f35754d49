// The small blobs that mounts have downloaded, found by id.
//
// A bundle is one response of records, kept as it came: no pack, no fsync, and no work for blobs
// that nobody reads. One hash table on disk maps ids to entries. It has no checksum, and readers
// take no lock: a lost or wrong slot is a miss, because the reader hashes what it gets.

#pragma once

#include <array>

#include "client/host_store/store_directory.h"
#include "git/object_id.h"

namespace weir::client {

// A handle for one operation. It keeps the table's files open, so a long-lived one would miss their
// replacement. It is for one thread; any number of handles and processes may work at once.
class StoredBundles {
 public:
  // `directory` must outlive this object.
  explicit StoredBundles(StoreDirectory& directory) : directory_(directory) {}

  bool is_empty() { return open_level(0, /*is_writable=*/false) == nullptr; }
  // Returns the first `max_size` bytes of the blob's unverified pack entry, which is a whole blob
  // or a REF_DELTA.
  std::optional<Bytes> read_entry(const git::ObjectId& id, size_t max_size = SIZE_MAX);
  // `records` is a well-formed message of wire/records.h. Returns false if it was not stored.
  bool add_bundle(ByteView records);

 private:
  // A level has 16 times the slots of the one before, and gets the slots that overflow from it. So
  // the pages that are written follow the number of blobs in the store.
  static constexpr size_t kLevelCount = 3;
  static constexpr size_t kSlotsPerBucket = 8;

  // In the host's byte order. A zero `size` marks an empty slot.
  struct Slot {
    uint64_t tag : 40;  // The first bits of the id.
    uint64_t size : 24;
    uint64_t bundle_number : 40;
    uint64_t offset : 24;
  };
  using Bucket = std::array<Slot, kSlotsPerBucket>;  // Newest first.

  const File* open_level(size_t level, bool is_writable);
  Bucket read_bucket(size_t level, uint64_t tag);
  std::optional<Slot> find_slot(uint64_t tag);
  void insert_slot(Slot slot);

  StoreDirectory& directory_;
  std::array<std::optional<File>, kLevelCount> levels_;
  std::optional<File> last_bundle_;
  uint64_t last_bundle_number_ = 0;
};

}  // namespace weir::client
