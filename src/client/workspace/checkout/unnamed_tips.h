#pragma once

#include "client/store/local_repository.h"

namespace weir::client {

// For each worktree, a detached HEAD and the commit at which a stopped rebase began.
std::vector<LocalRef> list_unnamed_tips(const LocalRepository& repository);

}  // namespace weir::client
