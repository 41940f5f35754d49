// Finds local work whose promise can expire.
//
// The server keeps everything that its current refs reach. A commit that came from the server and
// that no current ref reaches, as after a force-push, is kept for the retention period only, and
// its blobs may never have been fetched.

#pragma once

#include <span>

#include "client/fetch/object_fetcher.h"

namespace weir::client {

struct ExpiringBase {
  git::ObjectId commit;
  std::vector<std::string> refs;  // The local refs that rest on it.
  // The promise lasts until then at least, in seconds since 1970. Unset if the ledger does not say.
  std::optional<int64_t> expiry_time;
  bool is_pinned = false;
};

// The local branches. With `includes_all_work`, also a detached HEAD and the newest stash.
std::vector<LocalRef> list_local_work(const LocalRepository& repository, bool includes_all_work);

struct UnpushedWork {
  LocalRef ref;
  std::vector<git::ObjectId> bases;  // The newest commits of the remote that it reaches.
};

// Those of `refs` whose commit neither `remote_tips` nor the server's refs reach. The server is
// asked only about commits that came from it, since it may have dropped them since.
std::vector<UnpushedWork> list_unpushed_work(ObjectFetcher& fetcher, std::span<const LocalRef> refs,
                                             std::span<const git::ObjectId> remote_tips);

// Returns the newest commits from the server that `refs` reach and `remote_tips` do not, sorted.
// It makes no request.
std::vector<ExpiringBase> find_expiring_bases(LocalRepository& repository,
                                              std::span<const LocalRef> refs,
                                              std::span<const git::ObjectId> remote_tips);

}  // namespace weir::client
