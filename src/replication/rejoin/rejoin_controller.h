// The memory of one voter's process between the decisions of start_decision.h: its RejoinState, and
// the continuity marker that it may write. No I/O and no clock.

#pragma once

#include "replication/rejoin/start_decision.h"
#include "util/clock.h"

namespace weir::replication {

// The durable part of an etcd member's write-ahead log.
struct DiskStatus {
  RaftPosition position;
  uint64_t commit_index = 0;
  // One for each log file, oldest first. An identity changes with a copy and with a reboot.
  std::vector<Bytes> file_identities;
  // The log was started by a replacement, and its member has not been trusted yet.
  bool is_joining = false;

  bool is_empty() const { return file_identities.empty(); }
};

struct ContinuityMarker {
  Bytes file_identity;
  RaftPosition position;
  uint64_t commit_index = 0;

  bool operator==(const ContinuityMarker&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.file_identity, self.position, self.commit_index);
  }
};

// The caller stores get_marker() whenever it changes, and publishes get_report(). Not thread-safe.
class RejoinController {
 public:
  // An assistant that sees no quorum for this long may be of no use, for instance because it has
  // been removed from etcd. It stops, so that another voter can take its slot.
  static constexpr Milliseconds kAssistTimeout{10'000};

  explicit RejoinController(std::string name) : name_(std::move(name)) {}

  // The member is stopped: the node has just started, or the member has exited.
  // `has_applied_entries` says whether the node holds replicated state.
  void begin(const DiskStatus& disk, const std::optional<ContinuityMarker>& marker,
             bool has_applied_entries);

  // If it is true after begin(), the member starts with no poll.
  bool is_trusted() const { return rejoin_state_ == RejoinState::trusted; }

  LocalEvidence get_evidence(HistoryEvidence history) const;

  // While the member is stopped: calls decide_start(), and takes the state that follows from it.
  StartDecision decide(const VoterReports& poll, HistoryEvidence history = {});

  // The operator's declaration, once find_resume_refusal() has found nothing.
  void declare_disk_current();

  // The replacement is committed and the disk has been emptied. The member starts as a learner,
  // and the caller reports DiskStatus::is_joining until is_trusted().
  void complete_replacement();

  // The member cannot run on this disk. From the next begin() on, replacement is preferred.
  void suspect_disk() { is_disk_suspect_ = true; }

  // `has_quorum` must come from a read that began after the member started.
  void observe(const DiskStatus& disk, bool has_quorum);

  // While the member runs. If the result is true, stop the member and call begin().
  bool should_stop(Milliseconds run_time) const;

  std::optional<ContinuityMarker> get_marker() const;
  VoterReport get_report() const;

 private:
  const std::string name_;
  RejoinState rejoin_state_ = RejoinState::waiting;
  DiskStatus disk_;
  uint64_t known_commit_index_ = 0;
  RaftPosition target_position_;  // What an assistant must reach.
  bool has_quorum_ = false;
  bool is_disk_suspect_ = false;
  RaftPosition marker_position_;  // As of begin().
  bool is_disk_swapped_ = false;  // The log files changed identity since begin().
  uint64_t failed_assist_count_ = 0;
};

}  // namespace weir::replication
