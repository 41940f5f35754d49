#include "platform/memory_limit.h"

#include <absl/container/flat_hash_set.h>
#include <tbb/parallel_for.h>

#include <filesystem>
#include <new>
#include <optional>
#include <thread>

#include "platform/tbb_lifetime.h"
#include "platform/threads.h"
#include "platform/worker_thread.h"
#include "support/data_limit.h"
#include "util/append_only_array.h"
#include "util/hash_table_growth.h"
#include "util/retry.h"

namespace weir {
namespace {

class MemoryLimitTest : public DataLimitTest {
  void TearDown() override { std::set_new_handler(nullptr); }
};

// Calls `append(index)` with ascending indexes until it fails. Returns the index that failed.
size_t append_until_failure(const auto& append) {
  const ScopedDataLimit limit(8 * kMebibyte);
  size_t count = 0;
  try {
    for (;; ++count) {
      append(count);
    }
  } catch (const std::bad_alloc&) {
    return count;
  }
}

TEST_F(MemoryLimitTest, AHashTableSurvivesAFailedGrowth) {
  absl::flat_hash_set<size_t> table;
  const auto insert = [&](size_t value) {
    reserve_next_slot(table);
    table.insert(value);
  };
  const size_t count = append_until_failure(insert);
  ASSERT_EQ(table.size(), count);
  insert(count);
  for (size_t value = 0; value <= count; ++value) {
    ASSERT_TRUE(table.contains(value));
  }
}

TEST_F(MemoryLimitTest, AnInsertionAfterAReservationNeverGrowsTheTable) {
  absl::flat_hash_set<size_t> table;
  for (size_t value = 0; value < 100'000; ++value) {
    reserve_next_slot(table);
    const size_t capacity = table.capacity();
    table.insert(value);
    ASSERT_EQ(table.capacity(), capacity);
    table.erase(value * 9 / 10);
  }
}

TEST_F(MemoryLimitTest, AnAppendOnlyArraySurvivesAFailedGrowth) {
  AppendOnlyArray<size_t> array;
  const size_t count = append_until_failure([&](size_t value) { array.append(value); });
  array.append(count);
  for (size_t index = 0; index <= count; ++index) {
    ASSERT_EQ(array[index], index);
  }
}

TEST_F(MemoryLimitTest, CommittedWorkWaitsForMemory) {
  record_allocation_failures();
  std::optional<ScopedDataLimit> limit(std::in_place, 8 * kMebibyte);
  const WorkerThread releaser([&] {
    const Deadline deadline = get_deadline_after(std::chrono::seconds(20));
    while (!is_committed_work_waiting() && Clock::now() < deadline) {
      std::this_thread::yield();
    }
    EXPECT_TRUE(is_committed_work_waiting());
    limit.reset();
  });
  const CommittedWorkScope committed;
  EXPECT_NO_THROW(::operator delete(::operator new(kGibibyte)));
  EXPECT_GT(get_allocation_failures().count, 0);
}

TEST_F(MemoryLimitTest, OtherWorkFailsAfterATimeout) {
  record_allocation_failures();
  const ScopedDataLimit limit(8 * kMebibyte);
  EXPECT_THROW(::operator delete(::operator new(kGibibyte)), std::bad_alloc);
}

ptrdiff_t count_threads() {
  return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/task"));
}

// Runs parallel loops in many arenas at once. Returns whether oneTBB has added no thread, and has
// none left to add: the race that would add one is rare.
bool starts_all_workers_early() {
  constexpr ptrdiff_t kMinPoolSize = 256;
  const ScopedDataLimit limit(128 * kMebibyte);
  start_tbb_workers();
  const ptrdiff_t thread_count = count_threads();
  constexpr size_t kCallerCount = 64;
  run_on_threads(kCallerCount, kCallerCount, [](size_t caller_index) {
    for (int round = 0; round < 1000; ++round) {
      tbb::parallel_for(0, 16, [](int) {});
      std::this_thread::sleep_for(std::chrono::microseconds(20 * caller_index));
    }
  });
  // A joined thread may still be listed.
  poll_until([&] { return count_threads() <= thread_count; }, std::chrono::seconds(5),
             Milliseconds(10));
  return thread_count >= kMinPoolSize && count_threads() <= thread_count;
}

TEST_F(MemoryLimitTest, ConcurrentArenasStartNoThreadUnderADataLimit) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // The pool must be new.
  EXPECT_EXIT(::_exit(starts_all_workers_early() ? 0 : 1), testing::ExitedWithCode(0), "");
}

TEST_F(MemoryLimitTest, ParallelWorkStartsNoThreadAfterTheWorkersHaveStarted) {
  start_tbb_workers();
  const auto thread_count = count_threads();
  tbb::parallel_for(0, 1000, [](int) { std::this_thread::sleep_for(Milliseconds(1)); });
  EXPECT_LE(count_threads(), thread_count);
}

}  // namespace
}  // namespace weir
