// A file of 64-bit checksums after a header. It is a cache: an absent checksum only costs work.

#pragma once

#include <absl/container/flat_hash_set.h>

#include "platform/file.h"

namespace weir::client {

// Empty if the file is absent or does not start with `header`. It ignores an incomplete checksum.
absl::flat_hash_set<uint64_t> read_checksum_list(const Path& path, std::string_view header);

}  // namespace weir::client
