// The calls between replicas. Each is a POST to kPath whose body is the serialized call in an
// envelope, and whose answer is a Response in the same form.

#pragma once

#include "replication/etcd/etcd_client.h"
#include "replication/log/applied_state.h"
#include "replication/peer/staged_heads.h"
#include "replication/rejoin/rejoin_controller.h"

namespace weir::replication {

// How long a voter holds ReadEntriesCall when it has no new entry.
inline constexpr Milliseconds kEntryPollTimeout{1'000};

// Lists the calling edge as a member.
struct RegisterEdgeCall {
  static constexpr std::string_view kPath = "/peer/v1/replication/register";
  using Response = Empty;

  Member edge;

  static auto get_fields(auto& self) { return std::tie(self.edge); }
};

// Log::read_head() for an edge.
struct ReadHeadCall : Empty {
  static constexpr std::string_view kPath = "/peer/v1/replication/head";
  using Response = LogPosition;
};

// Log::follow() for an edge, as a long poll.
struct ReadEntriesCall {
  static constexpr std::string_view kPath = "/peer/v1/replication/entries";
  using Response = std::vector<Bytes>;

  LogPosition position;

  static auto get_fields(auto& self) { return std::tie(self.position); }
};

// The head in the voter's own etcd member (peer/majority_log.h).
struct ReadMemberHeadCall : Empty {
  static constexpr std::string_view kPath = "/peer/v1/replication/member-head";
  using Response = LogPosition;
};

// The staged position of voter `voter_name`, if it is qualified for `epoch` (peer/staged_heads.h).
struct ReadStagedHeadCall {
  static constexpr std::string_view kPath = "/peer/v1/replication/staged-head";
  using Response = LogPosition;

  std::string voter_name;
  VoterEpoch epoch;

  static auto get_fields(auto& self) { return std::tie(self.voter_name, self.epoch); }
};

// PositionFile::get_recorded_position(). An edge answers with its applied position in that history.
struct ReadRecordedPositionCall {
  static constexpr std::string_view kPath = "/peer/v1/replication/recorded-position";
  using Response = LogPosition;

  uint64_t history_id = 0;

  static auto get_fields(auto& self) { return std::tie(self.history_id); }
};

// Asks an edge for the recovery number of its state. It answers zero unless that is of the cluster
// whose first history is `first_history_id`.
struct ReadRecoveryNumberCall {
  static constexpr std::string_view kPath = "/peer/v1/replication/recovery-number";
  using Response = uint64_t;

  uint64_t first_history_id = 0;

  static auto get_fields(auto& self) { return std::tie(self.first_history_id); }
};

// EvidenceCollector::read_log_end().
struct ReadLogEndCall {
  static constexpr std::string_view kPath = "/peer/v1/replication/log-end";
  using Response = std::optional<Sequence>;

  uint64_t history_id = 0;

  static auto get_fields(auto& self) { return std::tie(self.history_id); }
};

// From `weir-server resume` to its own voter: EtcdSupervisor::resume_member().
struct ResumeVoterCall {
  static constexpr std::string_view kPath = "/peer/v1/replication/resume";
  using Response = std::string;

  std::string voter_name;

  static auto get_fields(auto& self) { return std::tie(self.voter_name); }
};

// Whether the voter is in history `history_id`, whose count_recoveries() is `recovery_number`, and
// has no evidence of a later one, or of an entry that the log with `head` lacks. Works while its
// etcd member is stopped.
struct ConfirmHistoryCall {
  static constexpr std::string_view kPath = "/peer/v1/replication/confirm-history";
  using Response = bool;

  uint64_t history_id = 0;
  uint64_t recovery_number = 0;
  LogPosition head;

  static auto get_fields(auto& self) {
    return std::tie(self.history_id, self.recovery_number, self.head);
  }
};

// Succeeds once the voter has the same entries (peer/majority_log.h), and fails with conflict if it
// has others.
struct ConfirmEntriesCall {
  static constexpr std::string_view kPath = "/peer/v1/replication/confirm";
  using Response = Empty;

  EntryChecksums entries;

  static auto get_fields(auto& self) { return std::tie(self.entries); }
};

// A recent state of a voter that has a quorum, from encode_snapshot().
struct ReadSnapshotCall : Empty {
  static constexpr std::string_view kPath = "/peer/v1/replication/snapshot";
  using Response = Bytes;
};

struct VoterStatus {
  VoterReport report;
  Membership membership;
  Sequence durable_sequence = 0;

  static auto get_fields(auto& self) {
    return std::tie(self.report, self.membership, self.durable_sequence);
  }
};

// Works without a quorum.
struct ReadVoterStatusCall : Empty {
  static constexpr std::string_view kPath = "/peer/v1/replication/status";
  using Response = VoterStatus;
};

// EtcdSupervisor::get_trusted_cluster_id().
struct ReadClusterIdCall : Empty {
  static constexpr std::string_view kPath = "/peer/v1/replication/cluster-id";
  using Response = uint64_t;
};

// EtcdSupervisor::get_log_cluster_id().
struct ReadLogClusterIdCall {
  static constexpr std::string_view kPath = "/peer/v1/replication/log-cluster-id";
  using Response = uint64_t;

  uint64_t recovery_number = 0;

  static auto get_fields(auto& self) { return std::tie(self.recovery_number); }
};

// The voter's wall clock, in milliseconds since 1970.
struct ReadClockCall : Empty {
  static constexpr std::string_view kPath = "/peer/v1/replication/clock";
  using Response = uint64_t;
};

// The voter's ClusterClock in milliseconds since 1970, or 0 while that is not established.
struct ReadClusterTimeCall : Empty {
  static constexpr std::string_view kPath = "/peer/v1/replication/cluster-time";
  using Response = uint64_t;
};

// The voter's quorum latency (peer/latency_monitor.h), in milliseconds.
struct ReadLatencyCall : Empty {
  static constexpr std::string_view kPath = "/peer/v1/replication/latency";
  using Response = uint64_t;
};

// How many voters answer the voter now, with itself.
struct ReadReachableCountCall : Empty {
  static constexpr std::string_view kPath = "/peer/v1/replication/reachable-count";
  using Response = uint64_t;
};

// From the leader to every member, edges included. A node that has lost its state, and whose
// configuration names only voters that have since been removed, has no other way to find the
// cluster.
struct AnnounceMembershipCall {
  static constexpr std::string_view kPath = "/peer/v1/replication/membership";
  using Response = Empty;

  Membership membership;

  static auto get_fields(auto& self) { return std::tie(self.membership); }
};

// From the leader of a recovered cluster to each voter that it has replaced and that is no member.
struct AnnounceReplacementCall {
  static constexpr std::string_view kPath = "/peer/v1/replication/replacement";
  using Response = Empty;

  uint64_t first_history_id = 0;  // Another cluster may have taken over the URL.
  Membership membership;

  static auto get_fields(auto& self) { return std::tie(self.first_history_id, self.membership); }
};

// The highest format level that the program supports. Edges answer too. A program of the first
// level lacks the route.
struct ReadFormatLevelCall : Empty {
  static constexpr std::string_view kPath = "/peer/v1/replication/format-level";
  using Response = uint64_t;
};

// Replaces the caller's etcd member, which must be stopped, by a learner. Returns all members.
struct ReplaceVoterCall {
  static constexpr std::string_view kPath = "/peer/v1/replication/replace";
  using Response = std::vector<EtcdMember>;

  Member voter;

  static auto get_fields(auto& self) { return std::tie(self.voter); }
};

}  // namespace weir::replication
