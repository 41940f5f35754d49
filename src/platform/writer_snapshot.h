#pragma once

#include <map>
#include <mutex>

#include "platform/child_process.h"
#include "platform/file_status.h"

namespace weir {

// The files that processes have open or mapped for writing, at the time of the first query.
// It serves where a lease proves nothing. It misses other machines, other PID namespaces and,
// unless this user is root, other users. Thread-safe.
class WriterSnapshot {
 public:
  // `status` is that of the regular file at `path`. Only a writer of that base name is found.
  bool has_writer(std::string_view path, const FileStatus& status) const;

 private:
  struct Mapping {
    ProcessId pid;
    Path path;
  };

  static bool may_map_file(const Mapping& mapping, const FileStatus& status);
  void read_processes() const;

  mutable std::once_flag read_flag_;
  mutable std::multimap<std::string, Path> descriptor_paths_;  // By base name.
  // By base name and inode. On Btrfs and overlayfs, a mapping's device is not that of stat(2).
  mutable std::multimap<std::pair<std::string, uint64_t>, Mapping> mappings_;
};

}  // namespace weir
