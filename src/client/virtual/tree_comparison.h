// What differs between two selected trees, for the command that switches a mount.

#pragma once

#include <absl/functional/function_ref.h>

#include "client/fetch/object_fetcher.h"
#include "client/virtual/state/messages.h"
#include "git/object_walk.h"

namespace weir::client {

struct TreeComparison {
  uint64_t written_count = 0;
  uint64_t removed_count = 0;
  std::vector<git::ObjectId> new_trees;  // Parents precede their children.
  // The .gitattributes files of the directories with a difference, and the new .gitignore files.
  std::vector<git::ObjectId> attribute_files;
  std::vector<git::ObjectId> ignore_files;
  // The directories of both trees whose .gitattributes differs.
  std::vector<std::string> attribute_change_paths;
};

// Called on several threads for each regular file that is new or changed.
using NewFileVisitor = absl::FunctionRef<void(const std::string& path, const git::ObjectId& id)>;

// Compares the directories at `prefix`, which are the trees `old_tree.id` and `new_tree.id`. Throws
// invalid_input for a name that no working tree may have.
TreeComparison compare_trees(const git::ObjectSource& objects, const std::string& prefix,
                             const SelectedTree& old_tree, const SelectedTree& new_tree,
                             std::optional<NewFileVisitor> visit = std::nullopt);

}  // namespace weir::client
