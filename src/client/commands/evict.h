#pragma once

#include "client/fetch/object_fetcher.h"

namespace weir::client {

struct EvictOptions {
  // Also evicts the stored copies of the files that are checked out. Git then fetches them again
  // for a diff, and the next sync gets whole files instead of deltas.
  bool includes_checked_out = false;
  uint64_t min_blob_bytes = 0;
  std::vector<git::ObjectId> kept_commits;  // Their files stay.
  bool is_dry_run = false;
  // Only the packs of large blobs are looked at, so no pack is rewritten.
  bool is_only_large_blobs = false;
  // Only the packs in which no object stays are removed, which needs no free disk space.
  bool is_only_whole_packs = false;
  // Nobody has asked for it: hydrated blobs stay, and the host store keeps large blobs' chunks.
  bool is_automatic = false;
  // Also evicts what find_unused_trees() returns. The result does not count those.
  bool includes_trees = false;
  // If not, the WorkspaceLock is taken twice: to list the packs, and to remove them.
  bool holds_workspace_lock = true;
};

struct EvictResult {
  uint64_t blob_count = 0;
  uint64_t content_bytes = 0;
  uint64_t freed_bytes = 0;  // On disk. Zero in a dry run.
};

// Removes blobs from the workspace's own promisor packs. It first fetches, and removes only blobs
// that the server then confirms to be reachable from its refs. It keeps the blobs that local
// commits and staged changes introduce, those of interrupted checkouts and of bases whose promise
// can expire, and the packs that a running Git uses. Throws conflict unless the remote is a
// promisor, and if find_borrower() finds a repository. The caller holds the WorkspaceLock.
EvictResult evict(LocalRepository& repository, ObjectFetcher& fetcher, const EvictOptions& options);

// The part of evict() after the fetch. `pushed_tips` are commits that the server has.
EvictResult evict_blobs(LocalRepository& repository, ObjectFetcher& fetcher,
                        const std::vector<git::ObjectId>& pushed_tips, const EvictOptions& options);

}  // namespace weir::client
