// Files that are not in the index. Git decides which of them are ignored.

#pragma once

#include <span>
#include <vector>

#include "client/store/git_command.h"
#include "client/store/git_directory.h"
#include "client/workspace/attributes/control_files.h"

namespace weir::client {

struct EncodedIndex;

// What a forced checkout removes afterwards, including nested repositories, pipes, sockets and
// read-only directories.
enum class CleanMode : uint8_t { none, untracked, ignored_too };

// Returns the sorted paths that are not ignored. A directory with no tracked file is one path that
// ends with '/'.
std::vector<std::string> list_untracked_paths(const GitDirectory& directory,
                                              const EncodedIndex& index);

// Returns the directories that are not ignored and cannot be read. Git omits their files from
// list_untracked_paths().
std::vector<std::string> list_unreadable_directories(const GitDirectory& directory,
                                                     const EncodedIndex& index);

// Examines the control files of each directory that `index` checks out, or that is not ignored.
void check_all_control_files(const GitDirectory& directory, const EncodedIndex& index,
                             SpecialFileAction action);

// The rest are the queries from which clean.h builds the removal.

struct CleanScope {
  CleanMode mode = CleanMode::untracked;
  std::span<const Path> ignored_directories;
  // They hold no tracked file. If there is none, the scope is the whole working tree.
  std::span<const std::string> paths;
  bool syncs_removals = true;
};

// Returns `git ls-files` or `git clean` with `arguments`, limited to `scope`. Neither command then
// trusts a cache to say that a directory is unchanged.
GitCommand create_scoped_command(const GitDirectory& directory,
                                 const std::vector<std::string>& arguments,
                                 const CleanScope& scope);

std::vector<std::string> list_untracked_paths(const GitDirectory& directory,
                                              const CleanScope& scope);

// `reads_index` applies the .gitignore files outside the cone. No path is then in a submodule.
std::vector<std::string> omit_ignored_paths(const GitDirectory& directory,
                                            std::span<const std::string> paths,
                                            bool reads_index = false);

// Returns those of the untracked `paths` that are not ignored. Git can then read the ignore rules
// at and below them.
std::vector<std::string> select_unignored_paths(const GitDirectory& directory,
                                                const std::vector<std::string>& paths,
                                                SpecialFileAction action);

// Adds the subdirectories of `prefix`, and the entries that Git never lists.
void collect_special_paths(const Path& work_tree, std::string_view prefix,
                           std::vector<std::string>& paths);

// Returns the root and the directories of the checked-out files. They point into `index`.
std::vector<std::string_view> list_tracked_prefixes(const EncodedIndex& index);

// Returns the entries of the tracked directories `prefixes` that are not checked out from `index`,
// and the directories that cannot be read.
std::vector<std::string> list_unindexed_paths(const Path& work_tree, const EncodedIndex& index,
                                              std::span<const std::string_view> prefixes);

}  // namespace weir::client
