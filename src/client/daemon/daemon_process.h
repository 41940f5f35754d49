// What daemon_client.cpp shares with each system's daemon_process.cpp, which also implements the
// daemon's directories, its requests and stop_daemon().

#pragma once

#include "platform/file.h"

namespace weir::client {

inline constexpr std::chrono::seconds kDaemonStartTimeout{30};

// Returns once a new daemon listens, or has found that another one runs. Throws io_failure.
void start_daemon();
// For the daemon itself, once it listens. See run_daemon().
void prepare_daemon_process(bool detaches);

File open_daemon_log();
// Returns once the daemon with that directory has ended, or false if none ran.
bool stop_daemon_in(const Path& directory_path);

}  // namespace weir::client
