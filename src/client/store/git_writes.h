// Makes the commits, stashes and staged files that stock Git has written durable.
//
// By default Git syncs neither loose objects nor refs. A checkout durably replaces the files that
// were committed, and a fetch durably points refs at pushed commits. A power loss after either
// would otherwise leave no copy of an edit, or a ref whose objects are empty files.
//
// The mtime of weir/git-writes-flushed is the start of the last flush. Without that file, every
// loose object is synced once.

#pragma once

#include "client/store/git_directory.h"

namespace weir::client {

// Syncs the loose objects that are newer than the last flush and, if there are any, the branches
// and the stash. It does not wait for other data of the file system. Throws io_failure.
void flush_git_writes(const GitDirectory& directory);

}  // namespace weir::client
