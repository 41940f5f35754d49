// Finds the user's data among the paths that a checkout would change. It changes no file.

#pragma once

#include "client/workspace/checkout/checkout_context.h"
#include "client/workspace/checkout/file_change.h"

namespace weir::client {

// Sets the disk state of each of the sorted `changes`, and returns the paths whose content would be
// lost. Ignored files are protected like other untracked files.
std::vector<Conflict> inspect_working_tree(const CheckoutContext& context,
                                           std::span<FileChange> changes);

// For an inspected change of an undo. Whether its foreign file has a size that an interrupted write
// leaves, while the blob that was being written is unavailable for a comparison.
bool is_possible_partial_write(const WorkingDirectory& tree, const FileChange& change);

}  // namespace weir::client
