#pragma once

#include <absl/container/flat_hash_map.h>

#include "git/object_walk.h"

namespace weir::client {

// Looks up many paths in one tree, and reads each directory once. Not thread-safe.
class PathResolver {
 public:
  // `objects` must outlive it. A zero `root` is the empty tree.
  PathResolver(const git::ObjectSource& objects, const git::ObjectId& root)
      : objects_(objects), root_(root) {}

  std::optional<git::PathEntry> find_entry(std::string_view path);
  // As find_entry(), but a tree counts as absent.
  std::optional<git::PathEntry> find_leaf(std::string_view path);

 private:
  const git::ObjectSource& objects_;
  const git::ObjectId root_;
  absl::flat_hash_map<git::ObjectId, absl::flat_hash_map<std::string, git::PathEntry>> trees_;
};

}  // namespace weir::client
