// `weir edit`.

#pragma once

#include "client/commands/sync.h"

namespace weir::client {

struct EditResult {
  std::vector<std::string> paths;  // The locked files.
  std::optional<SyncResult> sync;  // Set if the workspace had to be updated first.
};

// Locks the files that `patterns` name, all or none. A directory stands for the files below it. If
// one is out of date or unknown, it syncs the workspace first. Throws as lock_paths() and sync()
// do, and conflict for a file outside the profile.
EditResult edit_files(LocalRepository& repository, ObjectFetcher& fetcher,
                      const std::vector<std::string>& patterns, bool allows_new_files);

}  // namespace weir::client
