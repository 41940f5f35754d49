// Decides whether and when one request is repeated. It does no I/O.

#pragma once

#include <vector>

#include "client/transport/node_set.h"
#include "util/error.h"

namespace weir::client {

// Attempts come in rounds. Within a round each node is tried once, with no delay; between rounds
// the request backs off. Not thread-safe.
class RetryPolicy {
 public:
  explicit RetryPolicy(Milliseconds timeout) : timeout_(timeout) {}

  // Whether another node, or the same one later, may succeed where a node answered with `code`.
  static bool is_transient(ErrorCode code);

  // The nodes that failed in this round.
  const std::vector<NodeIndex>& get_failed_nodes() const { return failed_nodes_; }

  // It doubles with each futile round, since a handshake over a saturated link takes seconds.
  Milliseconds get_connect_timeout() const;

  // `is_reachable` is false if the node did not accept the connection.
  void record_failure(NodeIndex node, const Error& error, bool is_reachable);

  // Ends a round in which every node failed, and returns the delay before the next one. Throws the
  // most informative error if the timeout has passed or if waiting is unlikely to help: for several
  // rounds, every node was unreachable or faulty rather than busy.
  Milliseconds finish_round();

 private:
  const Milliseconds timeout_;
  std::optional<Deadline> deadline_;  // Counts from the first failure.
  Backoff backoff_{Milliseconds(100), Milliseconds(2000)};
  std::optional<Error> error_;  // From a reachable node, if there was one in this round.
  int futile_round_count_ = 0;
  Clock::time_point last_contact_time_ = Clock::now();  // With any node, or else the start.

  // Reset for each round.
  std::vector<NodeIndex> failed_nodes_;
  bool has_reachable_node_ = false;
  bool has_busy_node_ = false;
  Milliseconds retry_after_{0};
};

}  // namespace weir::client
