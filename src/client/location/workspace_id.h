// Identifies a workspace, real or virtual, by the inode number and birth time of its Git directory.
// A rename keeps both. A copy, and another workspace at the same path, have others.

#pragma once

#include <absl/functional/function_ref.h>

#include "platform/file.h"

namespace weir::client {

// Returns "" if the canonical `work_tree` is not the root of a workspace.
std::string read_workspace_id(const Path& work_tree);

// The id of the workspace whose Git directory is `path`, or "" if that is absent.
std::string read_file_id(const Path& path);

// Returns the path of the workspace `id` if it is mounted or dead. It sends no request to any
// mount.
std::optional<Path> find_mounted_workspace(const std::string& id, const Path& last_path);

// Also looks at `last_path`. An empty `id`, as release 0.2.0 sends and records, stands for any
// workspace there.
std::optional<Path> find_workspace(const std::string& id, const Path& last_path);

// Returns the directory nearest to the canonical `start` that satisfies `is_match`, among a bounded
// number on its file system. It enters no working tree that does not contain `start`.
std::optional<Path> find_nearby_directory(const Path& start,
                                          absl::FunctionRef<bool(const Path&)> is_match);

// Returns the major and minor device number of `path`, or of its nearest ancestor that exists.
std::optional<uint64_t> read_nearest_device(const Path& path);

// Repeats find_nearby_directory() from the roots of a bounded number of local file systems, other
// than that of `excluded_path`, which may be absent.
std::optional<Path> find_directory_on_other_file_systems(
    const Path& excluded_path, absl::FunctionRef<bool(const Path&)> is_match);

// Also searches a bounded number of directories of that file system, nearest to `last_path` first.
std::optional<Path> search_for_workspace(const std::string& id, const Path& last_path);

}  // namespace weir::client
