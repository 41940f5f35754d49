#include <nlohmann/json.hpp>

#include "cli/weir/commands.h"
#include "client/commands/workspace_lock.h"
#include "client/virtual/file_monitor_hook.h"
#include "client/virtual/mount_client.h"
#include "client/virtual/output_directories.h"
#include "client/virtual/output_migration.h"
#include "platform/environment.h"
#include "platform/file_system.h"
#include "util/text.h"

namespace weir::cli {
namespace {

constexpr char kMountExamples[] =
    R"(Every other command also mounts the workspace that it runs in.

Examples:
  weir mount game              after a reboot, or after the daemon was killed)";

constexpr char kUnmountExamples[] = R"(Edits, staged changes and commits stay in the directory.

Examples:
  weir unmount game && rm -rf game)";

constexpr std::string_view kFileMonitorVersion = "2";

// A shell inside a mount that has been replaced still knows the path.
Path find_shell_directory() {
  std::error_code unreachable;
  const Path path = std::filesystem::current_path(unreachable);
  return unreachable ? Path(find_environment_variable("PWD").value_or("/")) : path;
}

Path make_absolute(const Path& path) {
  const Path normal =
      (path.is_absolute() ? path : find_shell_directory() / path).lexically_normal();
  return normal.has_filename() ? normal : normal.parent_path();
}

client::VirtualWorkspace find_workspace(const std::string& directory) {
  const std::optional<client::VirtualWorkspace> workspace =
      client::VirtualWorkspace::find(make_absolute(directory));
  if (!workspace) {
    throw Error(ErrorCode::not_found, "{} is not in a virtual workspace", quote_text(directory));
  }
  return *workspace;
}

void run_mount(const std::string& directory, Console& console) {
  client::VirtualWorkspace::restore_marker(make_absolute(directory));
  const client::VirtualWorkspace workspace = find_workspace(directory);
  client::mount_workspace(workspace);
  client::LocalRepository repository(client::GitDirectory::open(workspace.work_tree));
  client::ObjectFetcher fetcher(repository, console.get_progress());
  const client::WorkspaceLock lock(repository, fetcher);  // Completes an interrupted sync.
  client::migrate_linked_outputs(repository, console.get_progress());
  client::create_output_directories(repository);
  console.print_result({{"path", workspace.work_tree}, {"mounted", true}},
                       fmt::format("{} is mounted.", quote_text(workspace.work_tree.string())));
}

void run_unmount(const std::string& directory, bool is_forced, Console& console) {
  const client::VirtualWorkspace workspace = find_workspace(directory);
  std::ignore = change_directory("/");  // Otherwise this process may keep the mount busy.
  client::unmount_workspace(workspace, is_forced);
  console.print_result({{"path", workspace.work_tree}, {"mounted", false}},
                       fmt::format("{} is unmounted.", quote_text(workspace.work_tree.string())));
}

// Git looks at every file if the hook fails.
void run_file_monitor(const std::string& version, const std::string& token) {
  const std::optional<Bytes> output =
      version == kFileMonitorVersion ? client::list_changed_paths(find_shell_directory(), token)
                                     : std::nullopt;
  if (!output) {
    std::_Exit(EXIT_FAILURE);
  }
  std::fwrite(output->data(), 1, output->size(), stdout);
}

}  // namespace

void enter_directory(const Path& directory, bool mounts_workspace) {
  const Path path = make_absolute(directory);
  const bool has_mounted = mounts_workspace && client::recover_workspace(path);
  const bool needs_path = has_mounted || client::is_mount_dead(".");
  if (const std::error_code error = change_directory(needs_path ? path : directory);
      error && directory != ".") {
    throw Error(ErrorCode::invalid_input, "cannot change to directory {}: {}",
                quote_text(directory.string()), error.message());
  }
}

void add_mount_commands(CLI::App& app, Console& console) {
  const auto directory = std::make_shared<std::string>(".");
  CLI::App* mount = app.add_subcommand("mount", "Mount a virtual workspace");
  mount->add_option("directory", *directory, "Default: the current one");
  mount->footer(kMountExamples);
  mount->callback([directory, &console] { run_mount(*directory, console); });

  const auto is_forced = std::make_shared<bool>();
  CLI::App* unmount = app.add_subcommand("unmount", "Unmount a virtual workspace");
  unmount->add_option("directory", *directory, "Default: the current one");
  unmount->add_flag("-f,--force", *is_forced, "Even if it is in use; its open files then fail");
  unmount->footer(kUnmountExamples);
  unmount->callback([=, &console] { run_unmount(*directory, *is_forced, console); });

  const auto arguments = std::make_shared<std::array<std::string, 2>>();
  CLI::App* monitor = app.add_subcommand("fsmonitor", "Git's fsmonitor hook")->group("");
  monitor->add_option("version", arguments->front())->required();
  monitor->add_option("token", arguments->back());
  monitor->callback([arguments] { run_file_monitor(arguments->front(), arguments->back()); });
}

}  // namespace weir::cli
