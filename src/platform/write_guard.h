#pragma once

#include "platform/directory.h"
#include "platform/writer_snapshot.h"

namespace weir {

// Keeps writers from a file, and reports those that it could not keep away. On Linux it is a read
// lease, which the kernel grants only if the file has no writable descriptor or shared mapping.
// While it is held, a process that opens the file for writing, or truncates it, waits. On Windows
// it is a handle that does not share write access, so such a process fails.
class WriteGuard {
 public:
  // `status` is that of `name`, and `support` that of its file system. Where a lease is unavailable
  // or misses mappings, the guard also reports the writers in `writers`, which do not wait.
  WriteGuard(const Directory& directory, const char* name, const FileStatus& status,
             LeaseSupport support, const WriterSnapshot& writers);

  // Whether a process had the file open for writing, or has tried to open it since.
  bool has_writer() const;

 private:
  std::optional<File> leased_file_;
  bool had_writer_ = false;
};

}  // namespace weir
