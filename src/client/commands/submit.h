#pragma once

#include "client/fetch/object_fetcher.h"

namespace weir::client {

struct SubmitOptions {
  std::optional<std::string> branch;  // Unset for the upstream of the current branch.
  bool unlocks_edited_files = false;
  std::vector<std::string> unlocked_paths;  // Released whether the commits edit them or not.
  // Also lands commits of another protected branch, and commits that the branch has dropped.
  bool reapplies_commits = false;
  bool skips_hook = false;
  bool shows_progress = false;
};

struct SubmitSummary {
  std::string branch;  // The full name.
  git::ObjectId submitted_id;
  git::ObjectId landed_id;
  // False if the branch was known to have every commit. True for the repetition of a killed submit.
  bool has_new_commits = true;
  bool is_workspace_at_result = true;
  uint64_t pushed_object_count = 0;
  RemoteStatistics statistics;  // Of the push.
};

// Lands the commits of HEAD that the branch lacks, then moves the workspace to the result. Throws
// conflict, with nothing changed, if the server refuses them. If only the move fails it warns, and
// a second call completes it. Throws conflict too if there is no new commit, but an uncommitted
// edit.
SubmitSummary submit(LocalRepository& repository, ObjectFetcher& fetcher,
                     const SubmitOptions& options);

// The three steps of submit().

// Returns the full name of the server's branch. Throws unless `head` can be submitted.
std::string choose_submit_branch(const LocalRepository& repository, const Head& head,
                                 const std::optional<std::string>& name);
// Changes nothing in the workspace but the record of its locks. After a conflict nothing has
// landed.
SubmitSummary land_commit(LocalRepository& repository, ObjectFetcher& fetcher,
                          const std::string& branch, const git::ObjectId& commit,
                          const SubmitOptions& options);
// Moves the workspace from `head`, which was submitted, to the landed commit.
void finish_submit(LocalRepository& repository, ObjectFetcher& fetcher, const Head& head,
                   SubmitSummary& summary);

}  // namespace weir::client
