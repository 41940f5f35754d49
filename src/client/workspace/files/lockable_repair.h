// Stock Git ignores the attribute `lockable`, so each file that it writes is writable. The index
// shows which those are: their ctime is later than the last repair, which is the modification time
// of weir-lockable-stamp in the Git directory.

#pragma once

#include "client/store/local_repository.h"

namespace weir::client {

// Makes the unedited lockable files read-only that Git has written since the stamp, unless the user
// holds their locks. It does not read an index that is older than the stamp, or pending in a mount.
void repair_lockable_modes(LocalRepository& repository);

// Call it after a checkout that follows a repair, or after the first one. A failure is ignored.
void write_lockable_stamp(const GitDirectory& directory);

}  // namespace weir::client
