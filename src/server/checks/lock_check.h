// Enforces locks on a push, by the rules of docs/users/locks.md. The trunk is the scope's branch.
// For a path that someone else has locked in the ref's scope:
//
//   1. No commit that the update publishes may edit the path. A commit is published on a branch if
//      no branch reaches it yet, and on any other ref if no ref does.
//   2. A branch may change only to the version that it gains from the trunk, or to the latest
//      version, if a commit that it gains made that.
//   3. A branch that merges a version from the trunk or an edit branch must end at that version or
//      the latest. One that gains any edit and does not change must have the trunk's or the latest.
//   4. A branch that has merged an edit branch's current version may change only to the latest.
//
// No branch may gain another spelling of a locked file that does not exist. While the repository
// has no default branch there is no trunk, and no branch may change the path at all.
//
// For the author's own locks it records the edit branches. tests/support/lock_model.py is the
// reference. It reads only the changed directories that have a lock below them, so its cost follows
// the size of the push and not the number of locks.

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <set>

#include "replication/model/commit_push.h"
#include "server/checks/edit_branches.h"
#include "server/checks/new_commits.h"
#include "server/checks/push_options.h"

namespace weir::server {

// For one push and one thread.
class LockCheck {
 public:
  // `context` must outlive it.
  explicit LockCheck(const PushContext& context)
      : context_(context), comparison_(context.stored, context.objects) {}

  void check_updates(std::span<CheckedUpdate> updates);

  // For an administrator's restoration of refs, which may publish any commit: refuses only an
  // update that changes, on a branch, a file that someone else has locked and that the undone
  // change, to `undone_value`, has changed. Removing another commit drops the later ones, and the
  // lock must outlast that, so that its owner can submit the edit again.
  void check_restorations(std::span<CheckedUpdate> updates, const git::ObjectId& undone_value);

  // Adds the fence of this check, and the author's edits of the files that the author has locked.
  void add_to_command(replication::CommitPush& command) const;
  // The author's locks that `options` release.
  std::vector<uint64_t> list_released_locks(const ParsedPushOptions& options) const;

 private:
  // What an update of a branch does to locked paths.
  struct BranchChange {
    std::string name;
    bool is_trunk = false;
    MergeSide trunk;
    CommitIds old_tips;  // One, or none for a new root.
    MergeSide result;
    PathSet changed_paths;  // Their versions differ between `old_tips` and `result`.
    PathSet edited_paths;   // By a commit that the branch gains and the trunk lacks.
    PathSet made_paths;     // They change to a version that such a commit made.
    PathSet trunk_paths;    // It has the version that it gains from the trunk.
    PathSet tracked_paths;  // Those of them whose old version was from the trunk too.
    PathSet dropped_paths;  // It has another version than the one that it gains from the trunk.
    PathSet copied_paths;   // A new branch has a version that the trunk does not include.
  };

  void check_scope(const std::string& scope, const UpdateList& updates, bool are_branches);
  // The versions of locked paths that `commit` makes. Valid until the next call.
  const VersionMap& read_edits(const git::ObjectId& commit);
  BranchChange read_branch_change(const CheckedUpdate& checked, NewCommits& new_commits);
  void compare_with_trunk(BranchChange& change, bool is_creation);
  // BranchChange::tracked_paths of a restoration from `old_tip`, which must be stored.
  PathSet list_tracked_paths(const CheckedUpdate& checked, const git::ObjectId& old_tip,
                             const PathSet& changed_paths);
  // The locked paths that differ between one of `commits` and one of `bases`, or the empty tree.
  PathSet list_changed_paths(const CommitIds& commits, const CommitIds& bases);

  // These return the refusal, or an empty string.
  std::string check_commit(const git::ObjectId& commit, bool is_on_branch);
  std::string check_branch_change(const BranchChange& change) const;

  std::string check_added_spellings(const BranchChange& change);
  // Whether an edit branch of `lock`, last updated by its owner, has `version` at `path` and lacks
  // the locked path.
  bool is_renamed_by_owner(const replication::LockRecord& lock, std::string_view path,
                           const FileVersion& version) const;

  // Whether the current scope is the default one, and any branch may be its trunk.
  bool lacks_trunk() const;

  // The paths of `branch` that `change` may not leave at a version other than the latest.
  PathSet list_discarded_paths(const BranchChange& change, const EditBranch& branch) const;

  // The paths for which `branch` stays an edit branch when their owner pushes `change`: its version
  // is unmerged, and no independent edit supersedes it.
  PathSet list_kept_paths(const BranchChange& change, const EditBranch& branch) const;
  void record_locked_edits(const BranchChange& change);
  // If `checked` updates the trunk: ends the edit branches that it includes, of the files that it
  // changes. They would otherwise count again after a revert, or if their names are used again.
  void record_merged_edits(CheckedUpdate& checked);
  // If `checked` takes commits from the trunk: records the edit branches whose merge that undoes.
  void record_unmerged_edits(CheckedUpdate& checked);
  // Ends the records of deleted edit branches whose names `updates` give to other work.
  void record_reused_names(const UpdateList& updates);

  // The new value of a branch.
  MergeSide read_result(CheckedUpdate& checked) const;

  // A PathSelector that also records `path` for the fence.
  bool select_path(std::string_view path, bool is_directory);
  // `path` must be locked.
  replication::LockRecord get_lock(std::string_view path) const;
  PathSet list_own_paths(PathSet paths) const;
  std::string describe_violation(std::string_view path) const;

  const PushContext& context_;
  const VersionComparison comparison_;

  // Of the current call of check_scope().
  std::string scope_;
  absl::flat_hash_map<git::ObjectId, VersionMap> edits_by_commit_;

  std::set<std::string> scopes_;
  // select_path() has skipped another spelling of a locked file, or of a directory above one.
  bool has_other_spelling_ = false;
  absl::flat_hash_set<uint64_t> path_hashes_;
  std::set<uint64_t> edited_own_lock_ids_;
  std::vector<proto::LockedEdit> locked_edits_;
  std::vector<proto::LockedEdit> merged_edits_;
};

}  // namespace weir::server
