#pragma once

#include "client/fetch/object_fetcher.h"
#include "client/push/ref_push.h"

namespace weir::client {

// Before a push with `options`: rejects the pending `refs` if it would release the lock of a file
// that has an uncommitted edit. The current directory is the working tree's root.
void reject_unlock_of_edited_files(ObjectFetcher& fetcher, const PushOptions& options,
                                   std::span<RefPush> refs);

// After a push with `options`: if it may have released locks, removes those from the workspace's
// record and makes their lockable files read-only. The current directory is the working tree's
// root. A failure is a warning.
void record_released_locks(const GitDirectory& directory, ObjectFetcher& fetcher,
                           const PushOptions& options);

}  // namespace weir::client
