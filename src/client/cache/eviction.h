#pragma once

#include "util/file.h"

namespace weir::client {

// Removes the least recently used slices and packs of all repositories in a user's cache until they
// take at most `max_bytes`, and the files that killed commands left. It ignores failures. Other
// processes may use the cache meanwhile: a file that they have opened stays readable.
void evict_least_recently_used(const Path& user_directory, uint64_t max_bytes) noexcept;

}  // namespace weir::client
