#pragma once

#include "client/fetch/blob_fetch.h"

namespace weir::client {

using BlobStreamOpener = absl::FunctionRef<std::unique_ptr<BlobStream>()>;

// Streams one blob of any size, in constant memory, into a pack of its own in `store` and into the
// stream that `open_stream` returns. Either may be null. A failed attempt starts again, with a new
// stream. Throws expired or not_found if the cluster lacks the blob.
void fetch_large_blob(Remote& remote, const ObjectStore* store, const wire::LargeBlob& blob,
                      BlobStreamOpener open_stream, TransferProgress& progress);

}  // namespace weir::client
