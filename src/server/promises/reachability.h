#pragma once

#include "server/repository/repository.h"

namespace weir::server {

// Returns those of `objects`, which `snapshot` stores, that no ref reaches.
//
// For a commit that a branch reaches, and a blob that such a commit was the last to add, the cost
// follows the number of newer commits. Any other object takes a walk from every ref.
storage::ObjectSet find_unreachable_objects(Repository& repository, const Snapshot& snapshot,
                                            std::span<const storage::Ordinal> objects);

// Returns those of `objects`, which `snapshot` stores, that no root of garbage collection reaches.
// It walks from every root unless each object is a root or is reached by a ref.
storage::ObjectSet find_garbage_objects(Repository& repository, const Snapshot& snapshot,
                                        storage::ObjectSet objects);

}  // namespace weir::server
