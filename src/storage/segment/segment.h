#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "storage/segment/damaged_segments.h"
#include "storage/segment/entry_table.h"
#include "storage/segment/remote_range_reader.h"
#include "storage/segment/storage_caches.h"

namespace weir::storage {

class Segment;

using DuplicateVisitor = absl::FunctionRef<bool(const Segment&, EntryIndex)>;
// Passes each live entry that has the id of entry `index` of `segment` to `visit`, until that
// returns true, and returns whether it did. Thread-safe.
using DuplicateFinder =
    std::function<bool(const Segment& segment, EntryIndex index, DuplicateVisitor visit)>;

// What the segments of one repository share.
struct SegmentEnvironment {
  Path directory;
  std::shared_ptr<StorageCaches> caches;
  std::shared_ptr<RemoteRangeReader> remote_reader;  // Null if there are no peers.
  DuplicateFinder find_duplicates;                   // May be empty.
  std::unique_ptr<DamagedSegments> damaged = std::make_unique<DamagedSegments>(directory);

  Path get_path(const SegmentId& id, SegmentPart part) const;
};

// One immutable segment, of which this node holds the whole or the tail. Thread-safe. It keeps no
// descriptor of its own. Holding a pointer to it keeps its file from being removed.
//
// A new segment is *staged*: readable, but under a temporary name that does not survive a restart
// or the last pointer, until make_durable() is called.
class Segment {
 public:
  // Made by SegmentStore. `path` holds `part`, and is staged unless it is the segment's final path.
  Segment(std::shared_ptr<const SegmentEnvironment> environment, EntryTable table, Path path,
          SegmentPart part);
  Segment(Segment&&) = delete;
  ~Segment();

  const SegmentId& get_id() const { return get_info().id; }
  const SegmentInfo& get_info() const { return table_.get_info(); }
  const EntryTable& get_table() const { return table_; }
  SegmentPart get_local_part() const { return static_cast<SegmentPart>(file_key_ & 1); }
  bool is_local(EntryIndex index) const {
    return get_local_part() == SegmentPart::whole || index >= get_info().history.begin;
  }

  // Fills `buffer`, of get_stored_size(range) bytes, with the checked bytes of the entries. Bytes
  // that are absent or damaged come from the RemoteRangeReader, or else from an entry of another
  // segment that has the same bytes. Damage is repaired in the file.
  // Throws corruption or unavailable if no intact copy can be read.
  void read_entries(EntryRange range, MutableByteView buffer) const;
  Bytes read_entry(EntryIndex index) const;
  // Reads `range` like read_entries(), one block at a time, and passes each block to `visit`.
  void read_blocks(EntryRange range, absl::FunctionRef<void(EntryRange, ByteView)> visit) const;
  // As read_blocks(), but passes each entry to `visit`.
  void read_each_entry(EntryRange range, absl::FunctionRef<void(EntryIndex, ByteView)> visit) const;

  // As read_entries(), but fills each entry that has no intact copy with zeros, and passes it to
  // `on_lost`. Throws if an entry is not local and none of its sources answers.
  void salvage_entries(EntryRange range, MutableByteView buffer,
                       absl::FunctionRef<void(EntryIndex, const Error&)> on_lost) const;
  // Throws like read_entries() unless a copy of `range` outside any cache is intact. An entry of
  // another segment does not count.
  void check_durable_copy(EntryRange range) const;

  // Serves a peer's RemoteRangeReader from the local file alone, unchecked: the peer checks.
  // Throws not_found if the range is not in the local part, and invalid_input if it is past the
  // end.
  void read_local_range(uint64_t offset, MutableByteView buffer) const;

  // Writes the checked bytes of `part`, as SegmentStore::install() expects them.
  void write_part(SegmentPart part, Sink& output) const;
  // The same with zeros for each entry that has no intact copy. Returns whether there was none.
  // Throws like salvage_entries().
  bool write_intact_entries(SegmentPart part, Sink& output) const;

  // Syncs the file and gives it its final name. Idempotent.
  void make_durable();
  // Whether the file has its final name, which it gets only after a successful sync.
  bool is_synced() const;
  // Whether this node has a synced copy of every byte, with no damage that is known and unrepaired.
  bool is_fully_stored() const;

  // Reads and checks every local byte, and repairs damage. Calls `on_progress` with the size of
  // each block, which lets the caller pace the work or stop it by an exception. If an entry
  // has no intact copy, it throws like read_entries() after repairing the others.
  void scrub(absl::FunctionRef<void(uint64_t)> on_progress) const;

  StorageCaches& get_caches() const { return *environment_->caches; }
  // Identifies an entry among all segments of the process.
  uint64_t get_cache_key(EntryIndex index) const { return (uint64_t{number_} << 32) | index; }

 private:
  friend class SegmentStore;

  struct LocalFile {
    std::shared_ptr<const File> file;
    uint64_t start_offset = 0;  // Of the file's first byte in the whole segment.
  };

  enum class LocalRead : uint8_t {
    complete,
    damaged,  // The file is absent or too short, or the disk cannot read it.
    failed,   // The file could not be opened, which says nothing about its content.
  };

  enum class DuplicateUse : uint8_t { allowed, forbidden };

  // Renames the synced `staged_path`, which holds `part`, into place as the local file.
  void replace_file(const Path& staged_path, SegmentPart part, bool is_complete = true);
  bool is_durable() const;

  void set_removed(bool is_removed) { is_removed_ = is_removed; }

  LocalFile open_local_file() const;
  bool is_intact(EntryRange range, ByteView stored_bytes) const;
  LocalRead try_read_local(uint64_t offset, MutableByteView buffer) const;
  // Reads the local file. If that fails or is damaged, calls `read_other_copy` and repairs it.
  void read_with_repair(uint64_t offset, MutableByteView buffer,
                        absl::FunctionRef<bool()> is_intact,
                        absl::FunctionRef<void()> read_other_copy) const;
  // The CheckedReader of the table.
  void read_table_range(uint64_t offset, MutableByteView buffer,
                        absl::FunctionRef<bool()> is_intact) const;
  // Throws corruption, for the given range, if there is none.
  RemoteRangeReader& get_remote_reader(uint64_t offset, uint64_t size) const;
  void read_checked(EntryRange range, MutableByteView buffer, DuplicateUse duplicate_use) const;
  void read_remote(EntryRange range, MutableByteView buffer, DuplicateUse duplicate_use) const;
  // Fills `buffer` from the local file, and each entry that is not intact there from a duplicate.
  bool try_read_duplicates(EntryRange range, MutableByteView buffer) const;
  bool try_read_duplicate(EntryIndex index, MutableByteView buffer) const;
  void report_damage(uint64_t offset, uint64_t size) const;
  void repair_range(uint64_t offset, ByteView intact_bytes) const;
  void scrub_table() const;
  EntryRange get_entry_range(SegmentPart part) const;

  const std::shared_ptr<const SegmentEnvironment> environment_;
  EntryTable table_;  // Constant after the constructor.
  const uint32_t number_;

  mutable std::mutex path_mutex_;  // Guards `path_`, and changes of `file_key_`.
  Path path_;
  std::atomic<uint64_t> file_key_;  // In the cache of open files. The lowest bit is the part.
  std::atomic<bool> is_removed_ = false;
};

using SegmentPointer = std::shared_ptr<Segment>;

}  // namespace weir::storage
