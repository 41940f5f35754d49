#pragma once

#include <map>
#include <set>

#include "client/fetch/object_fetcher.h"

namespace weir::client {

// The branches of the server in which a committed edit may have landed as a copy, as after a
// replay. An empty name is the default branch.
struct EditDestinations {
  std::string server_branch;
  // The paths with a lock outside the scope of `server_branch`, by the branch of that lock's scope.
  // For a local branch with that upstream, it replaces `server_branch`.
  std::map<std::string, std::set<std::string>> paths_by_other_scope;
  // The paths with a lock outside the default scope. For those, the default branch does not replace
  // a `server_branch` that was never pushed.
  std::set<std::string> scoped_paths;
};

// The fetched value of `server_branch`. An empty name is the default branch.
std::optional<git::ObjectId> resolve_server_branch(const LocalRepository& repository,
                                                   const std::string& server_branch);

// Adds to `locations` those of `paths` that have an edit which the remote lacks, each with
// "uncommitted" or the local ref that holds the edit: a branch, a detached HEAD, ORIG_HEAD of a
// rebase or one of list_stash_commits(). A committed edit does not count if its destination has the
// same version. After an exception, `locations` keeps the uncommitted edits found until then. It
// takes no WorkspaceLock, so the files of an incomplete checkout may count as edits.
void add_unsubmitted_edits(LocalRepository& repository, ObjectFetcher& fetcher,
                           const std::set<std::string>& paths, const EditDestinations& destinations,
                           std::map<std::string, std::string>& locations);

}  // namespace weir::client
