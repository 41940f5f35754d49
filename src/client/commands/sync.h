#pragma once

#include "client/commands/sync_checkout.h"

namespace weir::client {

struct SyncRequest {
  SyncOptions checkout;                     // Its `flush_mode` is ignored.
  std::optional<std::string> read_list;     // The source of a ReadList.
  bool skips_flush = false;                 // Returns before real files are on disk.
  std::optional<bool> recurses_submodules;  // Unset follows submodule.recurse.
};

struct SyncReport {
  SyncResult result;
  RemoteStatistics statistics;
};

// Runs `weir sync` in the workspace of the current directory. Under the WorkspaceLock it checks out
// the revision and updates the submodules. It then runs the hooks, and wakes the follower.
SyncReport sync(SyncRequest request, Progress& progress);

}  // namespace weir::client
