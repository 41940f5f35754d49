#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <vector>

#include "storage/segment/segment_id.h"
#include "util/clock.h"

namespace weir::server {

// The segment files of one repository that may be outside its catalog, and the reasons to keep
// them. It is in memory only: a new process lists the directory once, and its new incarnation has
// revoked the earlier receipts. No I/O. Thread-safe.
class SegmentLedger {
 public:
  struct File {
    storage::SegmentId id;
    uint64_t receipt_serial = 0;  // Of this process's latest receipt for it, or 0.
    bool is_retired = false;      // It has left the catalog, and so will never be in it again.

    bool operator==(const File&) const = default;
  };

  // Notes a file that has been stored or found, or that has left the catalog.
  void add_file(const storage::SegmentId& id);
  void add_retired_file(const storage::SegmentId& id);
  // Call it before checking that the file exists. Returns false if the file is being removed.
  [[nodiscard]] bool try_add_receipt(const storage::SegmentId& id, uint64_t serial);

  std::vector<File> list_files() const;
  // These do nothing, and return false, if the file's record has changed since it was listed.
  bool try_erase_file(const File& file);
  [[nodiscard]] bool try_begin_removal(const File& file);
  void end_removal(const storage::SegmentId& id, bool is_removed);

  // A held segment is reported as borrowed, so that every node keeps its file. Holds are counted.
  void add_hold(const storage::SegmentId& id);
  void remove_hold(const storage::SegmentId& id);
  // Holds the segment for `duration`, for work that spans requests.
  void add_lease(const storage::SegmentId& id, Clock::duration duration);
  bool is_held(const storage::SegmentId& id) const;
  // Ends the leases that last until `deadline` at most.
  void erase_leases(Deadline deadline);
  // A lease that erase_restore_leases() ends too.
  void add_restore_lease(const storage::SegmentId& id, Clock::duration duration);
  bool has_restore_lease(const storage::SegmentId& id) const;
  void erase_restore_leases();

 private:
  struct Record {
    File file;
    bool is_being_removed = false;
  };

  // The caller of these holds `mutex_`.
  Record& get_record(const storage::SegmentId& id);
  bool is_unchanged(const File& file) const;

  mutable std::mutex mutex_;  // Guards the fields below.
  absl::flat_hash_map<storage::SegmentId, Record> records_;
  absl::flat_hash_map<storage::SegmentId, size_t> hold_counts_;
  absl::flat_hash_map<storage::SegmentId, Deadline> lease_deadlines_;
  absl::flat_hash_map<storage::SegmentId, Deadline> restore_deadlines_;
};

}  // namespace weir::server
