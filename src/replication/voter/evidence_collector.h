// Does the I/O for the evidence of decide_start() and find_resume_refusal(). It decides nothing.

#pragma once

#include "replication/rejoin/position_file.h"
#include "replication/rejoin/resume_check.h"
#include "replication/voter/history_fence.h"
#include "replication/voter/log_replay.h"

namespace weir::replication {

struct ClusterReports {
  Membership membership;  // The newest that a voter knows. It lists this voter.
  VoterReports voters;
};

// What the supervisor knows of the own etcd member's log.
struct OwnLog {
  VoterReport report;
  uint64_t cluster_id = 0;                         // Zero if there is no log.
  std::optional<uint64_t> marker_recovery_number;  // MarkerFile::read_recovery_number().
};

// Thread-safe.
class EvidenceCollector {
 public:
  // The arguments must outlive the collector.
  EvidenceCollector(const ReplicaOptions& options, const AppliedState& applied_state,
                    VoterClient& peers, PositionFile& position_file, const HistoryFence& fence);

  // Throws if the other voters are unknown (ask_possible_voters()), or do not list this one.
  ClusterReports poll_voters(const std::stop_token& stop_token);

  // If all voters have reported and none has a quorum, it also copies their recorded positions to
  // the position file, and throws unless each answers.
  HistoryEvidence collect_start_evidence(const ClusterReports& poll, const OwnLog& log,
                                         const std::stop_token& stop_token);

  // Also compares the logs with the positions and histories of the edges.
  std::pair<HistoryEvidence, ResumeEvidence> collect_resume_evidence(const ClusterReports& poll,
                                                                     const OwnLog& log);

  // The sequence of the last entry in the own member's log, committed or not. Returns nullopt if it
  // is unknown, or if the log is not of `history_id`.
  std::optional<Sequence> read_log_end(HistoryId history_id);

 private:
  struct ReplayedLog {
    RaftPosition raft_position;
    State state;
    ReplayResult result;
  };

  ReplayedLog replay_own_log();
  HistoryEvidence compare_histories(const ClusterReports& poll, const OwnLog& log,
                                    const std::stop_token& stop_token);
  bool has_log_of_other_cluster(const ClusterReports& poll, uint64_t own_cluster_id,
                                const std::stop_token& stop_token);
  // Returns the name of an edge that is in a later history than `state`, or an empty string.
  std::string find_later_edge(const Membership& membership, const State& state);
  void copy_recorded_positions(const Membership& membership, const std::stop_token& stop_token);
  // Whether the log of each voter that has reported is known to end before `sequence`.
  bool is_absent_from_all_logs(Sequence sequence, const ClusterReports& poll,
                               const std::stop_token& stop_token);

  const ReplicaOptions& options_;
  const AppliedState& applied_state_;
  VoterClient& peers_;
  PositionFile& position_file_;
  const HistoryFence& history_fence_;
  std::mutex replay_mutex_;
  std::optional<ReplayedLog> replayed_log_;  // Needs `replay_mutex_`.
};

}  // namespace weir::replication
