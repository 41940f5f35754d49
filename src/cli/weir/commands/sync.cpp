#include "client/commands/sync.h"

#include "cli/weir/read_list_option.h"
#include "cli/weir/reports.h"
#include "cli/weir/selection_options.h"

namespace weir::cli {
namespace {

constexpr char kExamples[] =
    R"(Local edits are kept, and unsubmitted commits move on top of the latest work. If the server has
changed one of their files, nothing changes and the paths are listed.

Examples:
  weir sync                   update the current branch
  weir sync release           switch to a branch and update it
  weir sync v2.1              detach HEAD at a tag or a commit id
  weir sync --profile audio   also change what is checked out
  weir sync --no-fetch main   offline, after 'weir hydrate'
  weir sync -f --clean refs/pull/7/head   on a build agent: discard all local work)";

struct Arguments {
  client::SyncRequest sync;
  SelectionOptions selection;
  bool removes_untracked_files = false;
  bool removes_ignored_files = false;
};

void run_sync(Arguments& arguments, Console& console) {
  client::SyncOptions& options = arguments.sync.checkout;
  options.selection = arguments.selection.read_selection();
  if (arguments.removes_untracked_files) {
    options.clean_mode = arguments.removes_ignored_files ? client::CleanMode::ignored_too
                                                         : client::CleanMode::untracked;
  }
  const auto [result, statistics] = client::sync(arguments.sync, console.get_progress());
  print_checkout(console, result, statistics, result.matches_remote);
}

}  // namespace

void add_sync_command(CLI::App& app, Console& console) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command =
      app.add_subcommand("sync", "Fetch a revision and move the working tree to it");
  command->add_option("revision", arguments->sync.checkout.revision,
                      "Branch, tag, other ref or commit; default: the current branch");
  arguments->selection.add_to(*command);
  add_read_list_option(*command, arguments->sync.read_list);
  CLI::Option* no_fetch = command->add_flag_callback(
      "--no-fetch", [arguments] { arguments->sync.checkout.fetches_refs = false; },
      "Use the branches and tags as they were last fetched");
  CLI::Option* force =
      command
          ->add_flag("-f,--force", arguments->sync.checkout.is_forced,
                     "End at the server's value. Discards edits, local commits of the branch, "
                     "stopped operations and Git's lock files, and runs no hooks")
          ->excludes(no_fetch);
  command
      ->add_flag("--drop-removed", arguments->sync.checkout.drops_removed_commits,
                 "Leave out the commits that a force-push has removed, and keep your own")
      ->excludes(force, no_fetch);
  CLI::Option* clean = command
                           ->add_flag("--clean", arguments->removes_untracked_files,
                                      "Also remove the untracked files that are not ignored")
                           ->needs(force);
  command
      ->add_flag("--clean-ignored", arguments->removes_ignored_files,
                 "Also remove the ignored files, and empty the output directories")
      ->needs(clean);
  command
      ->add_flag("--no-flush", arguments->sync.skips_flush,
                 "Return before the disk has the files. After a power loss, only another forced "
                 "sync repairs them")
      ->needs(force);
  command->add_flag_function(
      "--recurse-submodules,!--no-recurse-submodules",
      [arguments](int64_t count) { arguments->sync.recurses_submodules = count > 0; },
      "Initialize and update the submodules; default: submodule.recurse");
  command->footer(kExamples);
  command->callback([arguments, &console] { run_sync(*arguments, console); });

  const auto marker_size = std::make_shared<uint64_t>();
  CLI::App* flusher =
      app.add_subcommand(std::string(client::kFileFlusherCommand), "The flush after --no-flush")
          ->group("");
  flusher->add_option("marker-size", *marker_size)->required();
  flusher->callback([marker_size] { client::run_file_flusher(*marker_size); });
}

}  // namespace weir::cli
