// `weir lock`, `weir unlock` and `weir locks`. Paths are relative to the workspace's root.

#pragma once

#include "client/fetch/object_fetcher.h"

namespace weir::client {

struct HeldLock {
  std::string path;
  std::string owner;
  bool is_own = false;
  int64_t unix_time = 0;
  std::string scope;  // Empty, or the full name of a branch that has locks of its own.
  uint64_t id = 0;
  uint64_t workspace_id = 0;  // 0 if it is unknown.
};

struct LockOptions {
  // The server's branch whose scope the locks belong to. Unset for that of the current branch.
  std::optional<std::string> branch;
  // Locks without the latest edits. Releases either the locks of others, or own locks on files with
  // unsubmitted edits, but never both in one call.
  bool is_forced = false;
};

// Replaces each of `patterns` that is no file's name by the files of HEAD or the index that it
// matches as a glob. Throws not_found if there is none, unless `allows_new_files`.
std::vector<std::string> expand_lock_patterns(LocalRepository& repository, ObjectFetcher& fetcher,
                                              const std::vector<std::string>& patterns,
                                              bool allows_new_files);

// Locks all of `paths` or none, in one request. Throws conflict, naming the owners or the edits
// that HEAD lacks.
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

// The locks of every scope at or below `path`, or else those that it matches as a glob, in path
// order.
std::vector<HeldLock> list_locks(ObjectFetcher& fetcher, const std::string& path, bool is_own_only);
// The locks on `paths` in the scope of `branch`, which is as in LockOptions.
std::vector<HeldLock> find_locks(LocalRepository& repository, ObjectFetcher& fetcher,
                                 const std::vector<std::string>& paths,
                                 const std::optional<std::string>& branch = {},
                                 Deadline deadline = Deadline::max());

}  // namespace weir::client
