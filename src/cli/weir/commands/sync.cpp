#include "client/commands/sync.h"

#include "cli/weir/read_list_option.h"
#include "cli/weir/reports.h"
#include "cli/weir/selection_options.h"
#include "client/commands/after_checkout.h"
#include "client/commands/clone_builder.h"
#include "client/commands/workspace_lock.h"
#include "client/daemon/daemon_client.h"
#include "client/following/follow_client.h"
#include "client/store/lock_file.h"
#include "client/virtual/state/layout.h"
#include "client/workspace/checkout/preconditions.h"

namespace weir::cli {
namespace {

constexpr char kExamples[] =
    R"(Local edits are kept. If one would be overwritten, nothing changes and the paths are listed.

Examples:
  weir sync                   fast-forward the current branch
  weir sync release           switch to a branch and fast-forward it
  weir sync v2.1              detach HEAD at a tag or a commit id
  weir sync --profile audio   also change what is checked out
  weir sync --no-fetch main   offline, after 'weir hydrate'
  weir sync -f --clean refs/pull/7/head   on a build agent: discard all local work)";

struct Arguments {
  client::SyncOptions sync;
  SelectionOptions selection;
  std::optional<std::string> read_list;
  bool cleans = false;
  bool cleans_ignored = false;
  bool skips_flush = false;
  std::optional<bool> recurses_submodules;
};

void run_sync(Arguments& arguments, Console& console) {
  arguments.sync.selection = arguments.selection.read_selection();
  const std::optional<client::ReadList> read_list(arguments.read_list);
  if (arguments.cleans) {
    arguments.sync.clean_mode =
        arguments.cleans_ignored ? client::CleanMode::ignored_too : client::CleanMode::untracked;
  }
  client::LocalRepository repository =
      client::LocalRepository::discover(/*allows_unproven_files=*/arguments.sync.is_forced);
  client::check_clone_mountable(repository.get_directory());
  if (arguments.cleans) {
    client::check_case_not_ignored(repository.get_directory(), repository.get_config());
  }
  client::ObjectFetcher fetcher(repository, console.get_progress());
  // It needs the workspace's lock, since another weir command may be running Git.
  const auto remove_git_locks = [&] {
    client::force_remove_git_locks(repository.get_directory(), [&](std::string_view message) {
      console.get_progress().warn(message);
    });
    repository.get_refs().remove_empty_refs();
  };
  bool has_removed_locks = false;
  if (arguments.sync.is_forced) {
    repository.disable_hooks();
    if (const auto lock = client::try_lock_workspace(repository.get_directory())) {
      remove_git_locks();  // A WorkspaceLock may write the configuration.
      has_removed_locks = true;
    }
  }
  std::optional<client::FlushMarker> marker;  // A deferred flush starts after all other writes.
  const client::SyncResult result = [&] {
    const client::WorkspaceLock lock(repository, fetcher,
                                     arguments.sync.is_forced ? client::LockPurpose::force_checkout
                                                              : client::LockPurpose::change);
    if (arguments.sync.is_forced && !has_removed_locks) {
      remove_git_locks();
    }
    if (!arguments.sync.revision || !arguments.sync.selection) {
      client::check_clone_checked_out(repository);
    }
    const client::GitDirectory& directory = repository.get_directory();
    marker.emplace(directory, client::FlushMarker::Options{
                                  .skips_flush = arguments.skips_flush &&
                                                 !client::is_virtual_workspace(directory),
                                  .is_forced = arguments.sync.is_forced,
                                  .weir_program = client::get_weir_program_path()});
    arguments.sync.flush_mode = marker->get_mode();
    if (arguments.sync.flush_mode == client::FlushMode::repair) {
      console.get_progress().warn(
          "checking every file, since a sync with --no-flush may not have reached the disk");
    }
    client::SyncResult synced = client::sync(repository, fetcher, arguments.sync);
    marker->finish();
    if (read_list) {
      read_list->start_prefetch(repository, fetcher);
    }
    client::sync_submodules(repository, synced, arguments.sync, arguments.recurses_submodules,
                            console.get_progress());
    return synced;
  }();
  client::run_sync_hooks(repository, result, arguments.sync);
  client::request_following(repository, console.get_progress());
  print_checkout(console, result, fetcher.get_remote_statistics(), result.matches_remote);
}

}  // namespace

void add_sync_command(CLI::App& app, Console& console) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command =
      app.add_subcommand("sync", "Fetch a revision and move the working tree to it");
  command->add_option("revision", arguments->sync.revision,
                      "Branch, tag, other ref or commit; default: the current branch");
  arguments->selection.add_to(*command);
  add_read_list_option(*command, arguments->read_list);
  CLI::Option* no_fetch = command->add_flag_callback(
      "--no-fetch", [arguments] { arguments->sync.fetches_refs = false; },
      "Use the branches and tags as they were last fetched");
  CLI::Option* force =
      command
          ->add_flag("-f,--force", arguments->sync.is_forced,
                     "End at the server's value. Discards edits, local commits of the branch, "
                     "stopped operations and Git's lock files, and runs no hooks")
          ->excludes(no_fetch);
  CLI::Option* clean = command
                           ->add_flag("--clean", arguments->cleans,
                                      "Also remove the untracked files that are not ignored")
                           ->needs(force);
  command
      ->add_flag("--clean-ignored", arguments->cleans_ignored,
                 "Also remove the ignored files, and empty the output directories")
      ->needs(clean);
  command
      ->add_flag("--no-flush", arguments->skips_flush,
                 "Return before the disk has the files. After a power loss, only another forced "
                 "sync repairs them")
      ->needs(force);
  command->add_flag_function(
      "--recurse-submodules,!--no-recurse-submodules",
      [arguments](int64_t count) { arguments->recurses_submodules = count > 0; },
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
