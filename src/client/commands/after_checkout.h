// What Git does once HEAD has moved: submodules, then hooks. The caller has released the
// WorkspaceLock, so a hook may run `weir`.

#pragma once

#include "client/commands/sync.h"

namespace weir::client {

// `recurses_submodules` is the command's option; unset follows submodule.recurse. Both throw
// conflict if a submodule cannot be updated or post-checkout fails.
void finish_sync(const LocalRepository& repository, const CheckoutResult& result,
                 const SyncOptions& options, std::optional<bool> recurses_submodules);
void finish_clone(const LocalRepository& repository, std::optional<bool> recurses_submodules,
                  Progress& progress);

}  // namespace weir::client
