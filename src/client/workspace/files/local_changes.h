// Compares the working tree with the index, and the index with a commit.

#pragma once

#include <set>

#include "client/fetch/object_fetcher.h"
#include "client/workspace/index/encoded_index.h"

namespace weir::client {

// Sorted paths. Untracked files are not looked for, and submodules are not entered.
struct LocalChanges {
  uint64_t file_count = 0;  // Entries that are checked out.
  std::vector<std::string> unmerged;
  std::vector<std::string> staged;  // The index differs from HEAD.
  std::vector<std::string> modified;
  std::vector<std::string> deleted;
  // Files whose content differs although their stat data matches the index, so Git cannot notice.
  std::vector<std::string> damaged;
  // Files that Git takes for unmodified, but that a checkout would write with other line endings,
  // keywords or encoding. Only FileCheck::by_content finds them.
  std::vector<std::string> converted;
  std::vector<std::string> submodules;  // All that the index has, changed or not.

  // The sorted paths that are unmerged, staged, modified or deleted.
  std::vector<std::string> list_paths() const;
};

enum class FileCheck : uint8_t {
  // As `git status`: reads only the files whose stat data differs from the index.
  by_stat,
  // The same, also for files with the assume-unchanged or skip-worktree bit.
  by_stat_despite_flags,
  // Hashes every file of the profile, whatever the flags and the TREE extension of the index say.
  by_content,
};

// If `paths` is set, the other files of the working tree need not be compared.
LocalChanges find_local_changes(LocalRepository& repository, ObjectFetcher& fetcher,
                                const EncodedIndex& index, FileCheck check,
                                const std::set<std::string>* paths = nullptr);

// The paths whose staged or working version differs from HEAD, whatever their flags say.
std::vector<std::string> list_uncommitted_paths(LocalRepository& repository, ObjectFetcher& fetcher,
                                                const std::set<std::string>* paths = nullptr);

// Adds to `changes.modified` each submodule that is at another commit or has an edit.
void add_changed_submodules(const LocalRepository& repository, LocalChanges& changes);

}  // namespace weir::client
