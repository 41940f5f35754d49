#pragma once

#include <sys/types.h>

#include "util/clock.h"

namespace weir::replication {

// Sets TCP_USER_TIMEOUT on the sockets of the child process `pid` that listen on, or were accepted
// on, `port`. Connections that are accepted later inherit it.
//
// When a machine dies silently, etcd's stream to it fills up and a write then blocks for 5 s.
// Removing that member meanwhile stops the leader's whole Raft loop until the write returns. With
// this timeout the kernel ends the connection first. etcd 3.4 has no option for either time.
//
// Throws io_failure where pidfd_getfd(2) is not allowed, as in some containers.
void set_unacknowledged_data_timeout(pid_t pid, uint16_t port, Milliseconds timeout);

}  // namespace weir::replication
