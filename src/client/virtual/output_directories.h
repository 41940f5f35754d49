// Directories of a mount for the files that builds write. They are plain directories, so ".." is
// the workspace. Git ignores them, and of all syncs only one with --clean-ignored empties them.

#pragma once

#include <absl/functional/function_ref.h>

#include "client/store/local_repository.h"
#include "client/transport/progress.h"

namespace weir::client {

inline constexpr char kOutputDirectoryKey[] = "weir.outputDirectory";

// Returns the configured paths. Throws invalid_input for one that is not below the root.
std::vector<Path> list_output_directories(const Config& config);

// Creates those that are absent, and has Git ignore them. It leaves a name that is taken.
void create_output_directories(const LocalRepository& repository);

// Returns those below `directory`, which is `workspace` or one of its submodules, relative to it.
// If `directory` is at or below one, the result is "." alone. Only a virtual workspace has any.
std::vector<Path> list_output_directories_in(const LocalRepository& workspace,
                                             const GitDirectory& directory);

struct SubmoduleRemoval {
  bool keeps_repositories = false;  // By set_nested_repositories_aside().
  bool becomes_tree = false;        // The new commit has a tree at the submodule's path.
};

// For a forced switch that removes the submodule at `path`. Returns false, and changes nothing, if
// that has no outputs. Otherwise it removes everything else from it. A submodule at or below an
// output directory stays whole, and loses only its .git if it `becomes_tree`.
bool try_remove_submodule_except_outputs(const LocalRepository& workspace, const std::string& path,
                                         const SubmoduleRemoval& removal, Progress& progress);

// Calls `check_out`, an unforced checkout of `commit` in `directory`. It would take a .gitignore
// that create_output_directories() has written for local work, so one that `commit` replaces is
// removed first.
void run_without_generated_ignore_files(const LocalRepository& workspace,
                                        const GitDirectory& directory, const std::string& commit,
                                        absl::FunctionRef<void()> check_out);

}  // namespace weir::client
