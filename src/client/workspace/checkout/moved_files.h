// Finds delta bases for the files that a checkout moves (journal/moved-files.md).

#pragma once

#include "client/fetch/blob_fetch.h"
#include "client/workspace/checkout/file_change.h"

namespace weir::client {

// `request.blobs` is parallel to `absent`, which points into `changes`. Gives each blob at a new
// path the stored blob of a removed file as its base: the one with the same path but for the
// extension, or else the one with the same name and the longest common end of path. Sets
// `request.has_many_moves`.
void assign_move_bases(const ObjectStore& store, std::span<const FileChange> changes,
                       std::span<FileChange* const> absent, BlobRequest& request);

}  // namespace weir::client
