#pragma once

#include "git/sparse_profile.h"
#include "server/edge/edge_cache.h"
#include "server/preload/preload_options.h"
#include "server/repository/registry.h"

namespace weir::server {

// Fills an edge's cache with the files of some branches as they move, at a limited rate. Besides
// the files at each tip it loads the small ones of the commits in between, since the edge builds
// its bundles from those. A failure costs only time, and is tried again.
class Preloader {
 public:
  // `cache`, `repositories` and `metrics` must outlive it.
  Preloader(const PreloadOptions& options, EdgeCache& cache, RepositoryRegistry& repositories,
            Metrics& metrics);

 private:
  struct Branch {
    PreloadedBranch options;
    std::optional<git::ObjectId> loaded_tip;
    git::SparseProfile loaded_profile;
    // Files that nobody reads would otherwise be the first to leave the cache.
    Deadline next_full_load_time;
    std::string problem;  // The last one that was logged.
  };

  void load_branches(const std::stop_token& stop_token);
  // Returns false if the edge must first load the branch's history.
  bool try_load_branch(Branch& branch, const std::stop_token& stop_token);

  EdgeCache& cache_;
  RepositoryRegistry& repositories_;
  const uint64_t bytes_per_second_;
  prometheus::Counter& loaded_bytes_;
  prometheus::Counter& load_count_;
  std::vector<Branch> branches_;  // Used by `task_` only.
  PeriodicTask task_;
};

}  // namespace weir::server
