#include "platform/ordered_stages.h"

#include <latch>
#include <numeric>

#include "support/error_matchers.h"

namespace weir {
namespace {

constexpr size_t kItemCount = 2000;

TEST(OrderedStages, EachStageSeesEveryItemInOrder) {
  std::vector<size_t> first;
  std::vector<size_t> second;
  run_ordered_stages<size_t>(kItemCount, 5, [](size_t index, size_t& item) { item = index; },
                             {[&](const size_t& item) { first.push_back(item); },
                              [&](const size_t& item) { second.push_back(item); }});
  std::vector<size_t> expected(kItemCount);
  std::iota(expected.begin(), expected.end(), 0);
  EXPECT_EQ(first, expected);
  EXPECT_EQ(second, expected);
}

TEST(OrderedStages, AStageDoesNotWaitForAnother) {
  constexpr size_t kThreadCount = 5;
  std::latch second_stage_items(kThreadCount);
  size_t first_stage_item_count = 0;
  const auto wait_for_second_stage = [&](const size_t&) {
    second_stage_items.wait();
    ++first_stage_item_count;
  };
  run_ordered_stages<size_t>(
      kThreadCount, kThreadCount, [](size_t, size_t&) {},
      {wait_for_second_stage, [&](const size_t&) { second_stage_items.count_down(); }});
  EXPECT_EQ(first_stage_item_count, kThreadCount);
}

TEST(OrderedStages, AnExceptionInAStageEndsTheRun) {
  const auto fail = [](const size_t& item) {
    throw Error(ErrorCode::io_failure, "item {} failed", item);
  };
  const auto prepare = [](size_t index, size_t& item) { item = index; };
  EXPECT_THAT([&] { run_ordered_stages<size_t>(kItemCount, 5, prepare, {fail}); },
              ThrowsError(ErrorCode::io_failure, "item 0"));
}

TEST(OrderedStages, AnExceptionReleasesTheWaitingThreads) {
  size_t staged_count = 0;
  const auto prepare = [](size_t index, size_t&) {
    if (index == 100) {
      throw Error(ErrorCode::unavailable, "item {} failed", index);
    }
  };
  const auto count_item = [&](const size_t&) { ++staged_count; };
  EXPECT_THAT([&] { run_ordered_stages<size_t>(kItemCount, 5, prepare, {count_item}); },
              ThrowsError(ErrorCode::unavailable, "item 100"));
  EXPECT_LE(staged_count, 100);
}

}  // namespace
}  // namespace weir
