#pragma once

#include <fcntl.h>

#include <csignal>

#include "platform/file.h"

namespace weir {

// `type` is F_RDLCK or F_WRLCK. Closing `file` releases the lease. On failure errno is set.
inline bool try_lease_file(const File& file, int type) {
  // The kernel sends a lease holder SIGIO when another process waits, which by default kills.
  static const bool is_signal_ignored = std::signal(SIGIO, SIG_IGN) != SIG_ERR;
  return is_signal_ignored && ::fcntl(file.get_descriptor(), F_SETLEASE, type) == 0;
}

}  // namespace weir
