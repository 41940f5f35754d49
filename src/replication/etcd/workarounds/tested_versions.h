// This directory has everything that relies on more than etcd's documented interface. Each part is
// needed with 3.4 and tested only there, so a program of another minor version is never started.
//
//   exit_cause.h     the texts in its log, to tell damaged data from other failures
//   wal_reader.h     the format of its write-ahead log
//   peer_sockets.h   its sockets, for a timeout that it has no option for

#pragma once

#include <string>
#include <vector>

#include "platform/file.h"

namespace weir::replication {

// The whole environment of an etcd process.
std::vector<std::string> get_etcd_environment();

// Runs `program --version`. Throws invalid_input, naming the version, unless it is a tested one,
// and io_failure if the program cannot be started.
void check_etcd_version(const Path& program);

}  // namespace weir::replication
