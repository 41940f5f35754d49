// What an update of a branch does to locked paths, in the terms of the rules in lock_check.h.

#pragma once

#include "server/checks/locked_paths.h"
#include "server/checks/new_commits.h"

namespace weir::server {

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

// For one push and one thread. It reads in the current scope of `locks`.
class BranchChangeReader {
 public:
  // The arguments must outlive it.
  BranchChangeReader(const PushContext& context, const VersionComparison& comparison,
                     LockedPaths& locks)
      : context_(context), comparison_(comparison), locks_(locks) {}

  BranchChange read_branch_change(const CheckedUpdate& checked, NewCommits& new_commits);
  // BranchChange::tracked_paths of a restoration from `old_tip`, which must be stored.
  PathSet list_tracked_paths(const CheckedUpdate& checked, const git::ObjectId& old_tip,
                             const PathSet& changed_paths);

 private:
  void compare_with_trunk(BranchChange& change, bool is_creation);

  const PushContext& context_;
  const VersionComparison& comparison_;
  LockedPaths& locks_;
};

// The old value of `update`, or that before a retained deletion.
git::ObjectId find_last_value(const PushContext& context, const replication::RefUpdate& update);

CommitIds concatenate(CommitIds commits, const CommitIds& other_commits);

}  // namespace weir::server
