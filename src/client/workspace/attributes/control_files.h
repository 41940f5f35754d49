// Git opens .gitattributes, .gitignore and .gitmodules without checking their type, so it blocks
// indefinitely on a named pipe with such a name. These functions find such pipes.

#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "platform/directory.h"

namespace weir::client {

// What happens to a pipe, socket or device with the name of a control file.
enum class SpecialFileAction : uint8_t {
  refuse,  // Throws conflict, with its path.
  remove,
};

// Examines the directories `prefixes` of `work_tree`. Each is empty or ends with '/'.
void check_control_files(const Path& work_tree, std::span<const std::string_view> prefixes,
                         SpecialFileAction action);

// Examines each directory that contains `path`, at any depth.
void check_control_files_above(const Path& work_tree, std::string_view path,
                               SpecialFileAction action);

// Examines the entries at and below `paths`. It enters no link, .git or mount.
void check_control_files_below(const Path& work_tree, std::vector<std::string> paths,
                               SpecialFileAction action);

// Calls `run_git_command` on another thread. If that takes seconds, it searches `work_tree` for
// pipes, and unblocks a Git that opens one. It then throws conflict, with the path.
void run_with_pipe_check(const Path& work_tree, absl::FunctionRef<void()> run_git_command);

}  // namespace weir::client
