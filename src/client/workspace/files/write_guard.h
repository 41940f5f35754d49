#pragma once

#include "client/workspace/files/directory.h"
#include "client/workspace/files/writer_snapshot.h"

namespace weir::client {

// A read lease on a file (fcntl(2), F_SETLEASE). The kernel grants it only if the file has no
// writable descriptor or shared mapping. While it is held, a process that opens the file for
// writing, or truncates it, waits.
class WriteGuard {
 public:
  // `status` is that of `name`, and `support` that of its file system. Where a lease is unavailable
  // or misses mappings, the guard also reports the writers in `writers`, which do not wait.
  WriteGuard(const Directory& directory, const char* name, const struct stat& status,
             LeaseSupport support, const WriterSnapshot& writers);

  // Whether a process had the file open for writing, or has tried to open it since.
  bool has_writer() const;

 private:
  std::optional<File> leased_file_;
  bool had_writer_ = false;
};

}  // namespace weir::client
