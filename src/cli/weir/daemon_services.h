// The parts of `weir daemon` that each system has of its own.

#pragma once

#include "cli/weir/commands.h"
#include "client/daemon/daemon.h"

namespace weir::cli {

client::DaemonServices create_daemon_services(client::LocalServer& server);
void add_daemon_subcommands(CLI::App& command, Console& console);

}  // namespace weir::cli
