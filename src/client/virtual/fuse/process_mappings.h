#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>

namespace weir::client {

// Returns the inode numbers of the files on `device` that a process has in a shared mapping. It
// reads /proc, so it misses a process in a PID namespace that is not below this one, and one that
// is not dumpable unless this user is root.
absl::flat_hash_set<uint64_t> list_mapped_inodes(uint64_t device);

}  // namespace weir::client
