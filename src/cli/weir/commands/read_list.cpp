#include "client/commands/read_list.h"

#include <nlohmann/json.hpp>

#include "cli/weir/commands.h"

namespace weir::cli {
namespace {

constexpr char kExamples[] = R"(Examples:
  make && weir read-list >build.reads
  weir clone --virtual --read-list build.reads URL game   on another machine)";

void run_read_list(Console& console) {
  const client::LocalRepository repository = client::LocalRepository::discover();
  const std::vector<std::string> paths = client::list_read_paths(repository.get_directory());
  if (console.prints_json) {
    console.print_result({{"paths", paths}}, "");
    return;
  }
  std::string text;
  for (const std::string& path : paths) {
    text += client::format_read_list_line(path) + '\n';
  }
  fmt::print("{}", text);
}

}  // namespace

void add_read_list_command(CLI::App& app, Console& console) {
  CLI::App* command = app.add_subcommand(
      "read-list", "Print the paths that this mount has read since its last sync");
  command->footer(kExamples);
  command->callback([&console] { run_read_list(console); });
}

}  // namespace weir::cli
