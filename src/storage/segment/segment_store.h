#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "storage/segment/segment.h"
#include "storage/segment/table_copies.h"

namespace weir::storage {

struct StoredSegment {
  SegmentId id;
  SegmentPart part = SegmentPart::whole;
};

// A segment file that is being written. The destructor removes it unless it was released.
class StagedSegmentFile final : public Sink {
 public:
  explicit StagedSegmentFile(const Path& directory);
  StagedSegmentFile(StagedSegmentFile&&) = delete;
  ~StagedSegmentFile() override;

  void write(ByteView data) override;
  const File& get_file() const { return file_; }
  Path release();

 private:
  File file_;
  Writeback writeback_;
  bool is_released_ = false;
};

// The directory of one repository's segment files, committed or not. Thread-safe.
// There is at most one Segment object for an id, so opening a segment in use costs nothing.
class SegmentStore {
 public:
  // Creates `directory` if needed, and removes the staged files of an earlier process.
  // `remote_reader` is null if there are no peers.
  SegmentStore(const Path& directory, git::HashAlgorithm algorithm,
               std::shared_ptr<StorageCaches> caches,
               std::shared_ptr<RemoteRangeReader> remote_reader,
               DuplicateFinder find_duplicates = {});

  git::HashAlgorithm get_algorithm() const { return algorithm_; }
  const Path& get_directory() const { return environment_->directory; }

  // Lists the durable files.
  std::vector<StoredSegment> list_segments() const;

  // Returns null if there is neither a file nor a staged segment. Throws corruption if the table is
  // damaged and has no copy; install() repairs such a file.
  SegmentPointer find_segment(const SegmentId& id);

  // Opens the segments on all cores. An element is null if its file is absent or unreadable.
  std::vector<SegmentPointer> find_segments(std::span<const SegmentId> ids);

  // Reads what Segment::write_part() wrote, to the end of `input`, checks every byte and stores it
  // durably. A whole segment replaces its tail, also for current readers. A tail never replaces a
  // whole file, which may have the last intact copy of an entry: if that file is unreadable, the
  // tail is written over its end. Throws corruption, and then changes nothing.
  // With `allows_damaged_entries` it checks only the table, and reads find the damage later. A
  // tail with damaged entries is accepted only if the segment has no file, and counts as damaged.
  SegmentPointer install(const SegmentId& id, SegmentPart part, Source& input,
                         bool allows_damaged_entries = false);

  // Replaces the tail of `segment` by a whole file with zeros for each entry that has no intact
  // copy. Such a file counts as damaged, also after a restart. Throws like salvage_entries().
  void install_intact_entries(Segment& segment);

  // If `segment` counts as damaged, reads its file, and ends that state if every byte is intact.
  // Throws io_failure or corruption.
  void recheck_damage(const Segment& segment);

  // Keeps an intact second copy of the table until remove(), from which damage is repaired.
  void save_table_copy(const Segment& segment);
  bool has_table_copy(const SegmentId& id) const { return table_copies_.contains(id); }

  // Returns up to `size` unchecked bytes at `offset` of the whole segment, for a peer that checks
  // them. It also reads a file whose table is damaged. Throws not_found.
  Bytes read_unchecked_range(const SegmentId& id, uint64_t offset, uint64_t size);

  // Replaces the whole file by its tail, also for current readers, and returns the segment. Returns
  // null unless `may_evict` returns true; has_whole_file() waits during that call and the change.
  SegmentPointer try_evict(const SegmentId& id, absl::FunctionRef<bool()> may_evict);

  // Removes the file now, or when the last pointer to the segment is dropped.
  void remove(const SegmentId& id);
  // Removes the file of a segment of chunks at once, if it is only the tail. An open Segment goes
  // on working, since that file has nothing but the table.
  void evict_tail(const SegmentId& id);
  Path get_path(const SegmentId& id, SegmentPart part) const {
    return environment_->get_path(id, part);
  }

  // Whether remove() was called for a segment that is still in use, and install() not since.
  bool is_being_removed(const SegmentId& id);

  // Whether the whole segment has been synced here, and stays. It reads nothing from the file.
  bool has_whole_file(const SegmentId& id);
  const DamagedSegments& get_damaged_segments() const { return *environment_->damaged; }
  // The space that the segment's durable files take.
  uint64_t get_file_size(const SegmentId& id) const;

  // Makes a staged segment of the complete `file`, which ends with `table`.
  SegmentPointer adopt(StagedSegmentFile& file, EntryTable table);

 private:
  struct OpenSegment {
    std::weak_ptr<Segment> segment;
    // Its destructor deletes the file a moment after `segment` has expired. The file must not be
    // opened again in between.
    bool is_removed = false;
  };

  std::recursive_mutex& get_file_mutex(const SegmentId& id);
  SegmentPointer find_open_segment(const SegmentId& id);
  // Returns the open segment, if there is one.
  SegmentPointer set_removed(const SegmentId& id, bool is_removed);
  // Returns the segment that is already open under the same id, if there is one.
  SegmentPointer register_segment(SegmentPointer segment);
  // Installs the verified `staged`, which holds `part` with `table`, where no file is readable.
  SegmentPointer install_new_file(const File& staged, EntryTable table, SegmentPart part);
  EntryTable read_table(const File& file, const SegmentId& id, SegmentPart part) const;
  EntryTable read_or_restore_table(const File& file, const SegmentId& id, SegmentPart part) const;

  const git::HashAlgorithm algorithm_;
  const TableCopies table_copies_;
  const std::shared_ptr<const SegmentEnvironment> environment_;

  // Serialise opening, installing and removing the files of one id. Taken before `mutex_`.
  std::array<std::recursive_mutex, 64> file_mutexes_;

  std::mutex mutex_;  // Guards the fields below.
  absl::flat_hash_map<SegmentId, OpenSegment> open_segments_;
  size_t prune_threshold_ = 0;  // The size at which expired pointers are next erased.
};

}  // namespace weir::storage
