#pragma once

#include "client/fetch/object_fetcher.h"

namespace weir::client {

struct SubmitOptions {
  std::optional<std::string> branch;  // Unset for the upstream of the current branch.
  bool unlocks_edited_files = false;
  // Also lands commits of another protected branch, and commits that the branch has dropped.
  bool reapplies_commits = false;
  bool skips_hook = false;
  bool shows_progress = false;
};

struct SubmitSummary {
  std::string branch;  // The full name.
  git::ObjectId submitted_id;
  git::ObjectId landed_id;
  bool is_workspace_at_result = true;
  uint64_t pushed_object_count = 0;
  RemoteStatistics statistics;  // Of the push.
};

// Lands the commits of HEAD that the branch lacks, then moves the workspace to the result. Throws
// conflict, with nothing changed, if the server refuses them. If only the move fails it warns, and
// a second call completes it.
SubmitSummary submit(LocalRepository& repository, ObjectFetcher& fetcher,
                     const SubmitOptions& options);

}  // namespace weir::client
