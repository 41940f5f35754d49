#pragma once

#include "client/workspace/checkout/plan.h"
#include "client/workspace/workspace.h"

namespace weir::client {

// Fetches the blobs that `changes` write and the workspace lacks, and returns their number.
// `options` are those of the plan, and `old_cone` is what is checked out now.
// Throws expired or not_found, naming the paths, if the cluster cannot supply some.
uint64_t fetch_checkout_blobs(Workspace& workspace, std::span<const FileChange> changes,
                              const PlanOptions& options, const git::SparseProfile& old_cone);

// Throws the error for `missing`, unless it is empty. `paths[i]` is where `blobs[i]` is needed.
void throw_if_paths_missing(std::span<const MissingObject> missing,
                            std::span<const WantedBlob> blobs,
                            std::span<const std::string_view> paths);

}  // namespace weir::client
