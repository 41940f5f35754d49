// Decides whether a stored entry may stand in for bytes that a push brings, or for a duplicate that
// garbage collection would delete. journal/checked-copies.md has the design.

#pragma once

#include <atomic>
#include <functional>

#include "storage/object_reader.h"
#include "util/clock.h"

namespace weir::storage {

// For one request or one job. Thread-safe. A read that fails is a result, and is not thrown.
class CopyChecker {
 public:
  // Whether a segment has damage that is known and unrepaired, here or in the object store.
  using DamageQuery = std::function<bool(const SegmentId&)>;

  explicit CopyChecker(DamageQuery is_segment_damaged)
      : is_segment_damaged_(std::move(is_segment_damaged)) {}

  // Reads and checks the stored bytes of an entry and of its delta bases. An entry that is not on
  // this node's disk counts as unreadable, with no read, if its segment is damaged, since a cache
  // may be its only copy, or if such a read has been unavailable before.
  bool is_entry_readable(const EntryLocation& location);
  // The same for an object or a chunk, and for each chunk of a chunked blob.
  bool is_readable(const ObjectReader& reader, Ordinal ordinal);

  // Whether the object has an unreadable entry in a damaged segment or, until `read_deadline`, on
  // this node's disk. Of the other entries it reads only a manifest.
  bool is_lost(const ObjectReader& reader, Ordinal ordinal, Deadline read_deadline);

  // Calls `read`, which reads the entry, unless is_entry_readable() would fail without a read.
  // Returns whether it succeeded.
  bool try_read(const EntryLocation& location, absl::FunctionRef<void()> read);

 private:
  using EntryPredicate = absl::FunctionRef<bool(const EntryLocation&)>;

  // Whether `is_usable` holds for the entry of `ordinal` and, if that is a manifest, its chunks.
  bool are_entries_usable(const ObjectReader& reader, Ordinal ordinal, EntryPredicate is_usable);

  const DamageQuery is_segment_damaged_;
  std::atomic<bool> is_remote_unavailable_ = false;
};

}  // namespace weir::storage
