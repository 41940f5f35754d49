// Checks out the files of a clone while its history downloads.
//
// Safety argument. Git and the next fetch take a stored commit as proof of its history, so the
// commit is read into memory only, and HEAD moves after the history is stored. The files are
// written with no intent log. That is safe only in a staging directory that nobody else uses: a
// resumed clone removes them with discard_concurrent_checkout(), and writes them again from stored
// blobs.

#pragma once

#include "client/workspace/checkout/checkout.h"

namespace weir::client {

struct ConcurrentCheckoutResult {
  std::optional<CheckoutResult> checkout;  // Unset if only the history was fetched.
  RemoteStatistics statistics;
};

// Calls `fetch_history`. If that fetch has many objects, it checks out `target` at the same time
// and then points HEAD at it. A failure of either task stops the other.
//
// HEAD of `directory` is unborn, its filter keeps no blobs, and the caller holds its WorkspaceLock.
ConcurrentCheckoutResult check_out_during_fetch(
    const GitDirectory& directory, const Head& target, const Selection& selection,
    FlushMode flush_mode, Progress& progress,
    absl::FunctionRef<void(LocalRepository&, ObjectFetcher&)> fetch_history);

// Removes the files and the index that an interrupted check_out_during_fetch() left.
void discard_concurrent_checkout(const LocalRepository& repository);

}  // namespace weir::client
