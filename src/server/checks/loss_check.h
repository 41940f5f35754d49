#pragma once

#include "server/checks/push_context.h"
#include "server/repository/repository.h"

namespace weir::server {

// Refuses the updates that publish a commit which puts a file with known, unrepaired loss at a
// path: a rename, a copy or a revert. Git does not send those bytes, and their author may have the
// last copy. A lost file that a commit only inherits refuses nothing, since it adds no dependency.
//
// It reads nothing unless the repository has a damaged segment. `objects` are the stored ones.
void check_lost_files(const PushContext& context, Repository& repository,
                      const storage::ObjectReader& objects, std::span<CheckedUpdate> updates);

}  // namespace weir::server
