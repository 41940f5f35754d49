// The step of a sync that moves HEAD and the files. sync.h has the whole sequence.

#pragma once

#include "client/fetch/object_fetcher.h"
#include "client/workspace/working_tree.h"

namespace weir::client {

struct SyncOptions {
  // A branch is checked out and fast-forwarded; any other revision detaches HEAD. Unset stands for
  // the current branch.
  std::optional<std::string> revision;
  std::optional<Selection> selection;  // Unset keeps the current one.
  bool fetches_refs = true;            // False uses the refs as they were last fetched.
  // Ends at the remote's value of the revision, and discards the local work that is in the way.
  bool is_forced = false;
  bool drops_removed_commits = false;  // As in BranchAdvance.
  CleanMode clean_mode = CleanMode::none;
  FlushMode flush_mode = FlushMode::wait;
};

struct SyncResult : CheckoutResult {
  // False if the revision names a branch or a tag, and HEAD is not at the remote's value of it.
  bool matches_remote = true;
};

// Fetches the refs that `options.revision` may name, and no others, then checks it out.
// Throws conflict if the branch cannot be advanced. The caller holds the WorkspaceLock.
SyncResult sync_checkout(LocalRepository& repository, ObjectFetcher& fetcher,
                         const SyncOptions& options);

}  // namespace weir::client
