#include <nlohmann/json.hpp>

#include "cli/weir/commands.h"
#include "cli/weir/daemon_services.h"
#include "client/daemon/daemon_client.h"
#include "util/text.h"

namespace weir::cli {
namespace {

void print_status(Console& console) {
  const std::optional<Bytes> response = client::call_daemon_if_running(client::kDaemonStatusMethod);
  if (!response) {
    console.print_result({{"running", false}, {"pid", nullptr}}, "The daemon is not running.");
    return;
  }
  nlohmann::json status = nlohmann::json::parse(*response);
  std::string text = "The daemon is running.";
  for (const auto& [name, value] : status.items()) {
    for (const nlohmann::json& item : value.is_array() ? value : nlohmann::json::array({value})) {
      text += fmt::format("\n  {}: {}", name,
                          escape_text(item.is_string() ? item.get<std::string>() : item.dump()));
    }
  }
  status["running"] = true;
  console.print_result(status, text);
}

}  // namespace

void add_daemon_command(CLI::App& app, Console& console) {
  CLI::App* command = app.add_subcommand("daemon", "Inspect or stop your background process");
  command->require_subcommand(1);
  command->add_subcommand("status", "Print its process id and its work")->callback([&console] {
    print_status(console);
  });
  command->add_subcommand("stop", "End it")->callback([&console] {
    const bool was_running = client::stop_daemon();
    console.print_result({{"stopped", was_running}},
                         was_running ? "Stopped the daemon." : "The daemon is not running.");
  });
  CLI::App* run = command->add_subcommand("run", "Run it in the foreground, as a service does");
  const CLI::Option* detach =
      run->add_flag("--detach")->description("Go to the background once it listens");
  run->callback([detach] { client::run_daemon(detach->count() > 0, create_daemon_services); });
  add_daemon_subcommands(*command, console);
}

}  // namespace weir::cli
