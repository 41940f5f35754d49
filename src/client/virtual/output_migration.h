// Release 0.2.0 kept output directories in the state directory, behind symbolic links in the mount.
// Their ancestors there held links back to the other entries of the mount.

#pragma once

#include "client/store/local_repository.h"
#include "client/transport/progress.h"

namespace weir::client {

// Replaces each such link by a copy of its directory, with the same modification times, and deletes
// the original and the links back. Any other file stays in the state directory, with a warning.
// A call that fails or is killed loses no file, and can be repeated. The caller holds the
// WorkspaceLock.
void migrate_linked_outputs(const LocalRepository& repository, Progress& progress);

}  // namespace weir::client
