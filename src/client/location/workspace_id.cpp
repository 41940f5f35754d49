#include "client/location/workspace_id.h"

#include <deque>
#include <ranges>

#include "client/location/mount_table.h"
#include "client/location/virtual_workspace.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "util/error.h"

namespace weir::client {
namespace {

namespace fs = std::filesystem;

// Bounds the search for each workspace that has been deleted.
constexpr size_t kMaxSearchedEntryCount = 50'000;
constexpr size_t kMaxSearchedMountCount = 32;

std::optional<uint64_t> read_device(const Path& path) {
  const std::optional<LastingFileId> file = try_get_cached_file_id(path);
  return file ? std::optional(file->id.device) : std::nullopt;
}

// Returns `path` or its nearest ancestor that exists.
Path find_existing_ancestor(Path path) {
  while (path.has_relative_path() && !try_get_cached_file_id(path)) {
    path = path.parent_path();
  }
  return path;
}

}  // namespace

// Breadth first, over the edges to parents and subdirectories.
std::optional<Path> find_nearby_directory(const Path& start,
                                          absl::FunctionRef<bool(const Path&)> is_match) {
  const auto device = read_device(start);
  std::deque<Path> queue = {start};
  Path ancestor = start;  // The highest directory that has been queued.
  Path previous_ancestor;
  std::error_code error;
  for (size_t entry_count = 0; !queue.empty(); queue.pop_front()) {
    Path directory = queue.front();
    if (read_device(directory) != device) {
      continue;
    }
    if (is_match(directory)) {
      return directory;
    }
    const bool is_repository = try_get_entry_type(directory / ".git") != FileType::absent;
    const bool is_ancestor = directory == ancestor;
    for (fs::directory_iterator entry(directory, error);
         (is_ancestor || !is_repository) && entry != fs::directory_iterator() &&
         entry_count < kMaxSearchedEntryCount;
         entry.increment(error), ++entry_count) {
      if (!entry->is_symlink(error) && entry->is_directory(error) &&
          Path(entry->path()) != previous_ancestor) {
        queue.push_back(entry->path());
      }
    }
    if (is_ancestor && directory.has_relative_path()) {
      previous_ancestor = std::exchange(ancestor, directory.parent_path());
      queue.push_back(ancestor);
    }
  }
  return std::nullopt;
}

std::optional<uint64_t> read_nearest_device(const Path& path) {
  return read_device(find_existing_ancestor(path));
}

std::optional<Path> find_directory_on_other_file_systems(
    const Path& excluded_path, absl::FunctionRef<bool(const Path&)> is_match) {
  const auto excluded_device = read_nearest_device(excluded_path);
  std::vector<Path> roots = list_local_mount_points();
  std::erase_if(roots, [&](const Path& root) {
    const auto device = read_device(root);
    return !device || device == excluded_device;
  });
  for (const Path& root : roots | std::views::take(kMaxSearchedMountCount)) {
    if (std::optional<Path> directory = find_nearby_directory(root, is_match)) {
      return directory;
    }
  }
  return std::nullopt;
}

// A device number is no part of an id, because a reboot may change it.
std::string read_file_id(const Path& path) {
  const std::optional<LastingFileId> file = try_get_cached_file_id(path);
  return file ? fmt::format("{}-{}.{:09}", file->id.inode, file->creation_time.seconds,
                            file->creation_time.nanoseconds)
              : "";
}

std::string read_workspace_id(const Path& work_tree) {
  try {
    const std::optional<VirtualWorkspace> workspace = VirtualWorkspace::find_at(work_tree);
    return read_file_id(workspace ? workspace->find_git_directory_from_outside()
                                  : work_tree / ".git");
  } catch (const std::runtime_error&) {
    return {};
  }
}

std::optional<Path> find_mounted_workspace(const std::string& id, const Path& last_path) {
  std::optional<Path> path;
  // Bind mounts may show it at several paths.
  for (const VirtualWorkspace& workspace : VirtualWorkspace::list_mounted()) {
    if (!id.empty() && path != last_path &&
        read_file_id(workspace.get_outer_git_directory()) == id) {
      path = workspace.work_tree;
    }
  }
  return path;
}

std::optional<Path> find_workspace(const std::string& id, const Path& last_path) {
  if (std::optional<Path> path = find_mounted_workspace(id, last_path)) {
    return path;
  }
  const std::string present_id = read_workspace_id(last_path);
  // A virtual workspace without its Git directory has no id. The caller's command reports that.
  const bool is_present = present_id.empty() ? VirtualWorkspace::find_at(last_path).has_value()
                                             : id.empty() || present_id == id;
  return is_present ? std::optional(last_path) : std::nullopt;
}

std::optional<Path> search_for_workspace(const std::string& id, const Path& last_path) {
  if (std::optional<Path> path = find_workspace(id, last_path); path || id.empty()) {
    return path;
  }
  const Path start = find_existing_ancestor(last_path.parent_path());
  std::error_code removed;
  return find_nearby_directory(canonical(start, removed), [&](const Path& directory) {
    return try_get_entry_type(directory / ".git") != FileType::absent &&
           read_workspace_id(directory) == id;
  });
}

}  // namespace weir::client
