#pragma once

#include "client/commands/sync_checkout.h"

namespace weir::client {

struct SyncTarget {
  CheckoutTarget checkout;  // It has no commit if the current branch is unborn on both sides.
  bool matches_remote = true;
};

// Fetches what `options.revision` may name, and decides where HEAD is to go. It warns if that is
// not the remote's value, and throws conflict or not_found if the remote has withdrawn the value
// that would be checked out.
SyncTarget find_sync_target(LocalRepository& repository, ObjectFetcher& fetcher,
                            const SyncOptions& options);

}  // namespace weir::client
