// What Git does once HEAD has moved: submodules, then hooks.

#pragma once

#include "client/commands/sync_checkout.h"

namespace weir::client {

// `recurses_submodules` is the command's option; unset follows submodule.recurse. The caller holds
// the WorkspaceLock. Throws conflict if a submodule cannot be updated.
void sync_submodules(const LocalRepository& repository, const CheckoutResult& result,
                     const SyncOptions& options, std::optional<bool> recurses_submodules,
                     Progress& progress);

// The caller has released the WorkspaceLock, so a hook may run `weir`. Throws conflict if
// post-checkout fails.
void run_sync_hooks(const LocalRepository& repository, const CheckoutResult& result,
                    const SyncOptions& options);

// Both steps for a clone, which stays resumable until its submodules are complete. The caller has
// released the WorkspaceLock.
void finish_clone(const LocalRepository& repository, std::optional<bool> recurses_submodules,
                  Progress& progress);

}  // namespace weir::client
