// Notifications to systemd, as in sd_notify(3).

#pragma once

#include "util/clock.h"

namespace weir::server {

// Asks the service manager not to kill this process within `timeout` from now. It does nothing
// without NOTIFY_SOCKET, never blocks, and ignores failures.
void extend_stop_timeout(Milliseconds timeout);

}  // namespace weir::server
