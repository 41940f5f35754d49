// Decides where an unforced sync moves a local branch.

#pragma once

#include "client/commands/fetch.h"

namespace weir::client {

struct BranchAdvance {
  std::string branch;                      // The full name of the local branch.
  std::optional<std::string> remote_name;  // Of its upstream. Unset if that is on another remote.
  git::ObjectId local;
  git::ObjectId upstream;
  const FetchResult* fetched = nullptr;  // Set if `upstream` has just been fetched.
  // Leaves out the commits that a force-push has removed from the upstream.
  bool drops_removed_commits = false;
};

// Returns the upstream's value if the branch can be fast-forwarded, its own if it is only ahead,
// and otherwise a stored copy of its unsubmitted commits on top of the upstream. It moves no ref.
// Throws conflict if both sides change one file, if the branch has commits that were removed from
// the upstream, or if it has a merge, a signed commit or a pushed commit that would be copied.
git::ObjectId advance_branch(LocalRepository& repository, ObjectFetcher& fetcher,
                             const BranchAdvance& advance);

}  // namespace weir::client
