#pragma once

#include "client/cache/shared_cache.h"
#include "client/fetch/blob_fetch.h"

namespace weir::client {

using BlobDownload = absl::FunctionRef<BlobFetchResult(const BlobRequest&, BlobConsumer&)>;

// As fetch_blobs(). It copies the blobs that `cache` has, verifying each, calls `download` for the
// others, and adds the packs that this wrote to the cache. Commands that ask for the same checkout
// at once take turns, so only the first downloads.
BlobFetchResult fetch_blobs_through_cache(SharedCache& cache, const ObjectStore& store,
                                          const BlobRequest& request, BlobConsumer& consumer,
                                          TransferProgress& progress, BlobDownload download);

}  // namespace weir::client
