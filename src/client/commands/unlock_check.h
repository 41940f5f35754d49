// Keeps `weir unlock` from releasing the lock of a file that has an unsubmitted edit.

#pragma once

#include "client/commands/lock_queries.h"

namespace weir::client {

// Checks the release of `locks`, and returns a line for each that is someone else's. One flag
// forces two things, so a call that needs both is refused: the flag may be meant for only one.
std::vector<std::string> check_release(LocalRepository& repository, ObjectFetcher& fetcher,
                                       const std::vector<HeldLock>& locks,
                                       const LockOptions& options, bool has_all_scopes);

}  // namespace weir::client
