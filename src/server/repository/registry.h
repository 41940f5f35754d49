#pragma once

#include <map>

#include "platform/threads.h"
#include "replication/replica.h"
#include "server/repository/repository.h"

namespace weir::server {

// The repositories of one node. In the background it applies each change of a catalog and extends
// the history indexes, so that requests seldom wait for either. Thread-safe.
class RepositoryRegistry {
 public:
  // Each repository gets a subdirectory of `directory`, named by its id.
  // `replica` and `supplier` must outlive the registry and its repositories.
  RepositoryRegistry(Path directory, replication::Replica& replica, SegmentSupplier& supplier,
                     std::shared_ptr<storage::StorageCaches> caches);

  // A repository that this node knows is returned at once. Otherwise these take a read barrier, and
  // throw not_found or unavailable.
  RepositoryPointer get_repository(std::string_view name);
  RepositoryPointer get_repository(replication::RepositoryId id);
  // The repository that the route's {repository} placeholder names. Throws overloaded if
  // wire::kIfCurrentHeader asks for that.
  RepositoryPointer get_repository(const net::Request& request);

  // Never waits. Throws not_found also for a repository that this node has not learnt of yet.
  RepositoryPointer get_known_repository(replication::RepositoryId id);

  // In order of creation, according to the replica's latest state.
  std::vector<RepositoryPointer> list_repositories();

  // Whether every repository has been loaded, or has failed to load, since the first read barrier.
  bool is_loaded() const { return is_loaded_; }
  // Whether their history and branch indexes have been built since then, or have failed to be.
  bool is_indexed() const { return is_indexed_; }

  replication::Replica& get_replica() { return replica_; }

 private:
  RepositoryPointer open_repository(const replication::RepositoryRecord& record);
  void follow_catalogs(const std::stop_token& stop_token);
  // Returns whether the history index has work.
  bool apply_catalog(const RefSnapshot& refs);
  // The first removes the files of the repositories that this process has opened, once they are
  // unused. The second removes what an earlier process left.
  void remove_deleted_repositories();
  void remove_erased_directories();
  bool is_open(replication::RepositoryId id);
  void update_history_indexes(const std::stop_token& stop_token);
  void extend_path_indexes(const std::stop_token& stop_token);
  void maintain_chunk_indexes(const std::stop_token& stop_token);

  const Path directory_;
  replication::Replica& replica_;
  SegmentSupplier& supplier_;
  const std::shared_ptr<storage::StorageCaches> caches_;
  std::atomic<bool> is_loaded_ = false;
  std::atomic<bool> is_indexed_ = false;

  std::mutex mutex_;  // Guards `repositories_`.
  std::map<replication::RepositoryId, RepositoryPointer> repositories_;

  // Used by `catalog_task_` only.
  bool has_started_ = false;
  std::map<replication::RepositoryId, Deadline> retry_deadlines_;  // Of catalogs that failed.

  PeriodicTask path_task_;
  PeriodicTask history_task_;
  PeriodicTask chunk_task_;
  PeriodicTask catalog_task_;
};

}  // namespace weir::server
