#include "client/virtual/content/prefetcher.h"

#include <algorithm>

namespace weir::client {
namespace {

// The CPU time of fetching and storing a typical bundle. A shorter wait is not worth a guess.
constexpr std::chrono::microseconds kBundleCpuTime{1500};
// The content that is worth a guess for each second that a miss has waited.
constexpr double kBytesPerSecond = 5e6;
// Even a miss that was quick earns this much, so that a scan is noticed.
constexpr int64_t kMinBudgetBytes = 8 * kKibibyte;
constexpr int64_t kBudgetPerUsedByte = 2;
// A request costs this much besides its bytes.
constexpr int64_t kBundleOverheadBytes = 16 * kKibibyte;
constexpr Milliseconds kMaxRoundTripTime{250};
constexpr size_t kMaxQueuedRequests = 32;
constexpr size_t kMaxRememberedCount = 200'000;

constexpr double kHitRateWeight = 1.0 / 16;
// A mount with no use of a bundle for this long has no job to compete with.
constexpr Milliseconds kIdleTime{500};
constexpr Milliseconds kPausePollInterval{50};

// What an idle node adds to the network's round trip.
constexpr Milliseconds kServiceTime{2};

// Each has a connection. More are needed only to fill a long round trip.
constexpr size_t kMinParallelRequests = 6;
constexpr size_t kMaxParallelRequests = 48;
constexpr Milliseconds kRoundTripTimePerRequest{2};
constexpr std::chrono::hours kNever{24 * 365};

int64_t compute_miss_budget(Clock::duration round_trip_time) {
  const std::chrono::duration<double> saved_time = round_trip_time - kBundleCpuTime;
  return std::max(kMinBudgetBytes, static_cast<int64_t>(saved_time.count() * kBytesPerSecond));
}

}  // namespace

Prefetcher::Prefetcher(ObjectFetcher& fetcher, TreeCatalog& catalog, BundleCache& bundles,
                       ReadHistory& history, bool is_enabled)
    : fetcher_(fetcher),
      catalog_(catalog),
      bundles_(bundles),
      history_(history),
      is_enabled_(is_enabled),
      checkout_task_("prefetch of a checkout", kNever,
                     [this](const std::stop_token& token) { prefetch_checkout(token); }),
      neighbour_task_("prefetch after a miss", kNever,
                      [this](const std::stop_token& token) { prefetch_neighbours(token); }) {}

void Prefetcher::start_checkout(Checkout checkout) {
  const std::scoped_lock lock(mutex_);
  if (next_checkout_) {
    checkout.new_trees.reset();  // The sizes for the skipped one are absent too.
  }
  if (checkout.selection.id != root_tree_) {
    previous_root_tree_ = std::exchange(root_tree_, checkout.selection.id);
  }
  next_checkout_ = std::move(checkout);
  neighbour_requests_.clear();
  used_bundles_.clear();
  bundles_.forget_misses();
  round_trip_time_.reset();  // The machine may have moved.
  history_hit_rate_ = 1;
  checkout_task_.wake();
}

void Prefetcher::record_use(const BundleUse& use) {
  if (!is_enabled_ || use.trees.empty()) {
    return;
  }
  const uint64_t checksum = compute_checksum(use.key);
  const std::scoped_lock lock(mutex_);
  if (used_bundles_.size() > kMaxRememberedCount) {
    used_bundles_.clear();
  }
  if (!used_bundles_.insert(checksum).second) {
    return;
  }
  last_use_time_ = Clock::now();
  history_hit_rate_ += ((use.was_read_before ? 1 : 0) - history_hit_rate_) * kHitRateWeight;
  record_network_time(use.network_time);
  // A miss that the history knows has only overtaken its prefetch.
  int64_t budget_bytes =
      use.network_time && !use.was_read_before ? compute_miss_budget(*round_trip_time_) : 0;
  if (const auto neighbour = unused_neighbours_.extract(checksum)) {
    budget_bytes += kBudgetPerUsedByte * neighbour.mapped();
  }
  if (budget_bytes > 0) {
    neighbour_requests_.push_back({use.trees, budget_bytes});
    if (neighbour_requests_.size() > kMaxQueuedRequests) {
      neighbour_requests_.pop_front();
    }
    neighbour_task_.wake();
  }
}

git::ObjectId Prefetcher::find_previous_tree(std::string_view path) {
  std::unique_lock lock(mutex_);
  const git::ObjectId root_tree = previous_root_tree_;
  lock.unlock();
  try {
    return catalog_.resolve_file(root_tree, path).value_or(ResolvedFile()).tree;
  } catch (const Error&) {
    return {};  // Git has removed a local commit.
  }
}

void Prefetcher::prefetch_checkout(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const std::optional<Checkout> checkout = std::exchange(next_checkout_, std::nullopt);
  lock.unlock();
  if (!checkout) {
    return;
  }
  if (checkout->new_trees) {
    catalog_.fetch_sizes(*checkout->new_trees);
  } else {
    catalog_.fetch_all_sizes(checkout->selection);
  }
  fetcher_.get_remote().with_stop_token(stop_token).discover_nodes();
  std::vector<RequestedBlob> blobs;
  for (const git::ObjectId& id : checkout->control_files) {
    blobs.push_back({id});
  }
  fetcher_.fetch_objects(std::move(blobs), stop_token);
  if (is_enabled_) {
    prefetch_recorded_files(checkout->selection.id, stop_token);
  }
  if (catalog_.has_surplus_sizes()) {
    catalog_.fetch_all_sizes(checkout->selection);
  }
}

void Prefetcher::prefetch_recorded_files(const git::ObjectId& tree,
                                         const std::stop_token& stop_token) {
  const std::vector<std::string> paths = history_.list_paths();
  std::mutex cursor_mutex;
  auto path = paths.begin();
  absl::flat_hash_set<std::pair<git::ObjectId, uint32_t>> visited_parts;
  // Returns false at the end of the list.
  const auto fetch_next_bundle = [&] {
    std::unique_lock lock(cursor_mutex);
    for (; path != paths.end() && wait_until_history_useful(stop_token); ++path) {
      const std::optional<ResolvedFile> file = catalog_.resolve_file(tree, *path);
      const auto layout = file ? bundles_.find_layout(file->tree) : nullptr;
      if (!layout || !layout->part_indexes.contains(file->id)) {
        continue;
      }
      const uint32_t index = layout->part_indexes.at(file->id);
      const BundleKey& key = layout->parts[index].key;
      if (visited_parts.emplace(file->tree, index).second && bundles_.needs_prefetch(key)) {
        const std::string& file_path = *path++;
        lock.unlock();
        fetch_bundle(key, {file->tree, find_previous_tree(file_path)}, stop_token);
        return true;
      }
    }
    return false;
  };
  // The first one shows the round trip time.
  if (fetch_next_bundle()) {
    const size_t thread_count = choose_request_count();
    run_on_threads(thread_count, thread_count, [&](size_t) {
      while (fetch_next_bundle()) {
      }
    });
  }
}

// A guess that is right saves a round trip, and one that is wrong wastes CPU time.
bool Prefetcher::wait_until_history_useful(const std::stop_token& stop_token) {
  do {
    const std::scoped_lock lock(mutex_);
    if (next_checkout_) {
      return false;
    }
    if (Clock::now() - last_use_time_ > kIdleTime ||
        history_hit_rate_ * round_trip_time_.value_or(kMaxRoundTripTime) >=
            (1 - history_hit_rate_) * kBundleCpuTime) {
      return !stop_token.stop_requested();
    }
  } while (sleep_unless_stopped(stop_token, kPausePollInterval));
  return false;
}

void Prefetcher::prefetch_neighbours(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const auto requests = std::exchange(neighbour_requests_, {});
  if (complete_trees_.size() + unused_neighbours_.size() > kMaxRememberedCount) {
    complete_trees_.clear();
    unused_neighbours_.clear();
  }
  lock.unlock();
  std::vector<BundleKey> keys;
  for (const auto& [trees, budget_bytes] : requests) {
    // Bytes above the budget are deducted from later requests; unused budget expires.
    budget_bytes_ = std::min<int64_t>(budget_bytes_, 0) + budget_bytes;
    for (auto tree = trees.begin(); tree != trees.end() && budget_bytes_ > 0; ++tree) {
      collect_bundles(*tree, keys);
    }
  }
  run_on_threads(keys.size(), choose_request_count(),
                 [&](size_t index) { fetch_bundle(keys[index], {}, stop_token); });
}

bool Prefetcher::collect_bundles(const git::ObjectId& tree, std::vector<BundleKey>& keys) {
  // A directory outside the profile has no sizes, and so no layout.
  const auto layout = complete_trees_.contains(tree) ? nullptr : bundles_.find_layout(tree);
  if (!layout) {
    return true;
  }
  for (const BundleLayout::Part& part : layout->parts) {
    if (budget_bytes_ <= 0) {
      return false;
    }
    if (part.is_single_blob || !bundles_.needs_prefetch(part.key)) {
      continue;
    }
    const int64_t cost_bytes = static_cast<int64_t>(part.content_bytes) + kBundleOverheadBytes;
    const std::scoped_lock lock(mutex_);
    if (unused_neighbours_.emplace(compute_checksum(part.key), cost_bytes).second) {
      keys.push_back(part.key);
      budget_bytes_ -= cost_bytes;
    }
  }
  const ListingPointer listing = catalog_.get_listing(tree);
  for (const ListedEntry& entry : listing->get_entries()) {
    if (entry.is_tree() && !collect_bundles(entry.id, keys)) {
      return false;
    }
  }
  complete_trees_.insert(tree);
  return true;
}

void Prefetcher::fetch_bundle(const BundleKey& key, const DirectoryVersions& directory,
                              const std::stop_token& stop_token) {
  const std::optional<Clock::duration> time = bundles_.fetch_bundle(key, directory, stop_token);
  const std::scoped_lock lock(mutex_);
  record_network_time(time);
}

size_t Prefetcher::choose_request_count() {
  const std::scoped_lock lock(mutex_);
  return std::clamp<size_t>(round_trip_time_.value_or(kMaxRoundTripTime) / kRoundTripTimePerRequest,
                            kMinParallelRequests, kMaxParallelRequests);
}

// In a storm a request is slow because machines are busy, and more guesses on more connections
// would slow them further. So only what the network explains counts.
void Prefetcher::record_network_time(std::optional<Clock::duration> time) {
  if (time) {
    const Clock::duration network_time =
        std::min<Clock::duration>(fetcher_.get_remote().get_round_trip_time(), kMaxRoundTripTime);
    round_trip_time_ = std::min(
        {*time, 2 * network_time + kServiceTime, round_trip_time_.value_or(kMaxRoundTripTime)});
  }
}

}  // namespace weir::client
