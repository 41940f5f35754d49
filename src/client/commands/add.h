#pragma once

#include <span>

#include "client/workspace/workspace.h"

namespace weir::client {

struct AddedFile {
  std::string path;
  git::ObjectId id;
  uint64_t size = 0;
};

// Stores the regular files at `paths`, which are relative to the root, and stages them as
// `git add --force` would. The index changes once, after every blob is durable.
//
// Throws invalid_input for what needs `git add`: a directory, a link, a conversion, or a path
// that replaces a directory or a file of the index. The caller holds the WorkspaceLock.
std::vector<AddedFile> add_files(Workspace& workspace, std::span<const std::string> paths);

}  // namespace weir::client
