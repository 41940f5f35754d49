#pragma once

#include "client/workspace/files/directory.h"

namespace weir::client {

// A read lease on a file (fcntl(2), F_SETLEASE). The kernel grants it only if the file has no
// writable descriptor or shared mapping. While it is held, a process that opens the file for
// writing, or truncates it, waits.
class WriteGuard {
 public:
  // The guard is inactive, and reports no writer, unless `name` is a regular file that this user
  // may lease. `status` is that of `name`, and `support` that of its file system.
  WriteGuard(const Directory& directory, const char* name, const struct stat& status,
             LeaseSupport support);

  // Whether a process had the file open for writing, or has tried to open it since.
  bool has_writer() const;

 private:
  std::optional<File> leased_file_;
  bool had_writer_ = false;
};

}  // namespace weir::client
