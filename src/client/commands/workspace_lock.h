#pragma once

#include "client/fetch/object_fetcher.h"

namespace weir::client {

enum class LockPurpose : uint8_t {
  change,          // Needs an interrupted checkout to be completed.
  force_checkout,  // Leaves an interrupted checkout to the forced one.
  fetch,           // Goes on, with a warning, if an interrupted checkout cannot be completed.
  inspect,         // The same. In a hook of the command that holds the lock, it goes on without it.
};

// Excludes other Weir commands from a working tree. It is a flock(2), so it ends with its process.
// Lock order: this lock, then Git's index lock, then the locks of refs and configuration files.
class WorkspaceLock {
 public:
  // Waits for a running command. Then it cleans up after a killed one: it removes stale locks and
  // temporary files, and completes an interrupted checkout. Throws conflict if the holder of
  // the lock is an ancestor of this process, which would wait for it in turn.
  WorkspaceLock(LocalRepository& repository, ObjectFetcher& fetcher,
                LockPurpose purpose = LockPurpose::change);

 private:
  File file_;
};

// The same lock, with no wait and no cleanup. Returns nullopt if another command holds it.
std::optional<File> try_lock_workspace(const GitDirectory& directory);

}  // namespace weir::client
