#pragma once

#include "platform/threads.h"
#include "replication/etcd/etcd_process.h"
#include "replication/etcd/workarounds/wal_reader.h"
#include "replication/peer/voter_client.h"
#include "replication/rejoin/marker_file.h"
#include "replication/rejoin/membership_file.h"
#include "replication/state/state_store.h"
#include "replication/voter/evidence_collector.h"

namespace weir::replication {

// Runs a voter's etcd member: starts it when decide_start() allows, restarts it when it exits,
// and keeps the continuity marker current. The public methods are thread-safe.
class EtcdSupervisor {
 public:
  // All arguments must outlive the supervisor. Throws not_found if etcd is not installed.
  EtcdSupervisor(const ReplicaOptions& options, const AppliedState& applied_state, EtcdClient& etcd,
                 VoterClient& peers, PositionFile& position_file, const StateStore& store);

  // Returns when the member has exited. Only one thread may call it.
  void stop() { thread_ = {}; }

  // The member does not run once the fence has found a later history.
  HistoryFence& get_history_fence() { return history_fence_; }

  // The result of a read of the disk that begins after the call, and that concurrent calls share.
  // Throws unavailable until the member of an earlier process has exited.
  VoterReport get_report();

  // Both are false without a quorum.
  bool is_leader() const;
  bool is_follower() const;
  // Whether the latest probe has succeeded. Unlike the others it never waits for the disk.
  bool has_probed_quorum() const { return has_probed_quorum_; }
  // Whether the latest probe has succeeded and found another leader. It never waits either.
  bool is_probed_follower() const { return has_probed_quorum_ && !is_leader_; }
  // Whether the latest probe has succeeded, or else the member has then answered with its status,
  // which needs no sync and no leader. It never waits either.
  bool is_member_responsive() const { return is_member_responsive_; }
  // Whether the continuity marker shows that the member's disk is current.
  bool is_trusted() const;
  // The id of the member's etcd cluster, which each recovery draws anew. Zero unless is_trusted(),
  // and zero if the membership that this voter reports is of a later history than its state.
  uint64_t get_trusted_cluster_id() const;
  // The etcd cluster id in the member's log, whether or not the member runs. Zero if the log is
  // empty, or is not known to be of the history whose count_recoveries() is `recovery_number`.
  uint64_t get_log_cluster_id(uint64_t recovery_number) const;

  std::optional<Sequence> read_log_end(HistoryId history_id) {
    return evidence_collector_.read_log_end(history_id);
  }

  // The operator declares that this voter's disk is no old image (rejoin/resume_check.h). Returns
  // what happens next, for the operator. Throws conflict if the declaration is refused.
  std::string resume_member();

  // Why the member is not running. Empty while it runs.
  std::string get_problem() const;

  // The member has returned damaged data. It is stopped, and replaced once the others have a
  // quorum.
  void report_corruption() { is_corruption_reported_ = true; }

  // The applied state has reached a head that this process has read.
  void report_current_state() { has_current_state_ = true; }

  // Pauses the member until the others have had time to elect a leader.
  void force_election() { is_election_requested_ = true; }

 private:
  void run(const std::stop_token& stop_token);
  // Locks the etcd directory and passes its content to the controller.
  void begin_rejoin();
  // Returns nullopt if the member may not start yet.
  std::optional<EtcdBootstrap> try_rejoin(const std::stop_token& stop_token);
  // Throws conflict if another program has written state/ or etcd/ since this process read them.
  // Requires `mutex_`.
  void check_no_files_were_copied(const DiskStatus& disk) const;
  OwnLog inspect_own_log();
  [[noreturn]] void archive_log(const Membership& membership);
  EtcdBootstrap replace_member(const ClusterReports& poll, const std::stop_token& stop_token);
  // Returns when the member has ended.
  void run_member(const EtcdBootstrap& bootstrap, const std::stop_token& stop_token);
  void record_membership();
  void check_history(const std::stop_token& stop_token);
  // Whether the state lists only this voter, and a later membership of its history is known.
  bool lacks_announced_membership() const;
  // Records a fork if there is one, and calls HistoryFence::check_not_superseded().
  void check_not_superseded();
  void record_exit(int exit_code, std::string_view output);
  // Returns when a probe fails.
  void probe_member(const std::stop_token& stop_token);
  bool can_read_status(const std::stop_token& stop_token);
  void record_probe(Clock::time_point quorum_time, bool is_leader);
  void set_problem(const std::string& problem);
  // These require `mutex_`.
  void observe_member();
  bool has_quorum() const;

  const ReplicaOptions& options_;
  const AppliedState& applied_state_;
  EtcdClient& etcd_;
  VoterClient& peers_;
  PositionFile& position_file_;
  const StateStore& store_;
  HistoryFence history_fence_;
  EvidenceCollector evidence_collector_;
  std::atomic<bool> is_corruption_reported_ = false;
  std::atomic<bool> is_election_requested_ = false;
  std::atomic<bool> has_current_state_ = false;
  std::atomic<bool> has_probed_quorum_ = false;
  std::atomic<bool> is_leader_ = false;  // Written under `mutex_`.
  std::atomic<bool> is_member_responsive_ = false;
  std::atomic<uint64_t> started_observation_count_ = 0;

  // Used by `thread_` only.
  std::optional<File> directory_lock_;
  std::optional<Backoff> restart_backoff_;  // Set while starts fail.
  MembershipFile membership_file_;
  Clock::time_point next_record_time_;  // In the future after a failed update of that file.

  mutable std::mutex mutex_;
  RejoinController controller_;
  MarkerFile marker_file_;
  std::optional<WalReader> wal_reader_;                 // Empty until begin_rejoin() has succeeded.
  std::optional<Clock::time_point> member_start_time_;  // Empty while the member is stopped.
  Clock::time_point quorum_time_;    // The start of the last read, unless a probe has failed.
  VoterReport observed_report_;      // Of the last observe_member() that succeeded.
  uint64_t observation_number_ = 0;  // Of that call, from one.
  bool is_log_absent_ = false;       // The log has been empty, and no member has started since.
  std::string problem_ = "the etcd member has not started yet";

  PeriodicTask probe_task_;
  PeriodicTask history_task_;
  std::jthread thread_;
};

}  // namespace weir::replication
