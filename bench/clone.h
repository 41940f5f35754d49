#pragma once

#include "bench/clients/programs.h"
#include "bench/target/deployment.h"

namespace weir::bench {

struct CloneOptions {
  Path source;
  ClientKind client_kind = ClientKind::weir;  // `weir` or `git`.
  size_t client_count = 1;
  std::string filter = "blob:none";  // Empty clones every object.
  std::string profile;               // Empty checks out the whole tree.
  bool verifies_trees = false;
  Path work_directory;
  Programs programs;
};

// Uploads the source's branches and tags, then times cold clones of the source's current branch, up
// to a complete working tree. It verifies the working tree and the number of commits, or with
// `verifies_trees` the number of commits and trees.
Json run_clone(const Deployment& deployment, const CloneOptions& options);

}  // namespace weir::bench
