// Refuses a submit that would land a commit a second time, one that was removed from the branch, or
// one of a protected branch. The checks throw invalid_input with the reason and the remedy.

#pragma once

#include <absl/container/flat_hash_set.h>

#include "server/submit/batch_branch.h"
#include "server/submit/commit_copies.h"
#include "wire/submit.pb.h"

namespace weir::server {

// For one submit and one thread.
class OriginCheck {
 public:
  // `branch` must outlive it.
  explicit OriginCheck(const BatchBranch& branch) : branch_(branch) {}

  // These read the relatives of the submit's `new_commits`. Until then, commits count as having
  // none.
  void read_copies(const CommitIds& new_commits);
  void read_siblings(const CommitIds& new_commits);

  // The commit that stands for `id` on the branch, or that a copy of the submit `nonce` has landed.
  std::optional<git::ObjectId> find_landed_id(const git::ObjectId& id, uint64_t nonce) const;
  // `tip` and its first parents among `new_commits`, down to one that has landed. Newest first.
  CommitIds list_unlanded_commits(const git::ObjectId& tip, const CommitIds& new_commits,
                                  uint64_t nonce) const;

  // These take the result of list_unlanded_commits().
  void check_origins(const CommitIds& commits, const proto::SubmitRequest& request) const;
  void check_merged_commits(const CommitIds& commits, CommitIds merged) const;
  // Takes commits that would land under their own ids.
  void check_not_landed(const CommitIds& commits, uint64_t nonce) const;
  // Refuses a commit whose sibling the branch has, if the change from `base` to `tip` would undo a
  // revert of that sibling.
  void check_siblings(const CommitIds& commits, const git::ObjectId& base,
                      const git::ObjectId& tip) const;

 private:
  std::string describe_remedy(const CommitIds& commits, const git::ObjectId& refused) const;
  // The ids in the values of `siblings_` that `BatchBranch::stored_tip` reaches.
  absl::flat_hash_set<git::ObjectId> list_reached_siblings() const;
  // The paths that the replayed commit `id` edits, and that `BatchBranch::tip` has as in the parent
  // of `id`.
  PathSet list_reverted_paths(const git::ObjectId& id) const;
  // The first of `commits` that the branch has dropped, under its own id or a replayed one.
  std::optional<git::ObjectId> find_removed_commit(const CommitIds& commits) const;

  const BatchBranch& branch_;
  CommitCopies copies_;
  CommitCopies siblings_;
};

}  // namespace weir::server
