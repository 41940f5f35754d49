// The edit branches (model/locks.h) whose records a merge into their scope's branch has ended. They
// are kept for as long as that ref change, so that an update which undoes the merge can record them
// again.

#pragma once

#include "replication/model/commit_push.pb.h"
#include "replication/model/repositories.h"

namespace weir::replication {

inline constexpr FormatLevel kMergedBranchListFormatLevel = 5;

bool has_merged_branches(const State& state, RepositoryId repository_id);
// Oldest first. The cost follows the number of retained merges in the repository.
std::vector<proto::MergedBranch> list_merged_branches(const State& state,
                                                      RepositoryId repository_id,
                                                      std::string_view scope);

// For commands. `change_id` is the change of the scope's branch.
void add_merged_branch(State& state, RepositoryId repository_id, uint64_t change_id,
                       const proto::MergedBranch& branch);

// For commands: erases the records whose ref changes have expired.
void erase_expired_merged_branches(State& state, RepositoryId repository_id);

}  // namespace weir::replication
