#include "client/commands/clone.h"

#include "cli/weir/read_list_option.h"
#include "cli/weir/reports.h"
#include "cli/weir/selection_options.h"
#include "client/commands/agent_clone.h"
#include "client/daemon/workspace_registry.h"
#include "client/following/follow_client.h"
#include "client/store/paths.h"

namespace weir::cli {
namespace {

constexpr char kExamples[] = R"(Examples:
  weir clone https://git.example.com/game.git game
  weir clone https://git.example.com/game.git game --profile engine
  weir clone https://git.example.com/game.git game --filter blob:limit=64k --branch release
  weir clone https://git.example.com/game.git game --depth 1
  weir clone https://git.example.com/game.git game --agent --profile engine)";

struct Arguments {
  client::CloneOptions clone;
  std::optional<std::string> directory;
  SelectionOptions selection;
  std::optional<std::string> read_list;
  client::AgentOverrides overrides;  // The depth and the filter also apply without --agent.
};

void run_clone(Arguments& arguments, Console& console) {
  client::CloneOptions& options = arguments.clone;
  const Path name = get_base_name(options.url.substr(options.url.rfind(':') + 1));
  options.destination =
      arguments.directory.value_or(name.extension() == ".git" ? name.stem() : name);
  options.selection = arguments.selection.read_selection().value_or(client::Selection());
  if (options.is_agent) {
    client::apply_agent_defaults(arguments.overrides, client::Config::load_global(), options);
  } else if (arguments.overrides.depth == 0) {
    throw Error(ErrorCode::invalid_input,
                "--depth 0 needs --agent; without --depth a clone has the whole history");
  } else {
    options.filter = arguments.overrides.filter.value_or(options.filter);
    options.depth = arguments.overrides.depth.value_or(0);
  }
  if (options.filter == "none") {
    options.filter.clear();
  }
  const std::optional<client::ReadList> read_list(arguments.read_list);
  const client::CloneResult result = client::clone(options, console.get_progress());
  if (read_list && options.is_virtual) {
    client::LocalRepository repository(client::GitDirectory::open(options.destination));
    client::ObjectFetcher fetcher(repository, console.get_progress());
    read_list->start_prefetch(repository, fetcher);
  }
  client::WorkspaceRegistry::open_workspaces().add_workspace(canonical(options.destination));
  client::write_registered_id(canonical(options.destination));
  if (!options.follow_patterns.empty() ||
      !client::Config::load_global().list("weir.follow").empty()) {
    client::request_following(
        client::LocalRepository(client::GitDirectory::open(options.destination)),
        console.get_progress());
  }
  print_checkout(console, result.checkout, result.statistics);
}

void add_agent_options(CLI::App& command, Arguments& arguments) {
  client::AgentOverrides& overrides = arguments.overrides;
  CLI::Option* is_agent = command.add_flag(
      "--agent", arguments.clone.is_agent,
      "For a build agent: depth 1, only the profile's trees, a sparse index, no second copy of the "
      "files, and 30 minutes of retries");
  command
      .add_flag_callback(
          "--keep-blobs", [&] { overrides.keeps_blobs = true; },
          "Store the agent's files in .git too")
      ->needs(is_agent);
  command.add_option("--retry-timeout", overrides.retry_timeout, "The agent's weir.retryTimeout")
      ->type_name("DURATION")
      ->needs(is_agent);
}

}  // namespace

void add_clone_command(CLI::App& app, Console& console) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command =
      app.add_subcommand("clone", "Create a workspace: all history, and the files of one commit");
  command->add_option("url", arguments->clone.url, "URL of the repository on any node")->required();
  command->add_option("directory", arguments->directory,
                      "New or empty directory; default: the repository's name");
  command
      ->add_option("--filter", arguments->overrides.filter,
                   "Git filter for the history: blob:none, blob:limit=SIZE, tree:DEPTH, "
                   "sparse:oid=BLOB, combine:A+B, or none for every object")
      ->type_name("SPEC")
      ->default_str(arguments->clone.filter);
  command
      ->add_option(
          "--depth", arguments->overrides.depth,
          "Fetch only the last N commits of the one branch, tag or commit; 0 is the whole history")
      ->type_name("N")
      ->check(CLI::Range(0, INT32_MAX).description(""));
  add_agent_options(*command, *arguments);
  command->add_flag_function(
      "--sparse-index,!--no-sparse-index",
      [arguments](int64_t count) { arguments->clone.has_sparse_index = count > 0; },
      "Make Git's commands follow the profile's size, and require Git 2.56; default: with a "
      "profile, for each Git from 2.56 on");
  arguments->selection.add_to(*command);
  add_read_list_option(*command, arguments->read_list);
  command
      ->add_option("--follow", arguments->clone.follow_patterns,
                   "Fetch this ref, or a pattern such as 'topic/*', ahead in the background; "
                   "repeatable")
      ->type_name("REF")
      ->allow_extra_args(false);
  command->add_flag("--no-flush", arguments->clone.skips_flush,
                    "For build agents: return before the disk has the files");
  CLI::Option* is_virtual =
      command->add_flag("--virtual", arguments->clone.is_virtual,
                        "Mount the files, and download each when it is first read");
  command
      ->add_option("--output-directory", arguments->clone.output_directories,
                   "Create this directory, which Git ignores and --clean keeps; repeatable")
      ->type_name("PATH")
      ->allow_extra_args(false)
      ->needs(is_virtual);
  CLI::Option* branch =
      command->add_option("-b,--branch", arguments->clone.branch, "Check out this branch or tag")
          ->type_name("NAME");
  command->add_option("--revision", arguments->clone.revision, "Detach HEAD at this full commit id")
      ->type_name("OID")
      ->excludes(branch);
  command->add_flag_function(
      "--recurse-submodules,!--no-recurse-submodules",
      [arguments](int64_t count) { arguments->clone.recurses_submodules = count > 0; },
      "Also clone the submodules; default: submodule.recurse");
  command->footer(kExamples);
  command->callback([arguments, &console] { run_clone(*arguments, console); });
}

}  // namespace weir::cli
