#pragma once

#include "platform/file.h"

namespace weir::client {

// Answers version 2 of Git's fsmonitor hook for the mount at `work_tree`. The parent process is
// Git. Returns nullopt if Git has to look at every file, as in a linked worktree.
std::optional<Bytes> list_changed_paths(const Path& work_tree, std::string_view token);

}  // namespace weir::client
