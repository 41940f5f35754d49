// The latest log position that a voter has published, kept beside its membership file.
//
// If the data disks of a majority are restored from images, nothing on those disks shows that the
// log went back. A published entry is committed, so in the same history no later head is before it.
// A recovery begins another history, to which the record does not apply.

#pragma once

#include "replication/log/applied_state.h"
#include "replication/model/history.h"
#include "replication/options/replica_options.h"
#include "util/threads.h"

namespace weir::replication {

// Updates the file once a second while the log advances, and when it is destroyed. It does nothing
// without ReplicaOptions::membership_file. Thread-safe.
class PositionFile {
 public:
  // `applied_state` must outlive the object.
  PositionFile(const ReplicaOptions& options, const AppliedState& applied_state);
  PositionFile(PositionFile&&) = delete;
  ~PositionFile();

  // `head` is a majority's. Throws conflict if its log lacks the position that an earlier process
  // has recorded, and from then on for every head.
  void check_head(const LogPosition& head);

 private:
  struct Record {
    HistoryId history_id;
    LogPosition position;

    static auto get_fields(auto& self) { return std::tie(self.history_id, self.position); }
  };

  // Returns an empty record if the file is absent or unreadable.
  Record read_record() const;
  void update_record();

  const Path path_;
  const AppliedState& applied_state_;
  const Record initial_record_;
  std::atomic<bool> is_rolled_back_ = false;
  // Used by update_record() only.
  Record stored_record_ = initial_record_;
  bool has_reported_failure_ = false;
  std::optional<PeriodicTask> update_task_;
};

}  // namespace weir::replication
