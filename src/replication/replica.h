// One node's copy of the replicated state, and its way to change that state.
//
// A voter supervises an etcd member and follows the log in it. An edge follows the log and takes
// read barriers through the voters, and cannot submit. Thread-safe.

#pragma once

#include "net/exchange.h"
#include "replication/replicated_log.h"

namespace weir::replication {

struct ReplicaStatus {
  Sequence applied_sequence = 0;
  Sequence durable_sequence = 0;  // The state up to here is synced to this node's disk.
  bool is_leader = false;         // A hint that this voter's etcd member leads. Never exclusive.
  // The membership lists this node as active. A voter has also finished any rejoin, so it would
  // restart at once after a crash.
  bool has_joined = false;
  // Why this node cannot follow the log now, for the operator. Empty if it knows of no reason.
  std::string problem;
};

// How many rounds of a voter's read barriers have succeeded.
struct BarrierCounts {
  uint64_t staged_round_count = 0;    // With no sync.
  uint64_t proposed_round_count = 0;  // Through Raft proposals.
};

// A route that other nodes call. Only cluster members may reach it.
struct PeerEndpoint {
  std::string method;
  std::string path;  // Begins with /peer/v1/replication/.
  net::Handler handler;
  bool is_open_to_edges = false;
};

class Replica final : public ReplicatedLog {
 public:
  // Loads the stored state and starts the background threads. It does not wait for a quorum.
  explicit Replica(ReplicaOptions options);
  // Calls stop(). No other call may be in progress.
  ~Replica() override;

  // Makes waiting and later calls throw unavailable, stops etcd and syncs the state.
  void stop();

  // Whether the cluster is in another history (model/history.h). That history's state is then on
  // the disk, and this replica passes no more barriers. Replace it, and all that depends on it.
  bool has_left_history() const;

  // On a voter: stops it if `membership`, which `source` has shown, is that of a recovery of this
  // cluster (voter/history_fence.h).
  void inspect_foreign_membership(const Membership& membership, std::string_view source);

  // Keeps the state on the disk from passing `state`, unless the log is far ahead of it. A recovery
  // can then go back to catalogs whose segments this voter has (voter/absent_segments.h).
  void set_recovery_point(StatePtr state);

  // Serve these as soon as the replica exists: no etcd member starts until its peers answer.
  std::vector<PeerEndpoint> get_peer_endpoints();

  StatePtr get_state() const override;
  Bytes submit_encoded(ByteView encoded_command, Milliseconds timeout) override;
  Membership get_membership() const override;
  const ReplicaOptions& get_options() const override;

  // The highest level that the program of `member` supports. Throws unless the member answers.
  FormatLevel read_supported_format_level(const Member& member,
                                          const std::stop_token& stop_token = {});

  // See peer/clock_estimator.h. Throws unavailable until a majority has answered once.
  int64_t get_unix_time();
  // Later than get_unix_time() while the voters' clocks leave the time undecided.
  int64_t get_max_unix_time();
  // On an edge: whether that voter has lately been much slower than another.
  bool is_voter_slow(const std::string& name) const;
  // On a voter: see peer/degraded_voters.h and LatencyMonitor::has_degraded_disk().
  bool is_voter_degraded(const std::string& name) const;
  bool has_degraded_disk() const;
  ReplicaStatus get_status() const;
  BarrierCounts get_barrier_counts() const;
  // A read barrier can pass while Raft has no leader. On a voter whose latest probe has failed,
  // this makes a proposal, and throws unavailable unless that is committed.
  void check_write_quorum(Milliseconds timeout) const;
  // For a client that this node refuses: see log/outage_tracker.h.
  std::chrono::seconds get_retry_hint() const;
  // A hint that costs no round trip: whether this is a voter whose latest probe found a quorum.
  bool has_probed_quorum() const;

 private:
  StatePtr pass_read_barrier(Milliseconds timeout) override;
  StatePtr wait_for_sequence(Sequence sequence, Deadline deadline,
                             const std::stop_token& stop_token) const override;

  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace weir::replication
