#pragma once

#include "client/store/object_store.h"
#include "client/transport/progress.h"

namespace weir::client {

// Stores the first `size` bytes of `file` as a blob, in a pack of its own that no remote has
// promised, unless `store` has the blob. It runs at the speed of one hash, in constant memory, and
// does not try to compress what is incompressible. Returns the id.
git::ObjectId import_large_blob(const ObjectStore& store, const File& file, uint64_t size,
                                TransferProgress& progress);

// The same for a blob that a remote has promised. It stores nothing unless the bytes have the hash
// `id`.
void import_promised_large_blob(const ObjectStore& store, const File& file, uint64_t size,
                                const git::ObjectId& id);

}  // namespace weir::client
