// The blobs that an eviction (evict.h) must keep, in all worktrees of a repository.

#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/fetch/object_fetcher.h"
#include "client/promises/local_work.h"

namespace weir::client {

using ObjectIdSet = absl::flat_hash_set<git::ObjectId>;

std::vector<GitDirectory> list_worktrees(const GitDirectory& directory);

// An interrupted checkout is completed or undone offline, so it needs the files of both commits.
ObjectIdSet list_blobs_of_interrupted_checkouts(LocalRepository& repository);

// Those, and the checked-out blobs unless `includes_checked_out` makes them evictable. Attribute
// files always stay, because they decide whether a file counts as edited.
ObjectIdSet list_blobs_in_use(LocalRepository& repository, bool includes_checked_out);

void add_blobs_of_commits(LocalRepository& repository, ObjectFetcher& fetcher,
                          std::span<const git::ObjectId> commits, ObjectIdSet& ids);

// Adds what only this repository or an expiring promise may hold when it is needed next.
void add_blobs_of_local_work(LocalRepository& repository, ObjectFetcher& fetcher,
                             const LocalWork& work, ObjectIdSet& ids);

}  // namespace weir::client
