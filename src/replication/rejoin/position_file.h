// The latest log position that a voter has published, kept beside its membership file.
//
// If the data disks of a majority are restored from images, nothing on those disks shows that the
// log went back. A published entry is committed, so in the same history no later head is before it.
// A recovery begins a later history, to which the record does not apply. A record of a later
// history than the state's shows an image from before a recovery, unless the other voters never
// left the state's history.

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
  // Throws unavailable if the record contradicts `head` of the own etcd member, which must then not
  // count toward another voter's majority.
  void check_member_head(const LogPosition& head) const;

  // Whether the record is of a later history of the state's cluster, and was not dismissed.
  bool has_later_history() const;
  // Call it when other voters have answered in the state's history.
  void dismiss_later_history() { is_later_history_dismissed_ = true; }

  // For a recovery, which declares the loss. Throws if the file remains.
  static void remove_file(const ReplicaOptions& options);

 private:
  struct Record {
    HistoryId history_id;
    LogPosition position;
    HistoryId first_history_id;
    uint64_t recovery_number = 0;

    static auto get_fields(auto& self) {
      return std::tie(self.history_id, self.position, self.first_history_id, self.recovery_number);
    }
  };

  bool is_contradicted_by_record(const LogPosition& head) const;
  [[noreturn]] void throw_rollback_error(ErrorCode code) const;
  // Returns an empty record if the file is absent or unreadable.
  Record read_record() const;
  void update_record();

  const Path path_;
  const AppliedState& applied_state_;
  const Record initial_record_;
  std::atomic<bool> is_rolled_back_ = false;
  std::atomic<bool> is_later_history_dismissed_ = false;
  mutable std::atomic<bool> has_logged_rollback_ = false;
  // Used by update_record() only.
  Record stored_record_ = initial_record_;
  bool has_reported_failure_ = false;
  std::optional<PeriodicTask> update_task_;
};

}  // namespace weir::replication
