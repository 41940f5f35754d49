#include <gtest/gtest.h>

#include <thread>

#include "platform/threads.h"
#include "util/lru_cache.h"

namespace weir {
namespace {

constexpr uint64_t kValueBytes = 100'000;
using Cache = LruCache<int, int>;

void insert_values(Cache& cache, int begin, int end) {
  for (int key = begin; key < end; ++key) {
    cache.insert(key, std::make_shared<int>(key), kValueBytes);
  }
}

void wait_for_next_use_time() {
  const uint64_t start = CacheBudget::read_use_time();
  while (CacheBudget::read_use_time() == start) {
    std::this_thread::yield();
  }
}

TEST(CacheBudget, ABusyCacheTakesTheMemoryOfAnIdleOne) {
  CacheBudget budget;
  budget.set_limit_bytes(101 * kValueBytes);
  Cache idle(1000 * kValueBytes, 4, budget);
  Cache busy(1000 * kValueBytes, 4, budget);
  insert_values(idle, 0, 100);
  wait_for_next_use_time();
  ASSERT_TRUE(idle.find(7));
  insert_values(busy, 0, 99);
  for (int key = 0; key < 99; ++key) {
    EXPECT_TRUE(busy.find(key));
    EXPECT_EQ(idle.find(key) != nullptr, key == 7) << key;
  }
}

TEST(CacheBudget, LimitHoldsWhileCachesAreCreatedAndDestroyed) {
  CacheBudget budget;
  budget.set_limit_bytes(50 * kValueBytes);
  {
    LruCache<int, Cache> owner(1000 * kValueBytes, 4, budget);
    run_on_threads(200, 8, [&](size_t index) {
      const auto cache = std::make_shared<Cache>(1000 * kValueBytes, 2, budget);
      owner.insert(static_cast<int>(index), cache, kValueBytes);
      insert_values(*cache, 0, 20);
    });
    EXPECT_LE(budget.get_used_bytes(), budget.get_limit_bytes());
  }
  EXPECT_EQ(budget.get_used_bytes(), 0);
}

}  // namespace
}  // namespace weir
