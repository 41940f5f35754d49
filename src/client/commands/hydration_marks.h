// The marks by which `weir hydrate` exempts blobs from automatic eviction (evict.h).

#pragma once

#include "client/store/local_repository.h"

namespace weir::client {

// Exempts the blobs that are stored now from automatic eviction: the large ones until evict()
// removes them, and all small ones until the next evict().
void mark_blobs_hydrated(LocalRepository& repository);
bool has_hydrated_small_blobs(const GitDirectory& directory);

bool is_large_blob_hydrated(const LocalRepository& repository, const git::ObjectId& id);

void unmark_small_blobs(const GitDirectory& directory);
void unmark_large_blob(const LocalRepository& repository, const git::ObjectId& id);

}  // namespace weir::client
