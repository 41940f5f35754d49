// Decides who may call a route, from tokens and node certificates (docs/operators/security.md).
//
// Revocation: a request is granted only from a state that was proved current within the last
// kMaxStateAge. So a revoked token stops working everywhere within that time, and a node that is
// cut off from the quorum refuses token holders. A request is refused only from a state that is
// current now, so a new token works on every node at once. A voter grants a change that needs write
// or admin scope only from such a state too. For a push, that is the handler's job
// (confirm_push_token()), since it has to send keepalives while it waits for the state.
//
// The one exception is a read in a site with offline reads (server/sites/offline_monitor.h).

#pragma once

#include <mutex>

#include "platform/age_timer.h"
#include "platform/threads.h"
#include "replication/replica.h"
#include "server/http/router.h"

namespace weir::server {

class OfflineMonitor;

// Thread-safe.
class TokenAuthorizer {
 public:
  static constexpr std::chrono::seconds kMaxStateAge{4};

  // The arguments must outlive it.
  TokenAuthorizer(replication::Replica& replica, OfflineMonitor& offline);

  // Has the contract of Authorizer.
  void authorize(net::Request& request, Access access, std::string_view repository);

  // Throws unauthenticated if the token of an authorized push has lost its scope in `state`. It
  // ignores an expiry, since the push may have been queued.
  static void confirm_push_token(const replication::State& state, const net::Request& request,
                                 replication::RepositoryId repository_id);

 private:
  replication::StatePtr read_current_state(Milliseconds timeout);
  bool is_state_recent() const;
  // Returns false unless this node serves reads while its site is offline.
  bool try_authorize_offline(std::string_view text, net::Request& request,
                             std::string_view repository);

  replication::Replica& replica_;
  OfflineMonitor& offline_;
  mutable std::mutex mutex_;
  // Since the start of the latest read barrier that succeeded. Guarded by `mutex_`.
  std::optional<AgeTimer> barrier_timer_;
  // Keeps the state recent, so that requests do not wait for a barrier.
  PeriodicTask refresh_task_;
};

}  // namespace weir::server
