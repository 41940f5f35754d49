#pragma once

#include <memory>

#include "client/workspace/working_tree.h"

namespace weir::client {

class ObjectFetcher;

// For a repository for which is_virtual_workspace() is true.
std::unique_ptr<WorkingTree> open_virtual_tree(LocalRepository& repository, ObjectFetcher& fetcher);

}  // namespace weir::client
