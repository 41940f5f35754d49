// Whether a path names a file in the way that a push would, so that a lock on it protects the file.

#pragma once

#include "server/checks/file_edits.h"

namespace weir::server {

inline constexpr size_t kMaxLockPathBytes = 4096;

// Throws invalid_input if one of `paths` is malformed, is a directory of `tree`, or is another
// spelling of a name in it. `tree` may be zero. A name that `tree` lacks is also compared with
// `other_trees`.
void check_lock_paths(const git::ObjectSource& objects, const git::ObjectId& tree,
                      std::span<const git::ObjectId> other_trees, const PathSet& paths);

}  // namespace weir::server
