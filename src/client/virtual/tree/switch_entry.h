// What the planner of a tree switch (tree_switch.h) knows of one name, and how it describes that
// name to the command and to the kernel. The caller holds the NodeTable's mutex.

#pragma once

#include "client/virtual/tree/tree_switch.h"

namespace weir::client {

// One name in the old or the new tree.
struct EntryVersion {
  uint32_t mode = 0;  // 0 if the name is absent.
  git::ObjectId id;
  git::Coverage coverage = git::Coverage::full;  // By that tree's cone.

  bool exists() const { return mode != 0; }
  bool is_tree() const { return mode == git::kModeTree; }
  bool is_submodule() const { return mode == git::kModeGitlink; }
  bool is_checked_out() const { return exists() && coverage != git::Coverage::none; }
  bool is_partial() const { return coverage == git::Coverage::partial; }
  bool is_full() const { return is_checked_out() && !is_partial(); }
  // These two split a version. A submodule counts as a file.
  EntryVersion get_tree() const { return is_tree() ? *this : EntryVersion(); }
  EntryVersion get_file() const { return is_tree() ? EntryVersion() : EntryVersion{mode, id}; }
  bool operator==(const EntryVersion&) const = default;
};

// One name of a directory, in the mount and in both trees.
struct SwitchEntry {
  VirtualNode* directory = nullptr;  // Null if the switch creates it.
  NodeId directory_id = 0;
  uint64_t directory_inode_key = 0;
  std::string name;
  std::string path;
  // The file that is checked out here, before and after the switch.
  EntryVersion old_file;
  EntryVersion new_file;
  // The subtrees, even if they are outside the cones.
  EntryVersion old_tree;
  EntryVersion new_tree;
  EntryVersion new_source;  // What the directory's new source shows.
  // The new tree has a file or a link here, outside its cone. Unless the switch is forced, that
  // file also changes or leaves the cone.
  bool has_skipped_blob = false;
  // At most one of these three is set.
  bool is_removed = false;
  VirtualNode* node = nullptr;  // The durable entry.
  EntryVersion source;          // What the directory's present source shows.

  bool exists() const { return node != nullptr || source.exists(); }
  bool is_directory() const {
    return node ? node->directory != nullptr : source.is_tree() || source.is_submodule();
  }
  bool removes_file() const { return old_file.exists() && !new_file.exists(); }
  // Whether the name, which is no directory, certainly shows `version`.
  bool has_version(const EntryVersion& version) const {
    return node == nullptr ? source == version
                           : node->object_id == version.id && node->get_git_mode() == version.mode;
  }
};

// A null `entry` is an absent name.
EntryVersion to_version(const ListedEntry* entry);
EntryVersion to_version(const proto::FileVersion& message);

// `parent` is the version of the directory that has `version` at `path`.
EntryVersion apply_cone(EntryVersion version, const EntryVersion& parent,
                        const git::SparseProfile& cone, const std::string& path);

// A value that each write to `entry` changes. Zero if `entry` has no durable node.
uint64_t get_version_stamp(const NodeTable& nodes, const SwitchEntry& entry);

// Returns what the command needs to decide whether the switch may replace `entry`.
proto::LocalPath describe_local_path(const NodeTable& nodes, const SwitchEntry& entry);

// Adds the replaced or removed `entry` to the names of `plan` that the kernel or a file watcher
// must be told of. `start_time` is when the planning began.
void add_stale_entry(const SwitchEntry& entry, bool is_removed, Clock::time_point start_time,
                     SwitchPlan& plan);

}  // namespace weir::client
