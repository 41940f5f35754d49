#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

#include <map>
#include <mutex>

#include "util/file.h"

namespace weir::client {

// The files that processes have open or mapped for writing, as /proc shows them at the first query.
// It serves where a lease proves nothing. It misses other machines, other PID namespaces and,
// unless this user is root, other users. Thread-safe.
class WriterSnapshot {
 public:
  // `status` is that of the regular file at `path`. Only a writer of that base name is found.
  bool has_writer(std::string_view path, const struct stat& status) const;

 private:
  void read_processes() const;

  mutable std::once_flag read_flag_;
  mutable std::multimap<std::string, Path> descriptor_paths_;  // By base name.
  // The base name and the inode. On Btrfs and overlayfs, a mapping's device is not that of stat(2).
  mutable absl::flat_hash_set<std::pair<std::string, uint64_t>> mappings_;
};

}  // namespace weir::client
