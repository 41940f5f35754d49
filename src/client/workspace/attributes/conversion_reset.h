#pragma once

#include "client/store/git_directory.h"
#include "client/transport/progress.h"

namespace weir::client {

// Gives info/attributes, and the repository's own keys that decide the bytes of its files, the
// values that a new clone has. It keeps the old ones in the Git directory, and warns.
//
// A filter driver that no other scope defines stays, since its files would be left as stored. A
// workspace that `is_virtual` runs no driver, and keeps their settings. Settings that a worktree
// outside `directory` shares stay, since its files were written under them, and a linked worktree
// changes nothing.
//
// Returns whether anything has changed.
bool reset_conversion_settings(const GitDirectory& directory, bool is_virtual, Progress& progress);

}  // namespace weir::client
