#include "client/location/virtual_workspace.h"

#include <algorithm>
#include <cstdio>

#include "client/store/staged_file.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "platform/links.h"
#include "platform/permissions.h"
#include "platform/pinned_directory.h"
#include "platform/random.h"
#include "util/error.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr std::string_view kNamePrefix = ".weir-";
constexpr size_t kNameRandomBytes = 6;
// Git prints the path when it finds no repository there.
constexpr std::string_view kMarkerPrefix =
    "gitdir: /dev/null/this virtual workspace is not mounted; run 'weir mount' /";

bool is_in_fuse_mount(const Path& path) {
  return is_mount_live(path) || is_mount_dead(path);
}

bool is_valid_name(std::string_view name) {
  return name.starts_with(kNamePrefix) && decode_hex(name.substr(kNamePrefix.size()));
}

// Returns "" unless `directory`/.git is a readable regular file.
Bytes read_git_file(const Path& directory) {
  try {
    return get_entry_type(directory / ".git") == FileType::regular ? read_file(directory / ".git")
                                                                   : "";
  } catch (const std::runtime_error&) {
    return {};
  }
}

// Returns the name of a Git directory if `content` is `prefix`, that name and a line feed.
std::optional<std::string> parse_name(ByteView content, std::string_view prefix) {
  if (!content.starts_with(prefix) || !content.ends_with('\n')) {
    return std::nullopt;
  }
  const std::string name(content.substr(prefix.size(), content.size() - prefix.size() - 1));
  return is_valid_name(name) ? std::optional(name) : std::nullopt;
}

std::string format_git_file_prefix(std::string_view parent) {
  return fmt::format("gitdir: {}/", parent);
}

// Release 0.2.0 named the parent directly.
bool is_git_file_of_mount(ByteView content) {
  const std::optional<std::string> name = parse_name(content.substr(content.rfind('/') + 1), "");
  return name &&
         (content.starts_with(format_git_file_prefix(get_parent_link_name(*name)) + *name) ||
          content.starts_with(format_git_file_prefix("..") + *name));
}

// Whether the .git file `content` is that of a submodule or a linked worktree of a mount.
bool is_nested_git_file(ByteView content) {
  return std::ranges::any_of(Path(content).parent_path().list_names(),
                             [](const Path& name) { return is_valid_name(name.string()); });
}

std::optional<VirtualWorkspace> find_workspace(const Path& path,
                                               const std::vector<VirtualWorkspace>& mounted) {
  for (Path directory = path; directory.has_relative_path(); directory = directory.parent_path()) {
    // A path in a dead mount cannot be resolved, but the parent of its mount point can.
    std::error_code error;
    const Path resolved =
        mounted.empty() ? Path() : canonical(directory.parent_path(), error) / directory.filename();
    for (const VirtualWorkspace& workspace : mounted) {
      if (workspace.work_tree == resolved || workspace.work_tree == canonical(directory, error)) {
        return workspace;
      }
    }
    if (const auto name = parse_name(read_git_file(directory), kMarkerPrefix)) {
      return VirtualWorkspace{canonical(directory), *name};
    }
    // A repository inside a mount, such as a submodule, belongs to that mount.
    if (mounted.empty() && try_get_entry_type(directory / ".git") != FileType::absent) {
      break;
    }
  }
  return std::nullopt;
}

// The descriptor keeps the answers consistent while another process mounts or unmounts.
std::optional<Path> try_find_git_directory(const VirtualWorkspace& workspace) {
  const PinnedDirectory root(workspace.work_tree);
  if (is_entry_denied(root.get_path())) {
    throw Error(ErrorCode::permission_denied,
                "only the user who mounted {} can enter it; run the job with that user's id and "
                "group, or map them to the job's in a user namespace",
                quote_text(workspace.work_tree.string()));
  }
  const bool is_mounted = !parse_name(read_git_file(root.get_path()), kMarkerPrefix);
  if (!is_mounted && is_directory(root.get_path() / workspace.name)) {
    return workspace.get_inner_git_directory();
  }
  Path outer = workspace.get_outer_git_directory();
  if (!exists(outer / kVirtualStateDirectory)) {
    return std::nullopt;
  }
  std::error_code absent;
  if (!is_mounted && count_hard_links(outer / kMarkerLink) > 1 &&
      !equivalent(outer / kMarkerLink, root.get_path() / ".git", absent)) {
    if (!exists(outer / kMarkerLink)) {
      return std::nullopt;  // An unmount has moved `outer` since its links were counted.
    }
    throw Error(ErrorCode::conflict,
                "{} is a copy without a Git directory, and {} belongs to the original; run 'weir "
                "unmount' on the original, and copy it again",
                quote_text(workspace.work_tree.string()), quote_text(outer.string()));
  }
  return outer;
}

}  // namespace

VirtualWorkspace VirtualWorkspace::create(const Path& work_tree) {
  for (const Path& path : list_directory(work_tree)) {
    if (is_valid_name(path.filename().string())) {
      remove_file(path);  // The marker of an interrupted call.
    }
  }
  VirtualWorkspace workspace{
      work_tree, std::string(kNamePrefix) + encode_hex(generate_random_bytes(kNameRandomBytes))};
  const Path git_dir = work_tree / ".git";
  const Path marker = workspace.get_inner_git_directory();
  write_file_atomically(marker, fmt::format("{}{}\n", kMarkerPrefix, workspace.name));
  exchange_entries(marker, git_dir);
  sync_directory(work_tree);
  return workspace;
}

void VirtualWorkspace::restore_marker(const Path& work_tree) {
  std::error_code error;
  if (exists(work_tree / ".git", error) || error || is_in_fuse_mount(work_tree)) {
    return;
  }
  std::filesystem::directory_iterator entries(work_tree, error);
  const Path git_dir = entries != end(entries) ? Path(entries->path()) : Path();
  if (is_valid_name(git_dir.filename().string()) && entries.increment(error) == end(entries) &&
      count_hard_links(git_dir / kMarkerLink) == 1) {
    create_hard_link(git_dir / kMarkerLink, work_tree / ".git");
    sync_directory(work_tree);
  }
}

std::optional<VirtualWorkspace> VirtualWorkspace::find(const Path& path) {
  // The daemon may be replacing the mount of a process that has crashed.
  for (std::optional<std::vector<VirtualWorkspace>> previous;;) {
    const auto mounted = is_in_fuse_mount(path) ? list_mounted() : std::vector<VirtualWorkspace>();
    if (mounted == previous) {
      return std::nullopt;
    }
    if (auto workspace = find_workspace(path, mounted)) {
      return workspace;
    }
    previous = mounted;
  }
}

std::optional<VirtualWorkspace> VirtualWorkspace::find_at(const Path& work_tree) {
  std::optional<VirtualWorkspace> workspace = find(work_tree);
  return workspace && workspace->work_tree == work_tree ? workspace : std::nullopt;
}

std::vector<VirtualWorkspace> VirtualWorkspace::list_mounted() {
  std::vector<VirtualWorkspace> workspaces;
  for (const MountTableEntry& mount : list_mounts()) {
    if (mount.is_working_tree && is_valid_name(mount.source)) {
      workspaces.push_back({mount.path, mount.source});
    }
  }
  return workspaces;
}

Path VirtualWorkspace::find_git_directory() const {
  // The first attempt misses a directory that an unmount moves at that moment.
  RetrySchedule schedule({.max_attempt_count = 2});
  do {
    if (std::optional<Path> directory = try_find_git_directory(*this)) {
      return std::move(*directory);
    }
  } while (schedule.wait_for_next_attempt());
  throw Error(ErrorCode::not_found,
              "the Git directory {} of {} is neither in it nor beside it; if you moved the "
              "workspace, move that directory beside it. A container needs a recursive bind mount "
              "of the workspace's parent. If it was deleted, run 'weir unmount --force'",
              name, quote_text(work_tree.string()));
}

Path VirtualWorkspace::find_git_directory_from_outside() const {
  try {
    return find_git_directory();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::permission_denied ||
        std::ranges::count(list_mounted(), *this) == 0) {
      throw;
    }
    return get_outer_git_directory();
  }
}

std::string VirtualWorkspace::format_git_file() const {
  return format_git_file_prefix(get_parent_link_name(name)) + name + '\n';
}

std::string get_parent_link_name(std::string_view git_directory_name) {
  return fmt::format("{}-parent", git_directory_name);
}

std::optional<std::string> route_through_parent_link(ByteView content,
                                                     std::string_view git_directory_name) {
  constexpr std::string_view kParent = "../";
  if (!content.starts_with(format_git_file_prefix("..")) || !content.ends_with('\n')) {
    return std::nullopt;
  }
  const size_t offset = content.find(fmt::format("{}{}/", kParent, git_directory_name));
  if (offset == ByteView::npos) {
    return std::nullopt;
  }
  return fmt::format("{}{}/{}", content.substr(0, offset), get_parent_link_name(git_directory_name),
                     content.substr(offset + kParent.size()));
}

bool is_outer_git_directory_name(std::string_view name) {
  return name.starts_with(kNamePrefix) &&
         name.size() == kNamePrefix.size() + 2 * kNameRandomBytes &&
         name.find_first_not_of("0123456789abcdef", kNamePrefix.size()) == std::string_view::npos;
}

std::string get_outer_git_directory_pattern() {
  std::string pattern(kNamePrefix);
  for (size_t index = 0; index < 2 * kNameRandomBytes; ++index) {
    pattern += "[0-9a-f]";
  }
  return pattern + '/';
}

void check_not_copy_of_mount(const Path& path) {
  Path directory = path;
  while (directory.has_relative_path() &&
         (try_get_entry_type(directory / ".git") == FileType::absent ||
          is_nested_git_file(read_git_file(directory)))) {
    directory = directory.parent_path();
  }
  if (is_git_file_of_mount(read_git_file(directory)) && !VirtualWorkspace::find(directory)) {
    throw Error(ErrorCode::invalid_input,
                "{} is a copy of the files of a mounted workspace, and has no repository; run "
                "'weir unmount' on the original, and copy it again",
                quote_text(directory.string()));
  }
}

}  // namespace weir::client
