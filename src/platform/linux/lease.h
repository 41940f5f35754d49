#pragma once

#include <fcntl.h>

#include <csignal>

#include "platform/file.h"

namespace weir {

// `type` is F_RDLCK or F_WRLCK. Closing `file` releases the lease. On failure errno is set.
inline bool try_lease_file(const File& file, int type) {
  // The kernel signals a lease holder when another process waits. SIGURG is ignored; SIGIO would
  // kill.
  return ::fcntl(file.get_descriptor(), F_SETSIG, SIGURG) == 0 &&
         ::fcntl(file.get_descriptor(), F_SETLEASE, type) == 0;
}

}  // namespace weir
