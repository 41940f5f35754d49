#include <fmt/ranges.h>

#include "cli/weir/commands.h"
#include "cli/weir/reports.h"
#include "client/commands/after_checkout.h"
#include "client/commands/sync_checkout.h"
#include "client/commands/workspace_lock.h"
#include "client/store/paths.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/sparse/profiles.h"
#include "platform/file_names.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr char kExamples[] =
    R"(A profile is a committed file .weir/profiles/NAME with one directory or "%include NAME" a line.

Examples:
  weir profile list
  weir profile show engine
  weir profile switch engine
  weir profile add audio --directory tools/editor
  weir profile switch --full)";

struct Arguments {
  std::vector<std::string> names;
  std::vector<std::string> directories;
  bool is_full = false;

  client::Selection get_selection() const {
    return is_full ? client::Selection()
                   : client::Selection{names, git::SparseProfile::from_directories(directories)};
  }
};

// The profiles of HEAD, and the working tree's current choice among them.
struct ProfileView {
  explicit ProfileView(Console& console)
      : repository(client::LocalRepository::discover()),
        fetcher(repository, console.get_progress()),
        reader(repository, fetcher),
        catalog(reader,
                client::read_commit_tree(repository, fetcher,
                                         client::resolve_revision(repository, fetcher, "HEAD"))),
        current(client::read_sparse_state(repository).value_or(client::SparseState())) {}

  client::LocalRepository repository;
  client::ObjectFetcher fetcher;
  const client::FetchingReader reader;
  const client::ProfileCatalog catalog;
  const client::SparseState current;
};

void list_profiles(Console& console) {
  const ProfileView view(console);
  const std::vector<std::string> names = view.catalog.list_names();
  const std::vector<std::string>& active = view.current.selection.profile_names;
  std::vector<std::string> lines;
  lines.reserve(names.size());
  for (const std::string& name : names) {
    lines.push_back((std::ranges::count(active, name) > 0 ? "* " : "  ") + escape_text(name));
  }
  console.print_result({{"profiles", names}, {"active", active}},
                       lines.empty()
                           ? fmt::format("HEAD has no file in {}/.", client::kProfileDirectory)
                           : fmt::format("{}", fmt::join(lines, "\n")));
}

void show_profiles(const Arguments& arguments, Console& console) {
  const ProfileView view(console);
  client::SparseState state = view.current;
  if (!arguments.names.empty()) {
    state = {arguments.get_selection(), view.catalog.resolve(arguments.get_selection())};
  }
  view.catalog.warn_of_missing_directories(state.cone, console.get_progress());
  console.print_result(to_json(state),
                       state.cone.is_full()
                           ? "."
                           : fmt::format("{}", fmt::join(state.cone.get_directories(), "\n")));
}

void change_profiles(Arguments& arguments, bool keeps_current, Console& console) {
  if (arguments.names.empty() && arguments.directories.empty() && !arguments.is_full) {
    throw Error(ErrorCode::invalid_input, "name a profile or pass --directory");
  }
  client::LocalRepository repository = client::LocalRepository::discover();
  client::ObjectFetcher fetcher(repository, console.get_progress());
  const client::WorkspaceLock lock(repository, fetcher);
  for (std::string& directory : arguments.directories) {
    directory = normalize_separators(directory);
    if (client::is_from_current_directory(directory)) {
      directory = "./" + repository.get_relative_path(get_current_directory() / directory);
    }
  }
  // A stored selection may outlive a directory, but one that is typed here is a mistake.
  const ProfileView view(console);
  const auto missing = view.catalog.describe_missing_directories(
      git::SparseProfile::from_directories(arguments.directories));
  if (!missing.empty()) {
    throw Error(ErrorCode::not_found, "the commit does not have these directories:{}",
                format_list(missing));
  }
  client::Selection selection = client::Selection::create_empty();
  if (keeps_current) {
    const std::optional<client::SparseState> current = client::read_sparse_state(repository);
    if (!current) {
      throw Error(ErrorCode::invalid_input,
                  "the sparse patterns are not in cone form; use 'weir profile switch'");
    }
    selection = current->selection;
  }
  selection.add(arguments.get_selection());
  const client::CheckoutResult result =
      client::sync_checkout(repository, fetcher, {"HEAD", selection});
  client::sync_submodules(repository, result, {}, std::nullopt, console.get_progress());
  print_checkout(console, result, fetcher.get_remote_statistics());
}

}  // namespace

void add_profile_command(CLI::App& app, Console& console) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand("profile", "List, show and change what is checked out");
  command->require_subcommand(1);
  command->footer(kExamples);
  command->add_subcommand("list", "List the profiles of HEAD; * marks the active ones")
      ->callback([&console] { list_profiles(console); });
  CLI::App* show =
      command->add_subcommand("show", "Print the directories of profiles, or the current ones");
  CLI::App* add = command->add_subcommand("add", "Check out more, fetching only the difference");
  CLI::App* change =
      command->add_subcommand("switch", "Check out these instead, without moving HEAD");
  for (CLI::App* subcommand : {show, add, change}) {
    subcommand->add_option("names", arguments->names, "Profile names");
  }
  for (CLI::App* subcommand : {add, change}) {
    subcommand
        ->add_option("-d,--directory", arguments->directories,
                     "A directory from the root, or from here with ./; may be repeated")
        ->allow_extra_args(false);
  }
  change->add_flag("--full", arguments->is_full, "Check out the whole tree")
      ->excludes("names", "--directory");
  show->callback([arguments, &console] { show_profiles(*arguments, console); });
  add->callback([arguments, &console] { change_profiles(*arguments, true, console); });
  change->callback([arguments, &console] { change_profiles(*arguments, false, console); });
}

}  // namespace weir::cli
