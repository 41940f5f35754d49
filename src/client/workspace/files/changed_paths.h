// Asks `git status` which files have a change, so that Git's ignore rules and caches apply.

#pragma once

#include "client/store/local_repository.h"

namespace weir::client {

// Sorted paths. Only the last two lists have submodules and other nested repositories.
struct StatusPaths {
  std::vector<std::string> tracked;    // The staged or the working version differs from HEAD.
  std::vector<std::string> staged;     // Those of `tracked` whose staged version does.
  std::vector<std::string> untracked;  // Those that are not ignored.
  std::vector<std::string> staged_submodules;  // Added, removed or at another commit than in HEAD.
  std::vector<std::string> nested_repositories;  // Neither tracked nor ignored.
};

// Looks at and below the literal `paths`, where "" is the root. With few paths, its cost does not
// follow the number of files. The result may have other paths too.
StatusPaths list_changed_paths(const LocalRepository& repository,
                               const std::vector<std::string>& paths);

}  // namespace weir::client
