// A branch in memory, after the submits that a BatchBuilder has put on it so far.

#pragma once

#include "git/object_overlay.h"
#include "server/checks/push_context.h"
#include "server/checks/version_comparison.h"
#include "server/repository/repository.h"

namespace weir::server {

// For one thread. The references must outlive it.
struct BatchBranch {
  // The commits that `included` reaches and `excluded` do not. All must be stored.
  CommitIds list_commits(const git::ObjectId& included, const CommitIds& excluded) const;
  CommitIds list_parents(const git::ObjectId& commit) const;

  Repository& repository;
  const Snapshot& snapshot;
  const std::string name;
  const StoredHistory stored{snapshot.objects, repository.get_history()};
  git::ObjectOverlay objects{stored};  // With the replayed trees and commits.
  git::ObjectId tip;                   // Zero if the branch does not exist.
  git::ObjectId stored_tip;            // The last value of `tip` that is not a replayed commit.
  absl::flat_hash_map<git::ObjectId, git::ObjectId> landed_ids;  // By submitted id, of this batch.
};

}  // namespace weir::server
