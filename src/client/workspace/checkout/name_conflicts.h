// What a checkout must observe where the file system refuses some names and ignores case, as on
// Windows. On Linux nothing here has an effect.

#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/workspace/checkout/plan.h"

namespace weir::client {

// Throws invalid_input that lists each path to be written which has a name that the system refuses,
// or which denotes the same entry as another checked-out path or its directory. Directories that
// differ only in case are allowed, and become one. It drops each removal whose path denotes a file
// that stays.
void resolve_name_conflicts(WorkingTreePlan& plan);

// The paths that a checkout removes, in any spelling that denotes the same entry.
class RemovedPaths {
 public:
  // `changes` are sorted by path, and must outlive the object.
  explicit RemovedPaths(std::span<const FileChange> changes);

  bool contains(std::string_view path) const;

 private:
  std::span<const FileChange> changes_;
  absl::flat_hash_set<std::string> folded_paths_;  // Empty if case matters.
};

}  // namespace weir::client
