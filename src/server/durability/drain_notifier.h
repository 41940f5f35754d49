// A draining node accepts no connection, so the voters cannot ask which segments it borrows. It
// tells them that it is alive, and they keep all replaced segments meanwhile.

#pragma once

#include <list>

#include "server/durability/borrower_poll.h"
#include "server/http/router.h"
#include "server/peer/peer_client.h"

namespace weir::server {

// Notifies the voters for as long as it exists.
class DrainNotifier {
 public:
  // `peers` must outlive the notifier.
  explicit DrainNotifier(PeerClient& peers);

 private:
  std::list<PeriodicTask> tasks_;  // One for each voter, so that a paused one delays no other.
};

void register_drain_route(Router& router, replication::Replica& replica, BorrowerPoll& borrowers);

}  // namespace weir::server
