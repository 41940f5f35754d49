#pragma once

#include "client/workspace/files/local_changes.h"

namespace weir::client {

// Throws conflict, naming each difference, unless the working tree is that of HEAD: `changes` is
// empty, every untracked file is ignored, and each submodule is either not checked out or clean at
// its recorded commit. `changes` comes from FileCheck::by_content.
void check_clean(LocalRepository& repository, ObjectFetcher& fetcher, const LocalChanges& changes);

}  // namespace weir::client
