#pragma once

#include "client/transport/remote.h"
#include "client/workspace/history/unsubmitted_commits.h"
#include "git/object_id.h"

namespace weir::client {

// Returns the commit that stands for `submitted_id` on the server's `branch`, a full ref name. That
// is `submitted_id` itself if it has kept its id, or was never submitted.
git::ObjectId query_landed_id(Remote& remote, const std::string& branch,
                              const git::ObjectId& submitted_id);

// A killed submit, or one by stock Git, leaves the originals of the commits that the server has
// replayed on `branch`. This makes the last of those the base.
void exclude_landed_commits(Remote& remote, const std::string& branch, UnsubmittedCommits& commits);

}  // namespace weir::client
