// Downloads groups before a mount's users ask for them, by two rules.
//
// After a sync, it fetches the files of the job's read list. Without one, it fetches those that
// were read before, in this workspace or in another with the same repository and profile, and
// pauses while a job runs that reads too few of them to repay the CPU time.
//
// After a miss, it fetches those around it, nearest first, in proportion to the round trip
// time, and two more for each of them that is used. So a job that touches little downloads
// little, one that scans stops missing, and a distant site fetches further ahead.

#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "client/virtual/content/blob_group_cache.h"
#include "client/virtual/content/read_history.h"
#include "platform/threads.h"

namespace weir::client {

// A read of one blob of a group.
struct BlobGroupUse {
  const BlobGroupKey& key;
  std::string_view path;
  const std::vector<git::ObjectId>& trees;  // The file's directories, from its own up to the root.
  bool was_missed = false;
  bool was_read_before = false;  // Whether the read history had the file.
};

// All its work is optional: a failure is only logged. Thread-safe.
class Prefetcher {
 public:
  // The arguments must outlive it. With `is_enabled` false, it makes no guess.
  Prefetcher(ObjectFetcher& fetcher, TreeCatalog& catalog, BlobGroupCache& groups,
             ReadHistory& history, bool is_enabled);

  struct Checkout {
    SelectedTree selection;
    // The trees that may lack sizes. Unset stands for all of `selection`.
    std::optional<std::vector<git::ObjectId>> new_trees;
    std::vector<git::ObjectId> control_files;  // Such as .gitignore, which Git reads anyway.
  };
  // Replaces the work for an earlier checkout.
  void start_checkout(Checkout checkout);
  // Fetches `paths` of the last checkout in place of the read history, even if it is not enabled.
  void start_read_list(std::vector<std::string> paths);

  void record_use(const BlobGroupUse& use);

 private:
  // Asks for `budget_bytes` of content around the first of `trees`.
  struct NeighbourRequest {
    std::vector<git::ObjectId> trees;
    std::string path;
    int64_t budget_bytes = 0;
  };

  using Batch = std::vector<RequestedObject>;

  void prefetch_checkout(const std::stop_token& stop_token);
  void prepare_checkout(const Checkout& checkout, const std::stop_token& stop_token);
  void prefetch_paths(const git::ObjectId& root_tree, const std::vector<std::string>& paths,
                      bool is_read_list, const std::stop_token& stop_token);
  // Returns false upon `stop_token`.
  bool wait_until_history_useful(const std::stop_token& stop_token);
  void prefetch_neighbours(const std::stop_token& stop_token);
  // Adds the absent groups below `directory` while `budget_bytes_` lasts. Returns whether it added
  // all.
  bool collect_groups(const BlobGroupDirectory& directory, std::vector<Batch>& batches);
  // The time of a miss at an idle node. A longer one comes from load, which guesses would worsen.
  Clock::duration estimate_miss_time() const;
  size_t choose_request_count() const;

  ObjectFetcher& fetcher_;
  TreeCatalog& catalog_;
  BlobGroupCache& groups_;
  ReadHistory& history_;
  const bool is_enabled_;

  std::mutex mutex_;
  std::optional<Checkout> next_checkout_;
  git::ObjectId root_tree_;
  std::optional<std::vector<std::string>> next_read_list_;
  absl::flat_hash_set<uint64_t> listed_paths_;  // The checksums of the read list's.
  std::stop_source paths_stop_source_;          // Ends the prefetch of outdated paths.
  std::deque<NeighbourRequest> neighbour_requests_;
  // The content bytes of the neighbours that are not used yet, by the checksum of their keys.
  absl::flat_hash_map<uint64_t, int64_t> unused_neighbours_;
  absl::flat_hash_set<uint64_t> used_groups_;  // Since the last checkout, by the same checksums.
  double history_hit_rate_ = 1;                // A moving average of BlobGroupUse::was_read_before.
  Clock::time_point last_use_time_;

  // These belong to `neighbour_task_`.
  absl::flat_hash_set<git::ObjectId> complete_trees_;
  int64_t budget_bytes_ = 0;

  PeriodicTask checkout_task_;
  PeriodicTask neighbour_task_;
};

}  // namespace weir::client
