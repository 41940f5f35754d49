// Takes small blobs from the host store.

#pragma once

#include "client/fetch/blob_fetch.h"
#include "client/host_store/host_store.h"

namespace weir::client {

using BlobDownload = absl::FunctionRef<BlobFetchResult(const BlobRequest&, BlobConsumer&)>;

// As download_objects(). It verifies and takes the blobs that `host_store` has, calls `download`
// for the others, and offers the packs that this wrote to other workspaces. Commands that ask for
// overlapping blobs at once take turns, so only the first downloads those.
BlobFetchResult fetch_blobs_through_host_store(HostStore& host_store, const ObjectStore& store,
                                               const BlobRequest& request, BlobConsumer& consumer,
                                               TransferProgress& progress, BlobDownload download);

}  // namespace weir::client
