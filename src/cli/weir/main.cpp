#include <fmt/ranges.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/empty_values.h"
#include "cli/weir/commands.h"
#include "platform/process.h"
#include "platform/tbb_lifetime.h"
#include "util/suggestion.h"
#include "util/text.h"

namespace weir::cli {
namespace {

void add_commands(CLI::App& app, Console& console) {
  add_login_commands(app, console);
  add_clone_command(app, console);
  add_adopt_command(app, console);
  add_sync_command(app, console);
  add_fetch_command(app, console);
  add_add_command(app, console);
  add_push_command(app, console);
  add_submit_command(app, console);
  add_editing_commands(app, console);
  add_watch_command(app, console);
  add_cat_command(app, console);
  add_history_commands(app, console);
  add_status_command(app, console);
  add_verify_command(app, console);
  add_profile_command(app, console);
  add_hydrate_command(app, console);
  add_evict_command(app, console);
  add_pin_command(app, console);
  add_lock_commands(app, console);
  add_mount_commands(app, console);
  add_read_list_command(app, console);
  add_daemon_command(app, console);
  add_admin_command(app, console);
  add_completion_command(app, console);
}

bool uses_workspace(const CLI::App& app) {
  constexpr auto kOtherCommands = std::to_array<std::string_view>(
      {"admin", "clone", "completion", "credential", "daemon", "flush-files", "fsmonitor", "login",
       "logout", "maintenance", "mount", "unmount", "whoami"});
  const std::vector<CLI::App*> commands = app.get_subcommands();
  return !commands.empty() && std::ranges::count(kOtherCommands, commands.front()->get_name()) == 0;
}

void configure(CLI::App& app, Console& console) {
  app.set_version_flag("--version", "weir " WEIR_VERSION);
  app.add_flag("--json", console.prints_json, "Print the result or the error as JSON");
  app.add_flag("-q,--quiet", console.is_quiet, "Print only warnings and errors");
  app.add_option_function<std::string>(
         "-C", [&app](const std::string& path) { enter_directory(path, uses_workspace(app)); },
         "Run as if started in DIRECTORY")
      ->type_name("DIRECTORY");
  app.parse_complete_callback([&app] {
    if (app.count("-C") == 0 && uses_workspace(app)) {
      enter_directory(".", /*mounts_workspace=*/true);
    }
  });
  // Subcommands inherit this, so the options above may also follow a subcommand.
  app.fallthrough();
  add_commands(app, console);
  refuse_empty_values(app);
  app.require_subcommand(0, 1);
  app.footer("Run 'weir SUBCOMMAND --help' for options and examples.\n\n" + describe_exit_codes());
}

// Returns them in the reverse order that CLI11 expects. CLI11 ends a subcommand at a "--" that
// follows a positional argument, as in "hydrate A..B -- PATH", so a needless "--" is dropped.
std::vector<std::string> list_arguments(int argument_count, char** arguments) {
  std::vector<std::string> words(arguments + std::min(argument_count, 1),
                                 arguments + argument_count);
  const auto separator = std::ranges::find(words, "--");
  const auto is_option = [](const std::string& word) { return word.starts_with('-'); };
  if (separator != words.end() && std::none_of(separator + 1, words.end(), is_option)) {
    words.erase(separator);
  }
  std::ranges::reverse(words);
  return words;
}

std::string describe_parse_error(const CLI::App& app, const CLI::ParseError& error) {
  const CLI::App* command = &app;
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
  }
  std::vector<std::string> names;
  for (const CLI::App* subcommand : command->get_subcommands({})) {
    if (!subcommand->get_group().empty()) {
      names.push_back(subcommand->get_name());
    }
  }
  const std::vector<std::string> words = app.remaining(true);
  if (names.empty() || words.empty() || words.front().starts_with('-')) {
    return escape_text(error.what());
  }
  return fmt::format("there is no subcommand {}{}; the choices are {}", quote_text(words.front()),
                     suggest_name(words.front(), names), fmt::join(names, ", "));
}

int run(int argument_count, char** arguments) {
  Console console;
  CLI::App app("Weir: a Git client that fetches only the file contents that you need", "weir");
  app.allow_windows_style_options(false);  // A path may start with '/'.
  try {
    configure(app, console);
    app.parse(list_arguments(argument_count, arguments));
    if (app.get_subcommands().empty()) {
      fmt::print(stderr, "{}", app.help());
      throw Error(ErrorCode::invalid_input, "a subcommand is required");
    }
    if (std::fflush(stdout) != 0) {
      throw_system_error("write", "standard output");
    }
    return EXIT_SUCCESS;
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    return console.report_error(Error(ErrorCode::invalid_input, "{}; run with --help for usage",
                                      describe_parse_error(app, error)));
  } catch (const Error& error) {
    return console.report_error(error);
  } catch (const std::system_error& error) {
    return console.report_error(Error(ErrorCode::io_failure, "{}", escape_text(error.what())));
  } catch (const std::exception& error) {
    return console.report_error(Error(ErrorCode::internal, "{}", escape_text(error.what())));
  }
}

}  // namespace
}  // namespace weir::cli

int main(int argument_count, char** arguments) {
  weir::keep_tbb_workers_until_exit();
  weir::initialize_process();
  // The default is standard output, which carries results and the reports that the daemon parses.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("weir"));
  return weir::cli::run(argument_count, arguments);
}
