#pragma once

#include "server/repository/repository.h"

namespace weir::server {

// Returns those of `objects`, which `snapshot` stores, that no ref reaches.
//
// For a commit that a branch reaches, and a blob that such a commit was the last to add, the cost
// follows the number of newer commits. Any other object takes a walk from every ref.
storage::ObjectSet find_unreachable_objects(Repository& repository, const Snapshot& snapshot,
                                            std::span<const storage::Ordinal> objects);

}  // namespace weir::server
