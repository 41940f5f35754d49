// Settings that only Git 2.56 and later sees, whichever Git an IDE or a container brings.
//
// They are in a file that the repository's configuration includes under the condition
// "worktree:**". That condition is new in 2.56, and Git takes an unknown one for false
// (journal/safe-sparse-index.md).

#pragma once

#include "client/store/config.h"

namespace weir::client {

enum class VersionedSettings : uint8_t {
  sparse_index,  // An older Git can lose staged work in a sparse index. It now expands that first.
  file_monitor,  // With the untracked cache. An older Git may take "true" for the name of a hook.
};

// Repeating it changes nothing.
void add_versioned_settings(const GitDirectory& directory, VersionedSettings settings);

// Whether `config` names the file of `settings`. The answer does not depend on the installed Git.
bool has_versioned_settings(const Config& config, VersionedSettings settings);

// Whether the installed Git sees versioned settings. It starts a process.
bool is_git_current();

}  // namespace weir::client
