#pragma once

#include <absl/container/flat_hash_set.h>

#include "git/object_overlay.h"
#include "replication/model/submits.h"
#include "server/checks/push_context.h"
#include "server/repository/branch_index.h"
#include "server/repository/repository.h"
#include "server/submit/commit_copies.h"
#include "wire/submit.pb.h"

namespace weir::server {

// Puts submits on a branch one after another, in memory, and builds the command that lands them. It
// does no I/O but reading objects. For one thread.
class BatchBuilder {
 public:
  // `snapshot` has the objects of every submit. The references must outlive the builder.
  BatchBuilder(Repository& repository, const Snapshot& snapshot, const std::string& branch,
               bool needs_exact_lock_fence);

  // The result holds once get_command() has taken effect, or if that has no steps. After an
  // exception, the command is as it was.
  proto::SubmitResult add_submit(const proto::SubmitRequest& request);

  // False after the replay of a merge. `stored_tip_` does not reach the merged commits, so a later
  // submit would take them for new.
  bool can_add_submit() const { return !has_replayed_merge_; }

  // It lacks the segments of get_objects().
  replication::CommitSubmits& get_command() { return command_; }
  const git::ObjectOverlay& get_objects() const { return objects_; }

 private:
  using IdList = std::vector<git::ObjectId>;

  // These throw invalid_input or limit_exceeded with the reason for a refusal.
  proto::SubmitResult land_submit(const proto::SubmitRequest& request);
  // `tip` and its first parents among `new_commits`, down to one that has landed. Newest first.
  IdList list_unlanded_commits(const git::ObjectId& tip, const IdList& new_commits,
                               uint64_t nonce) const;
  // These take the result of list_unlanded_commits().
  IdList list_merged_commits(const IdList& commits) const;  // Those that the branch lacks.
  void check_origins(const IdList& commits, const proto::SubmitRequest& request) const;
  void check_merged_commits(const IdList& commits, IdList merged) const;
  std::string describe_remedy(const IdList& commits, const git::ObjectId& refused) const;
  void check_replayable(const IdList& commits) const;
  void check_merge(const git::ObjectId& merge, const git::ObjectId& base,
                   const IdList& replayed_commits) const;
  // Takes commits that would land under their own ids.
  void check_not_landed(const IdList& commits, uint64_t nonce) const;
  // The ids in the values of `siblings_` that `stored_tip_` reaches.
  absl::flat_hash_set<git::ObjectId> list_reached_siblings() const;
  // The paths that the replayed commit `id` edits, and that `tip_` has as in the parent of `id`.
  PathSet list_reverted_paths(const git::ObjectId& id) const;
  // Refuses a commit whose sibling the branch has, if the change from `base` to `tip` would undo a
  // revert of that sibling.
  void check_siblings(const IdList& commits, const git::ObjectId& base,
                      const git::ObjectId& tip) const;
  // The first of `commits` that the branch has dropped, under its own id or a replayed one.
  std::optional<git::ObjectId> find_removed_commit(const IdList& commits) const;
  // Returns the new id of each of `commits`.
  IdList replay_commits(const IdList& commits, git::ObjectOverlay& objects) const;
  // The rule portable-paths, for the commit `landed_tip` in `objects`.
  void check_landed_paths(const git::ObjectOverlay& objects, const git::ObjectId& landed_tip,
                          const IdList& new_commits) const;
  // Checks the change from `base` to the request's tip against the rules and the locks.
  replication::CommitPush make_step(const proto::SubmitRequest& request,
                                    const git::ObjectId& base) const;

  // The commit that stands for `id` on the branch, or that a copy of the submit `nonce` has landed.
  std::optional<git::ObjectId> find_landed_id(const git::ObjectId& id, uint64_t nonce) const;
  void record_landing(const git::ObjectId& submitted_id, const git::ObjectId& landed_id,
                      uint64_t nonce);
  IdList list_commits(const git::ObjectId& included, const IdList& excluded) const;
  IdList list_parents(const git::ObjectId& commit) const;

  Repository& repository_;
  const Snapshot& snapshot_;
  const StoredHistory stored_;
  const std::string branch_;
  const bool needs_exact_lock_fence_;
  const proto::RuleSet rules_;
  git::ObjectOverlay objects_;
  replication::CommitSubmits command_;
  git::ObjectId tip_;         // After the submits so far. Zero if the branch does not exist.
  git::ObjectId stored_tip_;  // The last value of `tip_` that is not a replayed commit.
  absl::flat_hash_map<git::ObjectId, git::ObjectId> landed_ids_;  // Of this batch.
  // Of the new commits of the current submit.
  CommitCopies copies_;
  CommitCopies siblings_;
  bool has_replayed_merge_ = false;
};

}  // namespace weir::server
