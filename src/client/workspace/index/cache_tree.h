// The index's TREE extension: the tree id of each directory whose entries have not changed since
// the tree was computed. With it, `git status` and `git commit` skip unchanged directories.

#pragma once

#include <vector>

#include "git/object_id.h"
#include "util/codec.h"

namespace weir::client {

struct CacheTree {
  std::string name;                 // Of the directory in its parent. Empty for the root.
  std::optional<git::ObjectId> id;  // Unset if the entries may differ from every known tree.
  size_t entry_count = 0;           // Index entries below the directory. Meaningful only with `id`.
  std::vector<CacheTree> children;  // Sorted by name. Directories may be missing.

  // Returns null if there is no such child.
  const CacheTree* find_child(std::string_view child_name) const;
  void sort_children();

  void encode(Bytes& output) const;
  static CacheTree decode(Decoder& decoder, git::HashAlgorithm algorithm);

  bool operator==(const CacheTree&) const = default;
};

}  // namespace weir::client
