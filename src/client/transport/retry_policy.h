// Decides whether and when a request, or an operation of several, is repeated. It does no I/O.

#pragma once

#include <vector>

#include "client/transport/node_set.h"
#include "util/error.h"

namespace weir::client {

// Whether `code` says that a node is busy or unreachable, whatever the request. After the retries
// of one request, another would only double the wait.
bool is_outage(ErrorCode code);

enum class FailureKind : uint8_t {
  failed,       // The node accepted the connection, and then refused, stalled or sent wrong bytes.
  unreachable,  // It refused the connection, or has no address or route.
  silent,       // The connection or its TLS handshake timed out.
  untrusted,    // Its certificate, or the proxy's credentials, are wrong. Waiting cannot help.
  foreign,      // It serves another history, so the expected node is unreachable.
  offline,      // Its site is offline. The request fails unless another node answers.
};

inline constexpr std::chrono::minutes kDefaultRetryTimeout{2};

// Attempts come in rounds. Within a round each node is tried once, with no delay; between rounds
// the request backs off. Not thread-safe.
class RetryPolicy {
 public:
  // If a node has answered the client moments ago, connections that time out mean congestion rather
  // than an outage, and are retried for the whole `timeout`.
  explicit RetryPolicy(Milliseconds timeout, bool has_recent_contact = false)
      : timeout_(timeout), has_recent_contact_(has_recent_contact) {}

  // Whether another node, or the same one later, may succeed where a node answered with `code`.
  static bool is_transient(ErrorCode code);

  // The nodes that failed in this round.
  const std::vector<NodeIndex>& get_failed_nodes() const { return failed_nodes_; }

  // It doubles with each round in which no node was busy, since a handshake over a saturated link
  // takes seconds.
  Milliseconds get_connect_timeout() const;

  // What is left of the timeout.
  Milliseconds get_remaining_time() const;

  // Whether a bulk read still waits for the nodes of its site: none has answered wrongly, and it
  // has waited for less than kMaxSiteWait and half of the timeout.
  bool may_wait_for_site() const;

  // `stall_time` is how long the node had been silent. It counts towards the timeout.
  void record_failure(NodeIndex node, const Error& error, FailureKind kind,
                      Clock::duration stall_time = {});
  // The timeout counts again from the next failure.
  void reset_timeout() { deadline_ = Deadline::max(); }

  // Ends a round in which every node failed, and returns the delay before the next one. Throws the
  // most informative error if the timeout has passed or if waiting is unlikely to help: for several
  // rounds, every node was unreachable or faulty rather than busy.
  Milliseconds finish_round();
  // The same for a round of only the site's nodes. It does not count as a failed one.
  Milliseconds finish_site_round();

 private:
  // Returns the delay before it.
  Milliseconds start_next_round();

  Milliseconds timeout_;
  bool has_recent_contact_;
  std::optional<Deadline> deadline_;  // Counts from the last activity before the first failure.
  Backoff backoff_{Milliseconds(100), Milliseconds(2000)};
  std::optional<Error> error_;  // From a reachable node, if there was one in this round.
  std::optional<Error> trust_error_;
  bool has_faulty_node_ = false;  // A node has failed in a way that waiting does not end.
  int failed_round_count_ = 0;    // Consecutive rounds in which no node was merely busy.
  Clock::time_point last_contact_time_ = Clock::now();  // With any node, or else the start.

  // Reset for each round.
  std::vector<NodeIndex> failed_nodes_;
  bool has_reachable_node_ = false;
  bool has_busy_node_ = false;
  bool has_silent_node_ = false;
  bool has_foreign_node_ = false;
  std::optional<Error> offline_error_;
  Milliseconds retry_after_{0};
};

// What can make an operation succeed after it has failed.
enum class RetryAction : uint8_t {
  none,
  // A plan named data that the cluster has since moved. While pushes are frequent and slices wait
  // for admission, that can happen to several plans in a row.
  new_plan,
  other_node,  // A node's answers were damaged or out of date.
};

// Not thread-safe.
class OperationRetryPolicy {
 public:
  // Returns the delay before the next attempt, or nullopt if there is to be none.
  std::optional<Milliseconds> record_failure(RetryAction action);

 private:
  int plan_count_ = 0;
  int node_count_ = 0;
  Backoff backoff_{Milliseconds(100), Milliseconds(2000)};
};

}  // namespace weir::client
