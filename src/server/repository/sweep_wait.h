#pragma once

#include "server/repository/repository.h"

namespace weir::server {

// As Repository::read_snapshot(), once no sweep is open: a transaction that is verified during a
// sweep can never be committed. Throws unavailable if the sweep does not end.
Snapshot read_snapshot_outside_sweep(Repository& repository);
// `refs` is the result of a read barrier that the caller has taken for this purpose.
Snapshot read_snapshot_outside_sweep(Repository& repository, RefSnapshot refs);

}  // namespace weir::server
