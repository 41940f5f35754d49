// Finds virtual workspaces, and the Git directory that belongs to each.
//
// A mount hides what is below it, so the Git directory lies beside the working tree while that is
// mounted ("outer"), and inside it otherwise ("inner"). The real .git file of the working tree, the
// marker, names no repository, so Git fails there unless it is mounted.
//
// A copy has the same name and marker as its original, so neither identifies a workspace. A working
// tree owns its inner Git directory. Without one, it owns the outer one if it is the mount, or if
// that directory has a hard link to no other marker.

#pragma once

#include "client/location/mount_table.h"

namespace weir::client {

// Paths in the Git directory. The second is a hard link to the marker of the owner.
inline constexpr std::string_view kVirtualStateDirectory = "weir-virtual";
inline constexpr std::string_view kMarkerLink = "weir-virtual/marker";

// Returns the name of a symbolic link to ".." in the root of a mount, which no listing shows. The
// mount's .git file names the Git directory through it, so a copy of the files leads Git to no
// repository. It has the random `git_directory_name` in it, so it hides no tracked file.
std::string get_parent_link_name(std::string_view git_directory_name);

// Returns the .git file `content` with the parent link in place of its last "..", or nullopt unless
// it has a relative path into the Git directory `git_directory_name` beside the mount.
std::optional<std::string> route_through_parent_link(ByteView content,
                                                     std::string_view git_directory_name);

// A virtual workspace as one command sees it. It is valid until something is renamed.
struct VirtualWorkspace {
  Path work_tree;
  std::string name;  // Of its Git directory. It never changes.

  // Turns the repository at `work_tree`, which has no other files, into an unmounted workspace, in
  // one atomic step. Its Git directory must have the state directory.
  static VirtualWorkspace create(const Path& work_tree);
  // Writes the marker again if `work_tree` holds nothing but a Git directory whose marker has been
  // deleted, as `git clean` of an outer repository leaves it.
  static void restore_marker(const Path& work_tree);
  // Returns the workspace at or above the absolute `path`, mounted, dead or unmounted.
  static std::optional<VirtualWorkspace> find(const Path& path);
  // The same, but only if `work_tree` is its root.
  static std::optional<VirtualWorkspace> find_at(const Path& work_tree);
  // Returns those that are mounted or dead. It sends no request to any mount.
  static std::vector<VirtualWorkspace> list_mounted();

  // Returns the Git directory that `work_tree` owns. Throws an Error with the remedy if it owns
  // none. The workspace's own mount process must not call it while it serves.
  Path find_git_directory() const;

  // The same, for a caller that does not enter `work_tree`. So it also returns that of a mount of
  // another user or group, to which the kernel denies all access.
  Path find_git_directory_from_outside() const;

  Path get_outer_git_directory() const { return work_tree.parent_path() / name; }
  Path get_inner_git_directory() const { return work_tree / name; }
  // The content of the .git file in the mount.
  std::string format_git_file() const;

  bool operator==(const VirtualWorkspace&) const = default;
};

// A pattern in the syntax of .gitignore that matches the Git directory of any virtual workspace.
std::string get_outer_git_directory_pattern();
// Whether that pattern matches the file name `name`.
bool is_outer_git_directory_name(std::string_view name);

// Throws invalid_input, with the remedy, if the absolute `path` is in a copy of a mount's files.
// That includes a submodule or a linked worktree in it, whose .git file may lead to the original.
void check_not_copy_of_mount(const Path& path);

}  // namespace weir::client
