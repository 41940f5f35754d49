// Permissions for new files and directories that replace the umask's below one directory.

#pragma once

#include "platform/file.h"

namespace weir {

struct SharingRule {
  Permissions bits = 0;   // Read and write bits. Zero leaves the umask in effect.
  bool is_exact = false;  // The bits replace the umask's result, and do not only add to it.
};

// While it lives, what file.h creates below `directory` follows `rule`, as under Git's
// core.sharedRepository. It is process-wide, like the umask, so code that writes a file needs no
// configuration. It has no effect on Windows.
class SharedPermissions {
 public:
  SharedPermissions(const Path& directory, const SharingRule& rule);
  SharedPermissions(SharedPermissions&&) = delete;
  // NOLINTNEXTLINE(performance-trivially-destructible): it is trivial only on Windows.
  ~SharedPermissions();
};

// Call it for a file or directory that this process has just created. Thread-safe.
void apply_shared_permissions(const Path& path);

}  // namespace weir
