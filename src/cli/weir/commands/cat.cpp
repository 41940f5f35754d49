#include "client/commands/cat.h"

#include "cli/weir/commands.h"
#include "platform/process.h"

namespace weir::cli {
namespace {

constexpr char kExamples[] = R"(Examples:
  weir cat v2.1:src/main.cpp
  weir cat HEAD~3:./notes.txt   a path from the current directory
  weir cat 3b18e512dba79e4c8300dd08aeb37f8e728b8dad)";

void run_cat(const std::string& name) {
  client::Progress no_progress;  // Bars would mix with the content on a terminal.
  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher(repository, no_progress);
  File standard_output = open_standard_output();
  BufferedSink output(standard_output);
  client::write_object(repository, fetcher, name, get_current_directory(), output);
  output.flush();
}

}  // namespace

void add_cat_command(CLI::App& app, Console& /*console*/) {
  const auto name = std::make_shared<std::string>();
  CLI::App* command =
      app.add_subcommand("cat", "Print a file or an object, fetching it if necessary");
  command->add_option("object", *name, "Object id or REVISION:PATH")->required();
  command->footer(kExamples);
  command->callback([name] { run_cat(*name); });
}

}  // namespace weir::cli
