// The Git LFS API names no commit, so a node cannot see that the clone behind a lock request lacks
// the file's latest edit. But such a clone fetches from the URL at which it locks. So each node
// remembers the default branch's value at the last fetch by stock Git of each identity.
//
// It is a hint in memory. A request that can bring a clone up to date in another way erases it.

#pragma once

#include "server/locks/routes.h"
#include "util/lru_cache.h"

namespace weir::server {

// Thread-safe.
class LastFetches {
 public:
  // Makes the routes of `router` that fetch or push update `fetches`.
  static void observe_routes(const std::shared_ptr<LastFetches>& fetches, Router& router,
                             const LockRouteParts& parts);

  std::optional<git::ObjectId> find_tip(replication::RepositoryId repository,
                                        const std::string& identity);
  void erase_tip(replication::RepositoryId repository, const std::string& identity);

 private:
  void record_fetch(const replication::State& state, replication::RepositoryId repository,
                    const std::string& identity);

  LruCache<std::pair<replication::RepositoryId, std::string>, git::ObjectId> tips_{8 * kMebibyte};
};

}  // namespace weir::server
