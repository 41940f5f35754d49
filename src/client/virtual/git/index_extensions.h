// The extensions of gitformat-index(5) that let `git status` trust an index without a look at the
// working tree.

#pragma once

#include <vector>

#include "git/object_id.h"

namespace weir::client {

// One directory of the untracked cache. It has no untracked files, or Git has to list it.
struct UntrackedDirectory {
  std::string name;
  bool is_clean = false;
  git::ObjectId ignore_file;  // The blob of its .gitignore, or zero.
  std::vector<UntrackedDirectory> children;
};

// What Git compares before it uses an untracked cache. A wrong value only costs time.
struct UntrackedCacheScope {
  std::string work_tree;
  std::optional<Bytes> repository_ignore_rules;  // info/exclude
  std::optional<Bytes> user_ignore_rules;        // core.excludesFile
  bool lists_all_files = false;                  // status.showUntrackedFiles=all
};

// The content of UNTR.
Bytes encode_untracked_cache_extension(git::HashAlgorithm algorithm,
                                       const UntrackedCacheScope& scope, UntrackedDirectory root);

}  // namespace weir::client
