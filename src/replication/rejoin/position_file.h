// The latest log position that a voter has published, kept beside its membership file.
//
// If the data disks of a majority are restored from images, nothing on those disks shows that the
// log went back. A published entry is committed, so in the same history no later head is before it.
// A recovery begins a later history, to which the record does not apply. A record of a later
// history than the state's shows an image from before a recovery, unless the other voters never
// left the state's history.
//
// Before the record of another cluster is replaced, it is copied to PATH.HISTORY_ID, which counts
// if a disk of that history returns.
//
// While the record is another voter's, which a current log may lag behind, PATH.own has the
// position that this voter has published itself.

#pragma once

#include <mutex>

#include "platform/file_system.h"
#include "platform/threads.h"
#include "replication/log/applied_state.h"
#include "replication/model/history.h"
#include "replication/options/replica_options.h"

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

  // For the operator, once a log is known to lack the recorded position.
  std::string describe_rollback() const;

  // Whether the record is of a later history of the state's cluster, and was not dismissed.
  bool has_later_history() const;
  // Whether the state is of history `history_id`, the record is of no later one, and neither is
  // past `head`. For a state without a history, the record must be of that history.
  bool can_confirm_head(HistoryId history_id, const LogPosition& head) const;
  // Call it when other voters have answered in the state's history.
  void dismiss_later_history() { is_later_history_dismissed_ = true; }

  // The position that an earlier process has recorded in that history, or else an empty one.
  LogPosition get_recorded_position(HistoryId history_id) const;
  // The same, without the positions that merge_position() has copied.
  LogPosition get_own_position(HistoryId history_id);
  // Treats another voter's get_recorded_position() as this voter's record, if it is later.
  void merge_position(HistoryId history_id, const LogPosition& position);

  // For a voter whose log has forked, and so says nothing of the cluster's. Ends the updates.
  void discard_record();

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

  // It applies while the record is of `history_id`, and is not past `copied_sequence`.
  struct OwnRecord {
    HistoryId history_id;
    LogPosition position;
    Sequence copied_sequence = 0;

    static auto get_fields(auto& self) {
      return std::tie(self.history_id, self.position, self.copied_sequence);
    }
  };

  static Record make_record(const State& state);
  Record get_initial_record() const;
  bool is_contradicted_by_record(const LogPosition& head) const;
  [[noreturn]] void throw_rollback_error(ErrorCode code) const;
  Record read_initial_record() const;
  void update_record();
  // These require `file_mutex_`.
  LogPosition get_own_position_locked(HistoryId history_id) const;
  void store_record(const Record& record);
  void store_own_record(const OwnRecord& record);
  void report_write_failure(const std::exception& error);

  const Path path_;
  const AppliedState& applied_state_;
  mutable std::mutex record_mutex_;  // Guards `initial_record_`. Never held during I/O.
  Record initial_record_;
  std::atomic<bool> is_rolled_back_ = false;
  std::atomic<bool> is_later_history_dismissed_ = false;
  mutable std::atomic<bool> has_logged_rollback_ = false;
  std::mutex file_mutex_;  // Guards the files and the next four fields.
  bool is_discarded_ = false;
  Record stored_record_;
  OwnRecord own_record_;
  bool has_reported_failure_ = false;
  std::optional<PeriodicTask> update_task_;
};

}  // namespace weir::replication
