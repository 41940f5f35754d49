#pragma once

#include <set>

#include "client/fetch/object_fetcher.h"
#include "client/push/ref_push.h"

namespace weir::client {

bool may_release_locks(const PushOptions& options);

// Both are empty if the push releases no lock, or has no working tree.
struct UnlockCheck {
  std::set<std::string> held_paths;    // By the user, among those that the push may release.
  std::set<std::string> edited_paths;  // Those that may have an edit which the push does not send.
};

// Before a push with `options`: rejects the pending `refs` if it would release the lock of a file
// that has an edit which it does not send. The current directory is the working tree's root.
UnlockCheck reject_unlock_of_edited_files(ObjectFetcher& fetcher, const PushOptions& options,
                                          std::span<RefPush> refs);

// After that push: removes the released locks from the workspace's record, makes their lockable
// files read-only, and warns of those that were edited meanwhile. `old_held_paths` is from
// the call above. A failure is a warning.
void record_released_locks(const GitDirectory& directory, ObjectFetcher& fetcher,
                           const PushOptions& options, const std::set<std::string>& old_held_paths,
                           std::span<const RefPush> refs);

}  // namespace weir::client
