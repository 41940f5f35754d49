#include "client/commands/open_working_tree.h"

#include "client/virtual/open_virtual_tree.h"
#include "client/virtual/state/layout.h"
#include "client/workspace/checkout/real_working_tree.h"

namespace weir::client {

std::unique_ptr<WorkingTree> open_working_tree(LocalRepository& repository,
                                               ObjectFetcher& fetcher) {
  if (is_virtual_workspace(repository.get_directory())) {
    return open_virtual_tree(repository, fetcher);
  }
  return std::make_unique<RealWorkingTree>(repository, fetcher);
}

}  // namespace weir::client
