// The commits that exist only in this workspace, and so may be rewritten.

#pragma once

#include <absl/functional/function_ref.h>

#include "client/fetch/object_fetcher.h"
#include "git/tree_edit.h"

namespace weir::client {

struct UnsubmittedCommits {
  git::ObjectId base;              // The parent of the first commit, or the tip if there is none.
  std::vector<git::ObjectId> ids;  // Oldest first. Each has one parent.
};

// Follows the parents of `tip` until a commit that `upstream` reaches, that came from the remote or
// was pushed to it, or that is a merge or a root.
UnsubmittedCommits list_unsubmitted_commits(LocalRepository& repository, const git::ObjectId& tip,
                                            const git::ObjectId& upstream);

// The same for HEAD and the last fetched value of its upstream. There are none without an upstream.
// Throws invalid_input on an unborn branch.
UnsubmittedCommits list_unsubmitted_commits(LocalRepository& repository);

// Returns the version in `commits.base` of each file that one of `commits` changes.
git::TreeEdits list_base_versions(LocalRepository& repository, ObjectFetcher& fetcher,
                                  const UnsubmittedCommits& commits);

// Returns the new tree of a commit, given its own tree and its parent's, and the new parent's.
using TreeRewriter = absl::FunctionRef<git::ObjectId(const git::ObjectId& old_parent_tree,
                                                     const git::ObjectId& old_tree,
                                                     const git::ObjectId& new_parent_tree)>;

// Copies the commits `ids` onto `new_base` in `objects`, and returns the new tip. It omits a commit
// whose changes have all vanished. Throws conflict for a signed commit that would change.
git::ObjectId rewrite_commits(git::ObjectOverlay& objects, std::span<const git::ObjectId> ids,
                              const git::ObjectId& new_base, TreeRewriter rewrite_tree);

// Stores the new objects of `objects` as local work.
void store_local_objects(LocalRepository& repository, const git::ObjectOverlay& objects);

// Moves the current branch, or a detached HEAD, from `head` to `commit`. The index and the files
// stay. Throws conflict if it is no longer at `head`.
void reset_head(const LocalRepository& repository, const Head& head, const git::ObjectId& commit,
                std::string_view reflog_message);

}  // namespace weir::client
