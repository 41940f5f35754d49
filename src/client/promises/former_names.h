// Finds the names that files had before a rename, so that `git blame` needs no fetch.
//
// Where a commit adds a file, Git compares it with each file that the commit deletes, and goes on
// with the most similar one if they share half of their content. This search follows each deleted
// file that shares a third, which includes Git's choice.

#pragma once

#include <absl/functional/function_ref.h>

#include "client/promises/absent_blobs.h"

namespace weir::client {

struct CommitTrees {
  git::ObjectId tree;
  std::vector<git::ObjectId> parent_trees;
};

// Is called with blobs that a comparison needs. One that it leaves absent matches nothing.
using BlobLoader = absl::FunctionRef<void(AbsentBlobs blobs)>;

// Returns the sorted paths outside `scope` that one of `commits` may have renamed into it. The
// trees must be present.
std::vector<std::string> find_former_names(const ObjectStore& objects,
                                           std::span<const CommitTrees> commits,
                                           const PathScope& scope, BlobLoader load_blobs);

}  // namespace weir::client
