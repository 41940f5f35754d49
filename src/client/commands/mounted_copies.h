#pragma once

#include "client/fetch/object_fetcher.h"

namespace weir::client {

// In a mount, frees the copies of the files that were written there and have HEAD's content.
// Returns their size. If the mount cannot switch now, as during a merge, it warns and frees none.
// The caller holds the WorkspaceLock.
uint64_t release_mounted_copies(LocalRepository& repository, ObjectFetcher& fetcher,
                                uint64_t min_size_bytes);

}  // namespace weir::client
