#include "client/commands/mounted_copies.h"

#include "client/commands/open_working_tree.h"
#include "client/virtual/state/layout.h"
#include "client/workspace/sparse/resolution.h"

namespace weir::client {

uint64_t release_mounted_copies(LocalRepository& repository, ObjectFetcher& fetcher,
                                uint64_t min_size_bytes) {
  const Head head = repository.read_head();
  if (!is_virtual_workspace(repository.get_directory()) || !head.commit) {
    return 0;
  }
  try {
    // The checkout would apply the new profile.
    if (is_profile_stale(repository, fetcher, true)) {
      throw Error(ErrorCode::conflict, "the profile has changed; run 'weir sync HEAD'");
    }
    return open_working_tree(repository, fetcher)
        ->check_out({head, head.branch ? head.commit : std::nullopt},
                    {.min_released_bytes = min_size_bytes})
        .released_bytes;
  } catch (const Error& error) {
    fetcher.get_progress().warn(
        fmt::format("the mount keeps its copies of committed files: {}", error.what()));
    return 0;
  }
}

}  // namespace weir::client
