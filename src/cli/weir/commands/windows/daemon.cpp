#include "cli/weir/daemon_services.h"
#include "client/swarm/piece_server.h"

namespace weir::cli {

client::DaemonServices create_daemon_services(client::LocalServer& server) {
  client::DaemonServices services;
  services.push_back(client::create_piece_server(server));
  return services;
}

void add_daemon_subcommands(CLI::App& command, Console& /*console*/) {
  command.footer("It serves downloads to other hosts. Commands start it, and it ends when idle.");
}

}  // namespace weir::cli
