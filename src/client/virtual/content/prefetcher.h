// Downloads bundles before a mount's users ask for them, by two rules.
//
// After a sync, it fetches those of the files that were read before, in this workspace or in
// another with the same repository and profile. It pauses while a job runs that reads too few of
// them to repay the CPU time.
//
// After a miss, it fetches those around it, nearest first, in proportion to the round trip
// time, and two more for each of them that is used. So a job that touches little downloads
// little, one that scans stops missing, and a distant site fetches further ahead.

#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "client/virtual/content/bundle_cache.h"
#include "client/virtual/content/read_history.h"
#include "util/threads.h"

namespace weir::client {

// A read of one blob of a bundle.
struct BundleUse {
  const BundleKey& key;
  const std::vector<git::ObjectId>& trees;  // The file's directories, from its own up to the root.
  std::optional<Clock::duration> network_time;
  bool was_read_before = false;  // Whether the read history had the file.
};

// All its work is optional: a failure is only logged. Thread-safe.
class Prefetcher {
 public:
  // The arguments must outlive it. With `is_enabled` false, it fetches only sizes.
  Prefetcher(ObjectFetcher& fetcher, TreeCatalog& catalog, BundleCache& bundles,
             ReadHistory& history, bool is_enabled);

  struct Checkout {
    SelectedTree selection;
    // The trees that may lack sizes. Unset stands for all of `selection`.
    std::optional<std::vector<git::ObjectId>> new_trees;
    std::vector<git::ObjectId> control_files;  // Such as .gitignore, which Git reads anyway.
  };
  // Replaces the work for an earlier checkout.
  void start_checkout(Checkout checkout);

  void record_use(const BundleUse& use);
  // The directory of the file `path` before the last sync, or zero.
  git::ObjectId find_previous_tree(std::string_view path);

 private:
  // Asks for `budget_bytes` of content around the first of `trees`.
  struct NeighbourRequest {
    std::vector<git::ObjectId> trees;
    int64_t budget_bytes = 0;
  };

  void prefetch_checkout(const std::stop_token& stop_token);
  void prefetch_recorded_files(const git::ObjectId& tree, const std::stop_token& stop_token);
  // Returns false if a newer checkout has started, or upon `stop_token`.
  bool wait_until_history_useful(const std::stop_token& stop_token);
  void prefetch_neighbours(const std::stop_token& stop_token);
  // Adds the absent bundles below `tree` while `budget_bytes_` lasts. Returns whether it added all.
  bool collect_bundles(const git::ObjectId& tree, std::vector<BundleKey>& keys);
  void fetch_bundle(const BundleKey& key, const DirectoryVersions& directory,
                    const std::stop_token& stop_token);
  size_t choose_request_count();
  // Needs `mutex_`.
  void record_network_time(std::optional<Clock::duration> time);

  ObjectFetcher& fetcher_;
  TreeCatalog& catalog_;
  BundleCache& bundles_;
  ReadHistory& history_;
  const bool is_enabled_;

  std::mutex mutex_;
  std::optional<Checkout> next_checkout_;
  git::ObjectId root_tree_;
  git::ObjectId previous_root_tree_;
  std::deque<NeighbourRequest> neighbour_requests_;
  // The content bytes of the neighbours that are not used yet, by the checksum of their keys.
  absl::flat_hash_map<uint64_t, int64_t> unused_neighbours_;
  absl::flat_hash_set<uint64_t> used_bundles_;  // Since the last checkout, by the same checksums.
  // The shortest recent one. A longer time comes from load, which more requests would worsen.
  std::optional<Clock::duration> round_trip_time_;
  double history_hit_rate_ = 1;  // A moving average of BundleUse::was_read_before.
  Clock::time_point last_use_time_;

  // These belong to `neighbour_task_`.
  absl::flat_hash_set<git::ObjectId> complete_trees_;
  int64_t budget_bytes_ = 0;

  PeriodicTask checkout_task_;
  PeriodicTask neighbour_task_;
};

}  // namespace weir::client
