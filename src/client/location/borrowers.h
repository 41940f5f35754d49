// Finds the repositories that `git clone --reference` or `--shared` has made dependent on another.
// Git writes nothing into the lender, so only a search can find them, and no search finds all.

#pragma once

#include "client/store/git_directory.h"

namespace weir::client {

// Returns the Git directory of a repository that has the
// objects of `lender` as an alternate, and no promisor remote to fetch them from. It searches near
// `lender` and on the other local file systems (workspace_id.h).
std::optional<Path> find_borrower(const GitDirectory& lender);

}  // namespace weir::client
