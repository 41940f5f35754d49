#pragma once

#include <map>

#include "git/object_overlay.h"
#include "git/object_walk.h"

namespace weir::git {

// The new version of each file, by its path. An unset version removes the file.
using TreeEdits = std::map<std::string, std::optional<PathEntry>>;

// Returns `tree` with `edits` applied, and without the directories that they leave empty. It reads
// only the trees above the edited paths. Throws conflict if a name would be both a file and a
// directory.
ObjectId edit_tree(ObjectOverlay& objects, const ObjectId& tree, const TreeEdits& edits);

// Returns the edits that turn `old_tree` into `new_tree`.
TreeEdits list_tree_edits(const ObjectSource& objects, const ObjectId& old_tree,
                          const ObjectId& new_tree);

}  // namespace weir::git
