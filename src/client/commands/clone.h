#pragma once

#include "client/workspace/checkout/checkout.h"

namespace weir::client {

struct CloneOptions {
  std::string url;
  Path destination;                  // Absent, or an empty directory.
  std::string filter = "blob:none";  // Empty fetches every object.
  Selection selection;
  // A branch or a tag, or a full commit id. With neither, the remote's default branch.
  std::optional<std::string> branch;
  std::optional<std::string> revision;
  // If not zero, only this many commits of the one branch, tag or commit are fetched.
  uint32_t depth = 0;
  std::vector<std::string> follow_patterns;  // For weir.follow.
  std::vector<ConfigChange> settings;        // For the new repository.
  // --sparse-index or --no-sparse-index. Unset leaves it to index.sparse, and then to Git's
  // version.
  std::optional<bool> has_sparse_index;
  bool is_agent = false;
  bool skips_flush = false;
  bool is_virtual = false;
  std::vector<std::string> output_directories;  // Of a virtual workspace.
  std::optional<bool> recurses_submodules;      // Unset follows submodule.recurse.
};

struct CloneResult {
  CheckoutResult checkout;
  RemoteStatistics statistics;
  std::shared_ptr<FlushMarker> flush_marker;  // A deferred flush starts when it is destroyed.
};

// Builds the workspace in a hidden directory beside the destination and renames it when it is
// complete, so a failure leaves nothing. An existing empty directory may be a mount point or some
// process's current directory, so it is not replaced: the repository is built inside it and the
// files are checked out in place. Either way, repeating a killed clone, or a large one that lost
// its connection, resumes it.
//
// The second way is also taken if the user's configuration depends on the path of the repository.
CloneResult clone(const CloneOptions& options, Progress& progress);

}  // namespace weir::client
