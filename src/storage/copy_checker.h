// Decides whether a stored entry may stand in for bytes that a push brings, or for a duplicate that
// garbage collection would delete. journal/checked-copies.md has the design.

#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "platform/permissions.h"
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

  // Reads and checks the durable bytes of an entry and of its delta bases: those on this node's
  // disk, or else the object store's and never a cache's. Once a remote read has been unavailable,
  // each further remote entry counts as unreadable, with no read.
  bool is_entry_readable(const EntryLocation& location);
  // The same, and for a manifest also for every copy of each of its chunks.
  bool is_copy_readable(const ObjectReader& reader, const EntryLocation& location);
  // The same for every copy of an object or a chunk, since a later read may use any of them.
  bool is_readable(const ObjectReader& reader, Ordinal ordinal);

  // Whether any copy of the object, or of one of its chunks, has an unreadable entry in a damaged
  // segment or, until `read_deadline`, a damaged entry in any segment. After that it reads only a
  // manifest of the other entries.
  bool is_lost(const ObjectReader& reader, Ordinal ordinal, Deadline read_deadline);

  // Whether is_lost() holds with no read deadline, and no duplicates make up for the lost entries.
  bool is_unrecoverable(const ObjectReader& reader, Ordinal ordinal);

  // Calls `read`, which reads the entry, unless is_entry_readable() would fail without a read.
  // Returns whether it succeeded.
  bool try_read(const EntryLocation& location, absl::FunctionRef<void()> read) {
    return classify_read(location, read) == ReadResult::intact;
  }

 private:
  enum class ReadResult : uint8_t { intact, damaged, unavailable };

  ReadResult classify_read(const EntryLocation& location, absl::FunctionRef<void()> read);
  // Checks the entry and its delta bases, without `end_index` and the bases of that.
  ReadResult check_entry(const EntryLocation& location,
                         std::optional<EntryIndex> end_index = std::nullopt);
  bool is_loss(const EntryLocation& entry, ReadResult result) const;
  // Whether the segment is damaged, and check_entry() finds a loss.
  bool has_known_loss(const EntryLocation& entry,
                      std::optional<EntryIndex> end_index = std::nullopt);
  // Whether read_any_copy() can apply the deltas of `entry` to a base in another segment.
  bool has_other_base(const ObjectReader& reader, const EntryLocation& entry);
  void check_remote_entry(const Segment& segment, EntryIndex index);

  const DamageQuery is_segment_damaged_;
  std::atomic<bool> is_remote_unavailable_ = false;
  std::mutex mutex_;                              // Guards `checked_indexes_`.
  std::map<SegmentId, Roaring> checked_indexes_;  // The remote entries that were found intact.
};

}  // namespace weir::storage
