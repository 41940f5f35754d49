#include "client/virtual/state/locked_workspace.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "client/store/staged_file.h"
#include "platform/file_system.h"
#include "platform/linux/system_call.h"
#include "platform/random.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::chrono::seconds kLockTimeout{30};

void move_durably(const Path& source, const Path& destination) {
  publish_file(source, destination);
  sync_directory(destination.parent_path());
  sync_directory(source.parent_path());
}

// The holder of the lock may move the directory between the two steps.
PinnedDirectory open_git_directory(const VirtualWorkspace& workspace) {
  return retry_on_error(
      {.max_attempt_count = 3},
      [](const Error& error) { return error.get_code() == ErrorCode::io_failure; },
      [&] { return PinnedDirectory(workspace.find_git_directory()); });
}

bool is_below_working_tree(const Path& path) {
  std::error_code error;
  for (Path directory = path; directory.has_relative_path();) {
    directory = directory.parent_path();
    if (exists(directory / ".git", error)) {
      return true;
    }
  }
  return false;
}

// The working tree's mode and .git file do not cover the Git directory at `destination`. So it gets
// a mode of its own, and a repository around it must neither stage nor clean it. `git clean -x`
// spares only a directory whose .git names a repository. An unmounted workspace may be moved into
// a repository, so an inner Git directory, which is below the marker, always has that.
void protect_git_directory(const Path& git_dir, const Path& destination) {
  const auto create_file = [&](const char* name, ByteView content) {
    if (!exists(git_dir / name)) {
      write_file_atomically(git_dir / name, content);
    }
  };
  try {
    std::filesystem::permissions(git_dir, std::filesystem::perms::owner_all);
    create_file(".gitignore", "*\n");
    if (is_below_working_tree(destination)) {
      create_file(".git", "gitdir: .\n");
    } else {
      remove_file(git_dir / ".git");
    }
  } catch (const std::runtime_error& error) {
    // A full disk must not prevent the mount, through which the user frees space.
    spdlog::warn("{}", error.what());
  }
}

}  // namespace

LockedWorkspace::LockedWorkspace(VirtualWorkspace workspace, PinnedDirectory git_directory,
                                 File lock)
    : workspace_(std::move(workspace)),
      git_directory_(std::move(git_directory)),
      lock_(std::move(lock)) {}

std::optional<LockedWorkspace> LockedWorkspace::lock(
    const VirtualWorkspace& workspace,
    absl::FunctionRef<bool(const VirtualStatePaths&)> should_abort) {
  PinnedDirectory git_directory = open_git_directory(workspace);
  const VirtualStatePaths paths(git_directory.get_path());
  File lock = open_with_flags(paths.root, O_RDONLY | O_DIRECTORY);
  RetrySchedule schedule(
      {.timeout = kLockTimeout, .first_delay = Milliseconds(1), .max_delay = Milliseconds(50)});
  while (!lock.try_lock()) {
    if (should_abort(paths)) {
      return std::nullopt;
    }
    if (!schedule.wait_for_next_attempt()) {
      throw Error(ErrorCode::conflict, "the mount process of {} does not end",
                  quote_text(workspace.work_tree.string()));
    }
  }
  return LockedWorkspace(workspace, std::move(git_directory), std::move(lock));
}

VirtualWorkspace LockedWorkspace::locate() const {
  return {mount_point_ ? mount_point_->read_location() : workspace_.work_tree, workspace_.name};
}

VirtualStatePaths LockedWorkspace::locate_paths() const {
  return VirtualStatePaths(git_directory_.read_location());
}

void LockedWorkspace::move_git_directory_out() const {
  const VirtualWorkspace workspace = locate();
  const Path outer = workspace.get_outer_git_directory();
  protect_git_directory(git_directory_.get_path(), outer);
  if (git_directory_.read_location() == outer) {
    return;
  }
  // A Git that ran during the unmount may have created directories and files at the old path.
  if (is_directory(std::filesystem::symlink_status(outer)) && !exists(outer / "config") &&
      !exists(VirtualStatePaths(outer).control)) {
    const Path stray = get_paths().root / fmt::format("stray-{:016x}", generate_nonce());
    move_durably(outer, stray);
    spdlog::warn("moved {}, which is no repository, to {} in the Git directory",
                 quote_text(outer.string()),
                 quote_text(stray.lexically_relative(get_paths().git_dir).string()));
  }
  if (exists(outer)) {
    throw Error(ErrorCode::conflict,
                "{} belongs to a copy of {}, and two copies cannot be mounted in one directory; "
                "run 'weir unmount' on the other, or move this one to another directory",
                quote_text(outer.string()), quote_text(workspace.work_tree.string()));
  }
  try {
    move_durably(git_directory_.read_location(), outer);
  } catch (const Error& error) {
    throw Error(error.get_code(),
                "{}; the parent of a virtual workspace must be writable and on the same file "
                "system, so use a subdirectory of a mount point or of a home directory",
                error.what());
  }
}

void LockedWorkspace::move_git_directory_in() const {
  remove_mounts();
  const Path inner = locate().get_inner_git_directory();
  if (const Path location = git_directory_.read_location(); location != inner) {
    protect_git_directory(git_directory_.get_path(), inner);
    move_durably(location, inner);
  }
}

void LockedWorkspace::open_mount_point() {
  remove_mounts();
  mount_point_.emplace(workspace_.work_tree);
  const Path marker = mount_point_->get_path() / ".git";
  const Path link = git_directory_.get_path() / kMarkerLink;
  // A full disk must not prevent the mount, through which the user frees space.
  if (std::error_code error; !equivalent(marker, link, error)) {
    remove_file(link);
    std::filesystem::create_hard_link(marker, link, error);
  }
}

void LockedWorkspace::recover_hidden_files() const {
  const Path directory =
      get_paths().unmounted_writes /
      std::to_string(std::chrono::system_clock::now().time_since_epoch().count());
  for (const Path& path : list_directory(mount_point_->get_path())) {
    if (path.filename() != ".git") {
      create_directories_durably(directory);
      move_durably(path, directory / path.filename());
    }
  }
}

void LockedWorkspace::remove_mounts() const {
  remove_mount(locate().work_tree, /*detaches_if_busy=*/true);
  remove_mount(locate_paths().control, /*detaches_if_busy=*/true);
}

}  // namespace weir::client
