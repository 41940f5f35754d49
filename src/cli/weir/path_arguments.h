#pragma once

#include "client/store/local_repository.h"
#include "client/workspace/index/index_spelling.h"

namespace weir::cli {

// Converts paths from the current directory to paths from the workspace's root.
inline std::vector<std::string> resolve_paths(const client::LocalRepository& repository,
                                              std::vector<std::string> paths) {
  for (std::string& path : paths) {
    path = repository.get_relative_path(get_current_directory() / path);
  }
  client::apply_index_spelling(repository, paths);
  return paths;
}

}  // namespace weir::cli
