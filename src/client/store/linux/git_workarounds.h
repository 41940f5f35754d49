// Every decision that depends on what a running Git process is doing. Git has no interface for
// that, so this module reads /proc, and no other module of the client inspects a Git process.
//
// A process is Git if its program's name is "git", alone or followed by '-' or '.', and it is no
// remote helper. Options are matched as Git matches them, abbreviations included. A version that
// cannot be read counts as one that needs the workaround.

#pragma once

#include <optional>
#include <string>
#include <vector>

#include "platform/child_process.h"

namespace weir::client {

bool is_git_process(pid_t pid);

bool is_git_commit_process(pid_t pid);

// Whether `pid` is a `git commit` that may keep its index in a lock file, as with -a or a path.
// False only if each argument is known to commit the index as it is.
bool may_commit_from_index_lock(pid_t pid);

// Whether `pid` is Git, and runs a command that may create a lock file with the name `lock_name`.
// That is true of every command that is not known to create none.
bool may_hold_lock(pid_t pid, std::string_view lock_name);

// All versions, as of 2.56: Git fetches each blob of the index before it writes a tree, unless an
// alternate has the blob. The choice changes only what is downloaded, and how fast Git searches.
enum class AlternateListing : uint8_t {
  none,           // The command opens every object that it can list.
  loose_objects,  // Also for a process that cannot be inspected.
  pack,           // Loose objects too. The command looks up every blob, and removes no object.
};
AlternateListing choose_alternate_listing(pid_t pid);

// Before 2.42.1: a comparison of a tree with the working tree reads an uninitialized struct stat
// for each file that the fsmonitor hook reports as unchanged, and reports some as deleted. Returns
// false if `pid` is such a Git and may make that comparison.
bool can_use_file_monitor(pid_t pid);

// Before 2.54: a mixed reset in a partial clone reads freed memory if it meets an absent blob after
// it has compared two others. Returns the revision and the paths if `pid` is such a command.
std::optional<std::vector<std::string>> find_unsafe_reset_operands(pid_t pid);

// All versions: a lazy fetch does not name the process that needs the objects. For a remote helper,
// it returns the Git process that has started the nearest `git fetch` among its ancestors.
std::optional<pid_t> find_lazy_fetch_requester();

}  // namespace weir::client
