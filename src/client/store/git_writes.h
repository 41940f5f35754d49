// Makes the commits, stashes and staged files that stock Git has written durable.
//
// Git syncs loose objects and refs only under core.fsync, and never its other files or those of Git
// LFS. A checkout durably replaces the files that were committed, and a fetch durably points refs
// at pushed commits. A power loss after either would otherwise leave no copy of an edit, or a ref
// whose objects are empty files.
//
// weir/git-writes-flushed has a checksum of the inode number and the ctime of each of Git's files
// and each directory of loose objects at the last flush. Times are compared only for equality, so a
// clock that is set back hides nothing. Without that file, everything is synced once.
// Without local objects, the checksums are of the relative path and the mtime.

#pragma once

#include "client/store/git_directory.h"

namespace weir::client {

// Syncs what has changed since the last flush, in every worktree and submodule: refs, configuration
// and the state of stopped operations. Unless every object is from the server, also loose objects,
// indexes, reflogs and the objects of Git LFS. It does not wait for other data of the file system.
// Throws io_failure.
void flush_git_writes(const GitDirectory& directory);

}  // namespace weir::client
