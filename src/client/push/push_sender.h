#pragma once

#include "client/fetch/object_fetcher.h"
#include "client/push/ref_push.h"
#include "client/push/released_locks.h"

namespace weir::client {

struct PushResult {
  std::vector<RefPush> refs;
  uint64_t object_count = 0;  // Includes the large blobs.
  uint64_t large_blob_count = 0;
};

// Uploads what the cluster lacks and updates the remote's refs, so that no ref of `result` stays
// pending. It downloads no object. A rejected ref is a result and not an exception.
// A push that may release locks is checked by reject_unlock_of_edited_files() before and after its
// upload. The last result is returned.
UnlockCheck send_pending_refs(LocalRepository& repository, ObjectFetcher& fetcher,
                              const PushOptions& options, PushResult& result);

}  // namespace weir::client
