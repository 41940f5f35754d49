#pragma once

#include "server/durability/work_queue.h"
#include "server/edge/edge_cache.h"
#include "server/peer/voter_forwarder.h"
#include "server/repository/registry.h"

namespace weir::server {

// Fills an edge's cache with bytes that the edge already has elsewhere: the cached entries of a
// segment that a merge has replaced, and the uploads that it has forwarded. Thread-safe.
//
// An entry is kept only where the catalog has the same id, size and checksum. The id of uploaded
// bytes is computed from their content, so a client cannot place other content under it. One thread
// does all the work in order, so an upload follows the merges of its segment. A failure, or a full
// queue, costs only a later fill.
class CacheSeeder {
 public:
  // The arguments must outlive it.
  CacheSeeder(EdgeCache& cache, RepositoryRegistry& repositories, Metrics& metrics);
  CacheSeeder(CacheSeeder&&) = delete;
  ~CacheSeeder();

  // `body` is that of a request that a voter has accepted.
  void keep_upload(replication::RepositoryId repository_id, UploadKind kind, File body);

 private:
  void add_task(std::function<void()> task);

  EdgeCache& cache_;
  RepositoryRegistry& repositories_;
  prometheus::Counter& bytes_from_merges_;
  prometheus::Counter& bytes_from_pushes_;
  std::stop_source stop_source_;
  WorkQueue queue_;
};

}  // namespace weir::server
