// Keeps the repositories that are in the way of a forced checkout, since they may hold the only
// copy of a commit. They move to weir-replaced-submodules in the Git directory.

#pragma once

#include "client/store/git_directory.h"
#include "client/transport/progress.h"

namespace weir::client {

// Moves the Git directory `git_dir` there, durably, and returns its new path.
Path set_repository_aside(const GitDirectory& workspace, const Path& git_dir);

// Moves each directory named .git and each bare repository at or below the relative `path` there,
// with a warning. It does nothing unless `path` is a directory, and follows no symbolic link.
void set_nested_repositories_aside(const GitDirectory& workspace, std::string_view path,
                                   Progress& progress);

}  // namespace weir::client
