// Lists the blobs that a set of commits needs and the workspace lacks.

#pragma once

#include <span>

#include "client/store/object_store.h"
#include "git/sparse_profile.h"

namespace weir::client {

// Selects both versions of each file that differs between two root trees. A zero id is an empty
// tree.
struct RootTreePair {
  git::ObjectId old_tree;
  git::ObjectId new_tree;

  auto operator<=>(const RootTreePair&) const = default;
};

// The files of `profile` if `paths` is empty, and otherwise those at or below one of `paths`.
struct PathScope {
  git::SparseProfile profile;
  std::vector<std::string> paths;  // Sorted and distinct.

  bool includes_file(std::string_view path) const;
  bool may_include_below(std::string_view directory) const;
};

struct AbsentBlobs {
  std::vector<std::pair<std::string, git::ObjectId>>
      blobs;                                 // Each id once, sorted by a path of it.
  std::vector<std::string> unmatched_paths;  // Those that no difference touches.
};

// The trees must be present. It uses all cores.
AbsentBlobs find_absent_blobs(const ObjectStore& objects, std::span<const RootTreePair> pairs,
                              const PathScope& scope);

}  // namespace weir::client
