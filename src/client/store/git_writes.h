// Makes the commits, stashes and staged files that stock Git has written durable.
//
// By default Git syncs neither loose objects nor refs. A checkout durably replaces the files that
// were committed, and a fetch durably points refs at pushed commits. A power loss after either
// would otherwise leave no copy of an edit, or a ref whose objects are empty files.
//
// weir/git-writes-flushed has a checksum of the inode number and the ctime of each ref and each
// directory of loose objects at the last flush. Times are compared only for equality, so a clock
// that is set back hides nothing. Without that file, everything is synced once.

#pragma once

#include "client/store/git_directory.h"

namespace weir::client {

// Syncs the local refs and the directories of loose objects that have changed since the last flush.
// It does nothing if every object is from the server, and does not wait for other data of the file
// system. Throws io_failure.
void flush_git_writes(const GitDirectory& directory);

}  // namespace weir::client
