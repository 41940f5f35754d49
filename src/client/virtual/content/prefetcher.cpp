#include "client/virtual/content/prefetcher.h"

#include <algorithm>

#include "client/large_files/range_reader.h"
#include "client/store/paths.h"
#include "client/virtual/content/path_batches.h"

namespace weir::client {
namespace {

// The CPU time of fetching and storing a typical group. A prefetch must be expected to save more
// latency than this.
constexpr std::chrono::microseconds kGroupCpuTime{1500};
// The prefetch budget that a miss adds for each second of its latency.
constexpr double kBytesPerSecond = 5e6;
// The least budget of a miss. Without one, a scan near the server would prefetch nothing.
constexpr int64_t kMinBudgetBytes = 8 * kKibibyte;
constexpr int64_t kBudgetPerUsedByte = 2;
// A request costs this much besides its bytes.
constexpr int64_t kGroupOverheadBytes = 16 * kKibibyte;
constexpr Milliseconds kMaxRoundTripTime{250};
constexpr size_t kMaxQueuedRequests = 32;
constexpr size_t kMaxRememberedCount = 200'000;

constexpr double kHitRateWeight = 1.0 / 16;
// A mount that has read no group for this long is idle, so its prefetch continues at any hit rate.
constexpr Milliseconds kIdleTime{500};
constexpr Milliseconds kPausePollInterval{50};

// What an idle node adds to the network's round trip.
constexpr Milliseconds kServiceTime{2};

// Each has a connection. More are needed only to fill a long round trip.
constexpr size_t kMinParallelRequests = 6;
constexpr size_t kMaxParallelRequests = 48;
constexpr Milliseconds kRoundTripTimePerRequest{2};
constexpr size_t kMaxParallelChunkRequests = 12;  // Each holds several megabytes.
constexpr std::chrono::hours kNever{24 * 365};

int64_t compute_miss_budget(Clock::duration round_trip_time) {
  const std::chrono::duration<double> saved_time = round_trip_time - kGroupCpuTime;
  return std::max(kMinBudgetBytes, static_cast<int64_t>(saved_time.count() * kBytesPerSecond));
}

}  // namespace

Prefetcher::Prefetcher(ObjectFetcher& fetcher, TreeCatalog& catalog, BlobGroupCache& groups,
                       ReadHistory& history, bool is_enabled)
    : fetcher_(fetcher),
      catalog_(catalog),
      groups_(groups),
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
  root_tree_ = checkout.selection.id;
  groups_.start_tree(root_tree_);
  next_checkout_ = std::move(checkout);
  next_read_list_.reset();
  listed_paths_ = {};
  neighbour_requests_.clear();
  used_groups_.clear();
  history_hit_rate_ = 1;
  paths_stop_source_.request_stop();
  checkout_task_.wake();
}

void Prefetcher::start_read_list(std::vector<std::string> paths) {
  const std::scoped_lock lock(mutex_);
  for (const std::string& path : paths) {
    listed_paths_.insert(compute_checksum(path));
  }
  next_read_list_ = std::move(paths);
  paths_stop_source_.request_stop();
  checkout_task_.wake();
}

void Prefetcher::record_use(const BlobGroupUse& use) {
  if (!is_enabled_ || use.trees.empty()) {
    return;
  }
  const uint64_t checksum = compute_checksum(use.key);
  const std::scoped_lock lock(mutex_);
  if (used_groups_.size() > kMaxRememberedCount) {
    used_groups_.clear();
  }
  if (!used_groups_.insert(checksum).second) {
    return;
  }
  last_use_time_ = Clock::now();
  history_hit_rate_ += ((use.was_read_before ? 1 : 0) - history_hit_rate_) * kHitRateWeight;
  // A predicted file missed only because it was read before its prefetch completed.
  const bool is_predicted =
      use.was_read_before || listed_paths_.contains(compute_checksum(use.path));
  int64_t budget_bytes =
      use.was_missed && !is_predicted ? compute_miss_budget(estimate_miss_time()) : 0;
  if (const auto neighbour = unused_neighbours_.extract(checksum)) {
    budget_bytes += kBudgetPerUsedByte * neighbour.mapped();
  }
  if (budget_bytes > 0) {
    neighbour_requests_.push_back({use.trees, std::string(use.path), budget_bytes});
    if (neighbour_requests_.size() > kMaxQueuedRequests) {
      neighbour_requests_.pop_front();
    }
    neighbour_task_.wake();
  }
}

void Prefetcher::prefetch_checkout(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const std::optional<Checkout> checkout = std::exchange(next_checkout_, std::nullopt);
  lock.unlock();
  if (checkout) {
    prepare_checkout(*checkout, stop_token);
  }
  lock.lock();
  if (next_checkout_) {
    return;
  }
  const auto read_list = std::exchange(next_read_list_, std::nullopt);
  const git::ObjectId root_tree = root_tree_;
  std::stop_source stop_source = paths_stop_source_ = {};
  lock.unlock();
  const std::stop_callback forward_stop(stop_token, [&] { stop_source.request_stop(); });
  try {
    if (read_list || (checkout && is_enabled_)) {
      prefetch_paths(root_tree, read_list ? *read_list : history_.list_paths(),
                     read_list.has_value(), stop_source.get_token());
    }
  } catch (const Error&) {
    if (!stop_source.stop_requested()) {
      throw;
    }
  }
  if (checkout && catalog_.has_surplus_sizes()) {
    catalog_.fetch_all_sizes(checkout->selection);
    groups_.clear_caches();
  }
}

void Prefetcher::prepare_checkout(const Checkout& checkout, const std::stop_token& stop_token) {
  if (checkout.new_trees) {
    catalog_.fetch_sizes(*checkout.new_trees);
  } else {
    catalog_.fetch_all_sizes(checkout.selection);
  }
  fetcher_.get_remote().with_stop_token(stop_token).discover_nodes();
  std::vector<RequestedObject> blobs;
  blobs.reserve(checkout.control_files.size());
  for (const git::ObjectId& id : checkout.control_files) {
    blobs.push_back({id});
  }
  fetcher_.fetch_objects(std::move(blobs), stop_token);
}

void Prefetcher::prefetch_paths(const git::ObjectId& root_tree,
                                const std::vector<std::string>& paths, bool is_read_list,
                                const std::stop_token& stop_token) {
  PathBatches batches(catalog_, groups_, root_tree, paths);
  std::mutex batches_mutex;
  const auto take_batch = [&] {
    const std::scoped_lock lock(batches_mutex);
    const bool is_useful =
        is_read_list ? !stop_token.stop_requested() : wait_until_history_useful(stop_token);
    return is_useful ? batches.take_batch() : Batch();
  };
  Batch first_batch = take_batch();
  const size_t thread_count = first_batch.empty() ? 0 : choose_request_count();
  run_on_threads(thread_count, thread_count, [&](size_t index) {
    for (Batch batch = index == 0 ? std::move(first_batch) : take_batch(); !batch.empty();
         batch = take_batch()) {
      groups_.fetch_blobs(std::move(batch), stop_token);
    }
  });
  // The history does not say how much of a large file was read.
  FetchContext context = fetcher_.get_context().with_stop_token(stop_token);
  if (is_read_list && context.host_store != nullptr) {
    for (const git::ObjectId& id : batches.get_large_blobs()) {
      prefetch_large_blob(context, id, std::min(choose_request_count(), kMaxParallelChunkRequests));
    }
  }
}

// Waits until the expected latency that a prefetch saves exceeds the expected CPU time that it
// wastes, or the mount is idle.
bool Prefetcher::wait_until_history_useful(const std::stop_token& stop_token) {
  do {
    const std::scoped_lock lock(mutex_);
    if (Clock::now() - last_use_time_ > kIdleTime ||
        history_hit_rate_ * estimate_miss_time() >= (1 - history_hit_rate_) * kGroupCpuTime) {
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
  std::vector<Batch> batches;
  for (const auto& [trees, path, budget_bytes] : requests) {
    // Bytes above the budget are deducted from later requests; unused budget expires.
    budget_bytes_ = std::min<int64_t>(budget_bytes_, 0) + budget_bytes;
    std::string_view prefix = path;
    for (auto tree = trees.begin(); tree != trees.end() && budget_bytes_ > 0; ++tree) {
      prefix = get_parent_prefix(prefix);
      collect_groups({*tree, std::string(prefix)}, batches);
    }
  }
  run_on_threads(batches.size(), choose_request_count(),
                 [&](size_t index) { groups_.fetch_blobs(std::move(batches[index]), stop_token); });
}

bool Prefetcher::collect_groups(const BlobGroupDirectory& directory, std::vector<Batch>& batches) {
  const git::ObjectId& tree = directory.tree;
  // A directory outside the profile has no sizes, and so no layout.
  const auto layout = complete_trees_.contains(tree) ? nullptr : groups_.find_layout(tree);
  if (!layout) {
    return true;
  }
  for (const BlobGroupLayout::Part& part : layout->parts) {
    if (budget_bytes_ <= 0) {
      return false;
    }
    Batch batch = part.is_single_blob ? Batch() : groups_.list_absent_blobs(part.key, directory);
    const int64_t cost_bytes = static_cast<int64_t>(part.content_bytes) + kGroupOverheadBytes;
    const std::scoped_lock lock(mutex_);
    if (!batch.empty() &&
        unused_neighbours_.emplace(compute_checksum(part.key), cost_bytes).second) {
      batches.push_back(std::move(batch));
      budget_bytes_ -= cost_bytes;
    }
  }
  const ListingPointer listing = catalog_.get_listing(tree);
  for (const ListedEntry& entry : listing->get_entries()) {
    if (entry.is_tree() &&
        !collect_groups({entry.id, directory.prefix + std::string(entry.name) + '/'}, batches)) {
      return false;
    }
  }
  complete_trees_.insert(tree);
  return true;
}

Clock::duration Prefetcher::estimate_miss_time() const {
  return std::min<Clock::duration>(fetcher_.get_remote().get_round_trip_time(), kMaxRoundTripTime) +
         kServiceTime;
}

size_t Prefetcher::choose_request_count() const {
  return std::clamp<size_t>(estimate_miss_time() / kRoundTripTimePerRequest, kMinParallelRequests,
                            kMaxParallelRequests);
}

}  // namespace weir::client
