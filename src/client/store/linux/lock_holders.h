// Ends the Git processes that hold the lock of an index.
//
// Such a lock cannot just be removed. `git commit -a` keeps its index in the lock file while a hook
// runs, reads an absent one as empty, and commits the deletion of every file. A `git checkout` goes
// on writing files without its lock.

#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "platform/file.h"

namespace weir::client {

// The Git processes that have one of `lock_paths` open, or that have given it to a running hook or
// editor as GIT_INDEX_FILE. It misses those of other users and of other PID namespaces.
std::vector<pid_t> list_lock_holders(std::span<const Path> lock_paths);

// Kills those processes with a warning, and their running hooks, and waits for their end. Returns
// whether there was one. Throws conflict if one is an ancestor of this process, or does not end.
bool kill_lock_holders(std::span<const Path> lock_paths,
                       absl::FunctionRef<void(std::string_view)> warn);

}  // namespace weir::client
