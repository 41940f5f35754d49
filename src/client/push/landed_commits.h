// The local commits that a submit has landed under other ids. The reflogs keep them for months, but
// they are no longer local work. weir/landed-commits has one id a line, and its loss costs only
// disk space.

#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/fetch/object_fetcher.h"

namespace weir::client {

// Records `tip` and its local first-parent ancestors.
void record_landed_commits(LocalRepository& repository, const git::ObjectId& tip);

// Returns the recorded commits, and those of the current branch's recent values that the server
// knows to have landed, since stock Git records nothing.
absl::flat_hash_set<git::ObjectId> find_landed_commits(LocalRepository& repository,
                                                       ObjectFetcher& fetcher);

}  // namespace weir::client
