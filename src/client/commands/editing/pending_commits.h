// The commits of a submit that was killed or got no answer. They may have landed. The caller holds
// the WorkspaceLock.

#pragma once

#include "client/workspace/history/unsubmitted_commits.h"

namespace weir::client {

// As list_unsubmitted_commits() for HEAD, but it asks the server, and leaves out those that have
// landed. If the server does not answer within a few seconds, it warns and leaves out none.
UnsubmittedCommits query_unsubmitted_commits(LocalRepository& repository, Progress& progress);

// Notes in the file weir-submit that `weir submit -m` has made the commit `id`.
void record_pending_commit(const GitDirectory& directory, const git::ObjectId& id);
void forget_pending_commits(const GitDirectory& directory);

// Returns `tip`, an ancestor of HEAD or HEAD itself, without the recorded commits at its end that
// have not landed.
git::ObjectId skip_pending_commits(LocalRepository& repository, const git::ObjectId& tip,
                                   Progress& progress);

}  // namespace weir::client
