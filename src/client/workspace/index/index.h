// Git's index file, versions 2 to 4, including the sparse index.

#pragma once

#include <span>
#include <vector>

#include "client/workspace/index/cache_tree.h"
#include "client/workspace/index/stat_data.h"
#include "git/tree.h"
#include "util/file.h"

namespace weir::client {

struct IndexEntry {
  // Ends with '/' if the entry stands for a whole directory outside the sparse cone.
  std::string path;
  git::ObjectId id;
  uint32_t mode = git::kModeFile;
  uint8_t stage = 0;  // Nonzero during a merge conflict.
  bool skips_worktree = false;
  bool is_intent_to_add = false;
  bool is_assumed_unchanged = false;
  StatData stat;

  bool is_sparse_directory() const { return mode == git::kModeTree; }
  bool operator==(const IndexEntry&) const = default;
};

struct Index {
  std::vector<IndexEntry> entries;  // Sorted by path, then stage.
  CacheTree cache_tree;

  // Returns null if there is no entry at `path`.
  const IndexEntry* find(std::string_view path) const;

  // Writes version 4, whose compressed paths make the file about a third smaller.
  Bytes encode(git::HashAlgorithm algorithm) const;
  // Drops the optional extensions other than TREE; Git rebuilds them. Throws corruption for a
  // damaged file and invalid_input for a required extension that is not supported.
  static Index decode(ByteView data, git::HashAlgorithm algorithm);

  bool operator==(const Index&) const = default;
};

// Returns the entries of sorted `entries` whose path starts with `prefix`.
std::span<const IndexEntry> find_entries_below(std::span<const IndexEntry> entries,
                                               std::string_view prefix);

// Returns an empty index if `path` does not exist. Clears the stat data of each entry that is not
// older than the file, because an edit within the same second would not have changed it.
Index read_index(const Path& path, git::HashAlgorithm algorithm);

// Replaces `path` durably. The caller holds Git's index lock. The file's mtime is later than that
// of every entry with stat data, so Git trusts all of them (see files/file_times.h).
void write_index(const Path& path, const Index& index, git::HashAlgorithm algorithm);

}  // namespace weir::client
