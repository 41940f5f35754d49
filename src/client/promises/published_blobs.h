// Makes the blobs that were created here, and that the server now has, evictable.
//
// A submit moves no remote-tracking ref and may land under another id, so no walk from a fetched
// commit need reach them. Git accepts an absent blob if any tree in a promisor pack names it. So
// they are named by a tree that exists for this purpose alone.

#pragma once

#include "client/fetch/object_fetcher.h"

namespace weir::client {

// The loose blobs and the blobs with a local pack of their own, if a ref of the server reaches
// them. With `is_only_large`, only the latter.
std::vector<git::ObjectId> list_published_blobs(LocalRepository& repository, ObjectFetcher& fetcher,
                                                bool is_only_large);

// Moves `blobs`, a result of the function above, into promisor packs.
void promise_blobs(const ObjectStore& objects, std::span<const git::ObjectId> blobs);

}  // namespace weir::client
