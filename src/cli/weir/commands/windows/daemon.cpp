#include "cli/weir/commands.h"

namespace weir::cli {

void add_daemon_command(CLI::App& app, Console& /*console*/) {
  app.add_subcommand("daemon")->group("")->fallthrough(false)->allow_extras()->callback(
      [] { throw Error(ErrorCode::invalid_input, "the daemon is not available on Windows"); });
}

}  // namespace weir::cli
