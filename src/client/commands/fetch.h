#pragma once

#include "client/fetch/object_fetcher.h"

namespace weir::client {

// What to fetch. The default value is what the refspecs select, and every tag.
struct FetchScope {
  // Full names of refs on the remote, in order of preference for FETCH_HEAD. Those that do not
  // exist are ignored. One that no refspec matches is fetched and not stored.
  std::optional<std::vector<std::string>> ref_names;
  // A commit to fetch as well, which no ref has to point to.
  std::optional<git::ObjectId> commit;
  // Also replaces local tags, and applies updates that are not fast-forwards.
  bool is_forced = false;
  uint32_t depth = 0;  // If not zero, the number of commits from each ref on.
};

struct RefChange {
  std::string name;  // Of the local ref.
  std::optional<git::ObjectId> old_id;
  std::optional<git::ObjectId> new_id;
};

struct FetchResult {
  std::vector<RefChange> changes;
  // Local refs that keep their value, because it is no ancestor of the remote's and their refspec
  // has no '+', and new refs that cannot exist beside a local one.
  std::vector<std::string> rejected_names;
  uint64_t object_count = 0;
  std::vector<git::ObjectId> current_tips;  // The values of the refs in the scope.
  std::vector<wire::Ref> named_refs;        // Those of FetchScope::ref_names that exist, in order.
  std::chrono::seconds retention{0};
};

// Fetches history through the workspace's filter, records the promises, and then updates the local
// refs, all at once. A remote-tracking ref whose branch was deleted is removed. A tag moves only if
// its local value came from the remote. The caller holds the WorkspaceLock.
FetchResult fetch(LocalRepository& repository, ObjectFetcher& fetcher,
                  const FetchScope& scope = {});

// The fetch of a clone, with the refs that the remote listed at `listing_time` (seconds since
// 1970). Like Git's, it writes neither reflogs nor FETCH_HEAD.
FetchResult fetch_listed_refs(LocalRepository& repository, ObjectFetcher& fetcher,
                              const FetchScope& scope, const wire::RefList& listing,
                              int64_t listing_time);

// A listed value expires if its ref is force-pushed and the transfer outlasts the retention period.
// This calls `list_and_fetch` again, a few times, while it throws expired.
void retry_if_expired(ObjectFetcher& fetcher,
                      absl::FunctionRef<void(bool is_retry)> list_and_fetch);

}  // namespace weir::client
