// `weir lock` and `weir unlock`. Paths are relative to the workspace's root.

#pragma once

#include "client/commands/lock_queries.h"

namespace weir::client {

// Another user or another workspace holds one of the requested locks. Its code is conflict.
class AlreadyLockedError final : public Error {
 public:
  using Error::Error;
};

// Locks all of `paths` or none, in one request. Throws AlreadyLockedError, naming the owners, or
// conflict, naming the edits that HEAD lacks.
void lock_paths(LocalRepository& repository, ObjectFetcher& fetcher,
                const std::vector<std::string>& paths, const LockOptions& options);

// Releases the locks on `patterns`, which are paths or globs, and returns their paths. Throws
// conflict, and unlocks nothing, if one is someone else's or its file has an unsubmitted edit,
// unless the call is forced. Throws not_found, after unlocking the others, if one was not locked.
std::vector<std::string> unlock_paths(LocalRepository& repository, ObjectFetcher& fetcher,
                                      const std::vector<std::string>& patterns,
                                      const LockOptions& options);
// Releases the caller's locks in every scope, and returns their paths. Throws conflict for an
// unsubmitted edit, as unlock_paths() does.
std::vector<std::string> unlock_all_paths(LocalRepository& repository, ObjectFetcher& fetcher,
                                          const LockOptions& options);

}  // namespace weir::client
