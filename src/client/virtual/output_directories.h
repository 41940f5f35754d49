// Directories of a mount for the files that builds write. They are plain directories, so ".." is
// the workspace. Git ignores them, and of all syncs only one with --clean-ignored empties them.

#pragma once

#include <absl/functional/function_ref.h>

#include "client/store/local_repository.h"

namespace weir::client {

inline constexpr char kOutputDirectoryKey[] = "weir.outputDirectory";

// Returns the configured paths. Throws invalid_input for one that is not below the root.
std::vector<Path> list_output_directories(const Config& config);

// Creates those that are absent, and has Git ignore them. It leaves a name that is taken.
void create_output_directories(const LocalRepository& repository);

// Returns those below `directory`, which is `workspace` or one of its submodules, relative to it.
// Only a virtual workspace has any.
std::vector<Path> list_output_directories_in(const LocalRepository& workspace,
                                             const GitDirectory& directory);

// Calls `check_out`, an unforced checkout of `commit` in `directory`. It would take a .gitignore
// that create_output_directories() has written for local work, so one that `commit` replaces is
// removed first.
void run_without_generated_ignore_files(const LocalRepository& workspace,
                                        const GitDirectory& directory, const std::string& commit,
                                        absl::FunctionRef<void()> check_out);

}  // namespace weir::client
