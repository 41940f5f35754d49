#include <latch>

#include "platform/threads.h"
#include "support/error_matchers.h"
#include "util/lru_cache.h"
#include "util/pipeline.h"
#include "util/single_flight.h"

namespace weir {
namespace {

TEST(LruCacheTest, EvictsLeastRecentlyUsedValue) {
  LruCache<int, int> cache(25'000, 1);
  cache.insert(1, std::make_shared<int>(10), 10'000);
  cache.insert(2, std::make_shared<int>(20), 10'000);
  EXPECT_THAT(cache.find(1), testing::Pointee(10));
  cache.insert(3, std::make_shared<int>(30), 10'000);
  cache.insert(4, std::make_shared<int>(40), 30'000);
  EXPECT_THAT(cache.find(1), testing::Pointee(10));
  EXPECT_EQ(cache.find(2), nullptr);
  EXPECT_THAT(cache.find(3), testing::Pointee(30));
  EXPECT_EQ(cache.find(4), nullptr);
}

TEST(SingleFlightTest, ComputationsForOneKeyNeverOverlap) {
  SingleFlight<int, int> flights;
  std::atomic<int> running_count = 0;
  run_on_threads(200, 16, [&](size_t) {
    const int observed_count = flights.run(1, [&] {
      ++running_count;
      std::this_thread::sleep_for(Milliseconds(1));
      return running_count--;
    });
    EXPECT_EQ(observed_count, 1);
  });
}

TEST(SingleFlightTest, FailureIsNotRemembered) {
  SingleFlight<int, int> flights;
  EXPECT_THAT([&] { flights.run(1, []() -> int { throw Error(ErrorCode::unavailable, "down"); }); },
              ThrowsError(ErrorCode::unavailable));
  EXPECT_EQ(flights.run(1, [] { return 7; }), 7);
}

TEST(ThreadsTest, RethrowsTaskFailure) {
  const auto fail_once = [](size_t index) {
    if (index == 5) {
      throw Error(ErrorCode::conflict, "task {}", index);
    }
  };
  EXPECT_THAT([&] { run_on_threads(100, 4, fail_once); }, ThrowsError(ErrorCode::conflict, "5"));
}

TEST(PipelineTest, KeepsTheOrderAndFreesTheItemsAfterAFailure) {
  using Item = std::pair<int, std::shared_ptr<int>>;
  const auto shared_value = std::make_shared<int>();
  int produced_count = 0;
  int consumed_count = 0;
  const auto run = [&] {
    run_pipeline<Item>([&] { return std::optional(Item(produced_count++, shared_value)); },
                       [](Item& item) { item.first *= 2; },
                       [&](const Item& item) {
                         EXPECT_EQ(item.first, 2 * consumed_count);
                         if (++consumed_count == 1000) {
                           // Later items are queued meanwhile, if there is another core.
                           std::this_thread::sleep_for(Milliseconds(20));
                           throw Error(ErrorCode::conflict, "expected by the test");
                         }
                       });
  };
  EXPECT_THAT(run, ThrowsError(ErrorCode::conflict, "expected"));
  EXPECT_EQ(shared_value.use_count(), 1);
}

TEST(ThreadsTest, PeriodicTaskSurvivesFailureAndRunsWhenWoken) {
  std::atomic<int> call_count = 0;
  PeriodicTask task("sample", std::chrono::hours(1), [&](const std::stop_token&) {
    ++call_count;
    call_count.notify_all();
    throw Error(ErrorCode::unavailable, "expected by the test");
  });
  call_count.wait(0);
  task.wake();
  call_count.wait(1);
  EXPECT_EQ(call_count, 2);
}

}  // namespace
}  // namespace weir
