#pragma once

#include <map>
#include <set>

#include "client/fetch/object_fetcher.h"

namespace weir::client {

// Returns those of `paths` that have an edit which the remote lacks, each with "uncommitted" or the
// local ref that holds the edit: a branch, a detached HEAD, ORIG_HEAD of a rebase or one of
// list_stash_commits(). A committed edit does not count if the fetched value of `server_branch` has
// the same version, as after a replay. An empty `server_branch` is the default branch. It takes no
// WorkspaceLock, so the files of an incomplete checkout may count as edits.
std::map<std::string, std::string> find_unsubmitted_edits(LocalRepository& repository,
                                                          ObjectFetcher& fetcher,
                                                          const std::set<std::string>& paths,
                                                          const std::string& server_branch);

}  // namespace weir::client
