#include "client/daemon/daemon.h"

#include <sys/stat.h>

#include <list>
#include <nlohmann/json.hpp>

#include "cli/weir/commands.h"
#include "cli/weir/daemon_services.h"
#include "client/auth/git_authenticator.h"
#include "client/auth/git_credential.h"
#include "client/daemon/daemon_client.h"
#include "client/daemon/workspace_registry.h"
#include "client/following/follow_service.h"
#include "client/following/follower_process.h"
#include "client/promises/pins.h"
#include "client/store/paths.h"
#include "client/swarm/piece_server.h"
#include "client/virtual/mount_process.h"
#include "client/virtual/mount_service.h"
#include "platform/child_process.h"
#include "platform/memory_limit.h"
#include "platform/pinned_directory.h"
#include "platform/process.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr char kExamples[] =
    R"(Commands start the daemon when they need it, and it ends when it has no work left.

Examples:
  weir --json daemon status
  weir daemon stop             also unmounts every virtual workspace)";

// A workspace delays the next one for at most this long.
constexpr std::chrono::seconds kNextWorkspaceDelay{5};
// A command that runs for this long after the last one has started is killed.
constexpr std::chrono::minutes kWorkspaceCommandTimeout{10};
constexpr Milliseconds kExitPollInterval{10};

// The daemon reads standard output to its end.
void send_report(std::string_view report) {
  fmt::print("{}", report);
  std::ignore = std::freopen("/dev/null", "w", stdout);
}

void serve_mount(const Path& work_tree, mode_t umask) {
  ::umask(umask);
  limit_allocator_retention();
  client::enable_credential_renewal();
  client::enable_credential_helper_timeout();
  try {
    const auto workspace = client::VirtualWorkspace::find_at(work_tree);
    if (!workspace) {
      throw Error(ErrorCode::not_found, "{} is not a virtual workspace",
                  quote_text(work_tree.string()));
    }
    client::run_mount_process(*workspace, [] { send_report(client::kMountReadyReport); });
    send_report(client::kMountReadyReport);
  } catch (const std::exception& error) {
    send_report(fmt::format("{} {}", to_string(to_error(error).get_code()), error.what()));
    fmt::print(stderr, "{}\n", error.what());
    std::_Exit(EXIT_FAILURE);  // Threads of the mount may be running.
  }
}

// Returns the time until the daemon's next renewal, or zero if it needs none.
Milliseconds renew_pins(const client::GitDirectory& directory, bool is_mounted, Console& console) {
  client::enable_credential_renewal();
  client::LocalRepository repository(directory);
  if (!repository.get_remote_setting("promisor")) {
    return {};
  }
  client::ObjectFetcher fetcher(repository, console.get_progress());
  fetcher.disable_node_file_updates();
  const std::chrono::seconds retention = fetcher.list_remote_refs({{"HEAD"}}).retention;
  return client::renew_pins_in_background(repository, fetcher, retention) || is_mounted
             ? std::max(client::get_renewal_interval(retention), Milliseconds(1))
             : Milliseconds();
}

// An unmount moves the Git directory that such a worktree names. The renewal for the workspace
// itself covers all of its worktrees.
bool is_worktree_of_unmounted_workspace(const Path& work_tree) {
  constexpr std::string_view kPrefix = "gitdir: ";
  const Bytes text = is_regular_file(work_tree / ".git") ? read_file(work_tree / ".git") : "";
  if (!text.starts_with(kPrefix)) {
    return false;
  }
  const Path git_directory = work_tree / split_trimmed_lines(text).front().substr(kPrefix.size());
  const auto is_outer_name = [](const Path& name) {
    return client::is_outer_git_directory_name(name.string());
  };
  return std::ranges::any_of(git_directory.list_names(), is_outer_name) &&
         try_get_entry_type(git_directory) == FileType::absent;
}

// The workspace may have been removed. A virtual one may be mounted or unmounted meanwhile, so no
// process enters its mount.
Milliseconds renew_pins(const Path& work_tree, Console& console) {
  if (const auto workspace = client::VirtualWorkspace::find_at(work_tree)) {
    const PinnedDirectory git_directory(workspace->find_git_directory_from_outside());
    return renew_pins(client::open_pinned_git_directory(git_directory.get_path()),
                      client::is_mount_live(work_tree), console);
  }
  return exists(work_tree / ".git") && !is_worktree_of_unmounted_workspace(work_tree)
             ? renew_pins(client::GitDirectory::open(work_tree), /*is_mounted=*/false, console)
             : Milliseconds();
}

// Runs `weir ARGUMENTS WORK_TREE` for each workspace, as the command that registered it was run.
void run_for_each_workspace(const client::WorkspaceRegistry& registry,
                            std::vector<std::string> arguments, Console& console) {
  arguments.insert(arguments.begin(), get_weir_program_path());
  std::vector<std::string> completed;
  std::vector<std::string> failed;
  const auto report_missing = [&](const Path& work_tree) {
    console.get_progress().warn(
        fmt::format("cannot find the workspace that was at {}; if you moved it, run 'weir fetch' "
                    "in it, or its pins expire",
                    quote_text(work_tree.string())));
  };
  const File null_device = File::open("/dev/null", OpenMode::read_write);
  std::list<std::pair<Path, ChildProcess>> commands;
  for (const client::RegisteredWorkspace& workspace : registry.list_workspaces(report_missing)) {
    ProcessOptions options{.arguments = arguments,
                           .added_environment = workspace.environment,
                           .input_descriptor = null_device.get_descriptor(),
                           .output_descriptor = null_device.get_descriptor()};
    options.arguments.push_back(workspace.work_tree);
    options.added_environment.emplace_back("GIT_TERMINAL_PROMPT=0");
    ::umask(workspace.umask);
    ChildProcess& process = commands.emplace_back(workspace.work_tree, options).second;
    poll_until([&] { return process.check_exit().has_value(); }, kNextWorkspaceDelay,
               kExitPollInterval);
  }
  const Deadline deadline = get_deadline_after(kWorkspaceCommandTimeout);
  for (auto& [work_tree, process] : commands) {
    while (!process.check_exit() && Clock::now() < deadline) {
      std::this_thread::sleep_for(kExitPollInterval);
    }
    const std::optional<ProcessExit> exit = process.check_exit();
    if (!exit) {
      console.get_progress().warn(fmt::format("the command for {} has not ended within {} minutes",
                                              quote_text(work_tree.string()),
                                              kWorkspaceCommandTimeout.count()));
    }
    (exit && exit->code == 0 ? completed : failed).push_back(work_tree);
  }
  if (!failed.empty()) {
    throw Error(ErrorCode::unavailable, "the errors above concern these workspaces:{}",
                format_list(failed));
  }
  console.print_result({{"workspaces", completed}}, completed.empty()
                                                        ? "No workspace is registered."
                                                        : "Done for:" + format_list(completed));
}

// The systemd user units run these.
void add_maintenance_commands(CLI::App& command, Console& console) {
  command.add_subcommand("restore-mounts", "Mount what was mounted before a reboot")
      ->callback([&console] {
        run_for_each_workspace(client::WorkspaceRegistry::open_mounts(), {"mount"}, console);
      });
  const auto work_tree = std::make_shared<std::string>();
  CLI::App* pins = command.add_subcommand("renew-pins", "Renew the pins of all your workspaces");
  // With `directory`, which the daemon passes, it renews that workspace's pins and prints the
  // interval until the next renewal.
  pins->add_option("directory", *work_tree)->group("");
  pins->callback([work_tree, &console] {
    if (work_tree->empty()) {
      const auto registry = client::WorkspaceRegistry::open_workspaces();
      registry.add_relocated_workspaces();
      run_for_each_workspace(registry, {"daemon", "renew-pins"}, console);
    } else {
      fmt::print("{}", renew_pins(*work_tree, console).count());
    }
  });
}

// A hidden subcommand, which only the daemon runs.
void add_serve_mount_command(CLI::App& command) {
  const auto work_tree = std::make_shared<std::string>();
  const auto umask = std::make_shared<mode_t>();
  CLI::App* mount = command.add_subcommand("serve-mount")->group("");
  mount->add_option("directory", *work_tree)->required();
  mount->add_option("umask", *umask)->required();
  mount->callback([=] { serve_mount(*work_tree, *umask); });
}

// A hidden subcommand, which only the daemon runs.
void add_follow_command(CLI::App& command) {
  const auto work_tree = std::make_shared<std::string>();
  const auto workspace_id = std::make_shared<std::string>();
  const auto umask = std::make_shared<mode_t>();
  CLI::App* follow = command.add_subcommand("follow")->group("");
  follow->add_option("directory", *work_tree)->required();
  follow->add_option("id", *workspace_id)->required();
  follow->add_option("umask", *umask)->required();
  follow->callback([=] {
    ::umask(*umask);
    limit_allocator_retention();
    client::run_follower_process(*work_tree, *workspace_id);
  });
}

}  // namespace

client::DaemonServices create_daemon_services(client::LocalServer& server) {
  client::DaemonServices services;
  auto pins = std::make_unique<client::PinRenewalService>(server);
  services.push_back(std::make_unique<client::MountService>(server, *pins));
  services.push_back(std::move(pins));
  services.push_back(std::make_unique<client::FollowService>(server));
  services.push_back(client::create_piece_server(server));
  return services;
}

void add_daemon_subcommands(CLI::App& command, Console& console) {
  add_maintenance_commands(command, console);
  add_serve_mount_command(command);
  add_follow_command(command);
  command.footer(kExamples);
}

}  // namespace weir::cli
