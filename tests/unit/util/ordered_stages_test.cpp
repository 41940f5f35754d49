#include "util/ordered_stages.h"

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
