#include "util/cache_budget.h"

#include <algorithm>
#include <chrono>

namespace weir {
namespace {

// One search for the oldest shard frees this fraction of the limit, so that searches are rare.
constexpr uint64_t kEvictionStepDivisor = 4096;

}  // namespace

CacheBudget& CacheBudget::get_process_budget() {
  // It is never destroyed, so that caches with static storage may outlive main().
  static auto* const budget = new CacheBudget();
  return *budget;
}

uint64_t CacheBudget::read_use_time() {
  return std::chrono::steady_clock::now().time_since_epoch().count();
}

void CacheBudget::add_shard(Shard& shard) {
  const std::scoped_lock lock(mutex_);
  shards_.push_back(&shard);
}

void CacheBudget::remove_shard(Shard& shard) {
  const std::scoped_lock lock(mutex_);
  std::erase(shards_, &shard);
}

void CacheBudget::enforce_limit() {
  if (used_bytes_ <= limit_bytes_) {
    return;
  }
  Values evicted;
  const std::scoped_lock lock(mutex_);
  while (used_bytes_ > limit_bytes_) {
    const auto oldest = std::ranges::min_element(
        shards_, {}, [](const Shard* shard) { return shard->oldest_use_time.load(); });
    if (oldest == shards_.end() || (*oldest)->oldest_use_time == Shard::kEmpty) {
      return;
    }
    (*oldest)->evict_oldest(1 + (limit_bytes_ / kEvictionStepDivisor), evicted);
  }
}

}  // namespace weir
