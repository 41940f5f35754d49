// Whether a Git process still holds one of its locks. A system that cannot inspect processes must
// assume that one does: is_git_running() is then true, and end_index_lock_holders() throws.

#pragma once

#include <absl/functional/function_ref.h>

#include "client/store/git_directory.h"
#include "util/clock.h"

namespace weir::client {

inline constexpr Milliseconds kProcessPollInterval{100};

// Whether `path` has the name of an index's lock, or of the temporary index of `git commit PATH`.
bool is_index_lock(const Path& path);

// Whether a Git process of this user runs in a worktree of `directory`, or names one, and may hold
// `lock_path`.
bool is_git_running(const GitDirectory& directory, const Path& lock_path);

// Waits until `deadline` for the holder of the index lock `path` to end, and then kills it. Throws
// conflict if a `git commit` runs that is not known either to hold the lock or not to hold it.
void end_index_lock_holders(const GitDirectory& directory, const Path& path, Deadline deadline,
                            absl::FunctionRef<void(std::string_view)> warn);

}  // namespace weir::client
