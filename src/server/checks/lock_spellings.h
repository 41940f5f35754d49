// Keeps a branch from gaining another spelling, in case or Unicode normalization, of a locked file.

#pragma once

#include "server/checks/branch_change.h"

namespace weir::server {

// Returns the refusal of `change`, or an empty string. It adds the paths that it examines to the
// fence of `locks`.
std::string check_added_spellings(const PushContext& context, LockedPaths& locks,
                                  const BranchChange& change);

}  // namespace weir::server
