// Derives the changes that a push makes to the records of edit branches (edit_branches.h).

#pragma once

#include "server/checks/branch_change.h"

namespace weir::server {

// For one push and one thread. It records in the current scope of `locks`.
class EditBranchRecorder {
 public:
  // The arguments must outlive it.
  EditBranchRecorder(const PushContext& context, const VersionComparison& comparison,
                     const LockedPaths& locks)
      : context_(context), comparison_(comparison), locks_(locks) {}

  // Records the branch of the accepted `change` for the files that its author has locked.
  void record_locked_edits(const BranchChange& change);
  // If `checked` updates the trunk: ends the edit branches that it includes, of the files that it
  // changes. They would otherwise count again after a revert, or if their names are used again.
  void record_merged_edits(CheckedUpdate& checked);
  // If `checked` takes commits from the trunk: records the edit branches whose merge that undoes.
  void record_unmerged_edits(CheckedUpdate& checked);
  // Ends the records of deleted edit branches whose names `updates` give to other work.
  void record_reused_names(const UpdateList& updates);

  void add_to_command(replication::CommitPush& command) const;

 private:
  // The paths for which `branch` stays an edit branch when their owner pushes `change`: its version
  // is unmerged, and no independent edit supersedes it.
  PathSet list_kept_paths(const BranchChange& change, const EditBranch& branch) const;
  // The new value of a branch.
  MergeSide read_result(CheckedUpdate& checked) const;

  const PushContext& context_;
  const VersionComparison& comparison_;
  const LockedPaths& locks_;
  std::vector<proto::LockedEdit> locked_edits_;
  std::vector<proto::LockedEdit> merged_edits_;
};

}  // namespace weir::server
