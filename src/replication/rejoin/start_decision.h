// Decides whether, and as what, a voter's etcd member may start. No I/O and no clock.
//
// Raft assumes that a member remembers every entry that it acknowledged. One that returns with an
// old or empty disk breaks this: with a lagging member it forms a quorum that lacks a committed
// entry. So a stopped member starts only by one of four rules.
//
//   1. Continuity. The marker, which is kept outside the data directory and does not survive a
//      reboot, names a file of this log and a position that the log still reaches. Or the
//      operator has declared that the disk is no old image (resume_check.h).
//   2. Most advanced. Every voter has reported, and none has a later position.
//   3. Replacement. The others have a quorum, which removes this member and adds a learner with a
//      new id and an empty disk.
//   4. Assistance. Every voter has reported, and the voters that are behind the latest position and
//      may run, this one included, are fewer than a majority.
//
// Safety argument. Assume that at any time at most a minority of the voters have lost data or are
// being replaced, and that a disk only returns to an earlier state of its present history. A
// committed entry was synced on a majority, so some voter still has it. By Raft's election
// restriction, a log whose last position is not before that voter's has the entry too. Hence the
// latest position among *all* voters belongs to a log with every committed entry.
//
// Under rule 1 nothing was forgotten. Under rule 2 nothing that was committed was forgotten. Under
// rule 3 the new id has made no promise, and the quorum that removed the old id holds all that it
// helped to commit. Under rule 4 the member may have forgotten entries, but every quorum includes a
// voter at the latest position, and that voter elects no leader that is behind it.
//
// A poll is not atomic, so a voter that starts by rule 2 or 4 may be behind by then, and rule 4
// must count it. It therefore publishes `claiming` before the poll on which it starts; of two
// claimants, the later sees the earlier.
// An assistant counts against the limit until it has caught up, and gets no marker before then.
//
// A member that is still joining may be a learner, which cannot vote. It reports an empty position,
// so that no quorum has to include it.
//
// Raft positions of two histories (model/history.h) are not comparable. So a log or a marker from
// before a recovery is put aside before any rule applies.

#pragma once

#include "replication/state/serialization.h"

namespace weir::replication {

// The last entry of a Raft log. The order is Raft's "at least as up to date".
struct RaftPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const RaftPosition&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.term, self.index); }
};

enum class RejoinState : uint8_t {
  waiting = 0,    // Stopped, and will not start without publishing another state.
  claiming = 1,   // Stopped, and about to start by rule 2 or 4.
  assisting = 2,  // Started by rule 3 or 4, and has not caught up.
  trusted = 3,    // Has every entry that it ever acknowledged, as far as that was committed.
};

struct VoterReport {
  std::string name;
  RejoinState rejoin_state = RejoinState::waiting;
  RaftPosition position;
  bool has_log = false;
  // A lower bound of the cluster's commit index, which may outlive the log that it came from.
  uint64_t known_commit_index = 0;
  bool has_quorum = false;  // The member has recently completed a linearizable read.
  uint64_t failed_assist_count = 0;

  static auto get_fields(auto& self) {
    return std::tie(self.name, self.rejoin_state, self.position, self.has_log,
                    self.known_commit_index, self.has_quorum, self.failed_assist_count);
  }
};

// The other voters' reports, each made after the previous decision.
struct VoterReports {
  std::vector<VoterReport> reports;
  std::vector<std::string> silent_voter_names;
  size_t majority = 0;  // Not more than etcd's quorum size.
};

// What the voter's other files show, given the newest membership that it knows.
struct HistoryEvidence {
  bool has_log_of_earlier_history = false;
  // The marker outlives the etcd directory, which the operator deletes after a recovery. Its commit
  // index would then show the other voters a loss of entries that their history never had.
  bool has_marker_of_earlier_history = false;
  // The cluster has been recovered, and the stored state has no membership.
  bool is_log_history_unknown = false;
  // Unless empty: how this voter, which has no log, knows that the cluster has been replaced.
  std::string later_recovery;
  // Unless empty: why this voter, whose log and state are empty, must not found a cluster.
  std::string founding_refusal;
  // Unless empty: how it is known that every voter's log lacks a published entry.
  std::string rollback_evidence;
};

struct LocalEvidence {
  VoterReport report;  // As the other voters have seen it since the previous decision.
  bool is_joining = false;
  bool is_disk_suspect = false;  // The member cannot run on this disk.
  bool is_behind_marker = false;
  HistoryEvidence history;
};

enum class StartAction : uint8_t {
  wait,
  archive_log,     // Rename the etcd directory, and begin again.
  discard_marker,  // Delete the marker, and begin again.
  claim,           // Publish RejoinState::claiming, and poll again.
  start_trusted,
  start_assisting,
  request_replacement,
};

struct StartDecision {
  StartAction action = StartAction::wait;
  std::string reason;            // For the operator.
  RaftPosition target_position;  // What an assistant must reach.
};

// `poll` is not read if the voter is trusted.
StartDecision decide_start(const LocalEvidence& local, const VoterReports& poll);

// The latest position in `own_report` and `poll`, and whether that is before an index which one
// of them knows to be committed.
RaftPosition find_latest_position(const VoterReport& own_report, const VoterReports& poll);
bool lacks_committed_entry(const VoterReport& own_report, const VoterReports& poll);

}  // namespace weir::replication
