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

#include <set>

#include "server/checks/edit_branch_recorder.h"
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
  void check_scope(const std::string& scope, const UpdateList& updates, bool are_branches);

  // These return the refusal, or an empty string.
  std::string check_commit(const git::ObjectId& commit, bool is_on_branch);
  std::string check_branch_change(const BranchChange& change) const;

  // The paths of `branch` that `change` may not leave at a version other than the latest.
  PathSet list_discarded_paths(const BranchChange& change, const EditBranch& branch) const;

  const PushContext& context_;
  const VersionComparison comparison_;
  LockedPaths locks_{context_};
  BranchChangeReader changes_{context_, comparison_, locks_};
  EditBranchRecorder recorder_{context_, comparison_, locks_};
  std::set<std::string> scopes_;
  std::set<uint64_t> edited_own_lock_ids_;
};

}  // namespace weir::server
