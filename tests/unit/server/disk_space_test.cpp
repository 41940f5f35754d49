#include "server/repository/disk_space.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "platform/threads.h"
#include "util/error.h"

namespace weir::server {
namespace {

TEST(DiskSpace, ConcurrentAllocationsLeaveTheReserve) {
  constexpr size_t kThreadCount = 8;
  const DiskSpace disk([] { return std::filesystem::space_info{100, 100, 100}; }, 40);
  for (int round = 0; round < 200; ++round) {
    std::array<std::optional<DiskSpace::Allocation>, kThreadCount> allocations;
    std::atomic<size_t> started_count = 0;
    run_on_threads(kThreadCount, kThreadCount, [&](size_t index) {
      for (++started_count; started_count < kThreadCount;) {
        std::this_thread::yield();
      }
      try {
        allocations[index].emplace(disk, 60, SpaceUse::new_data);
      } catch (const Error& error) {
        EXPECT_EQ(error.get_code(), ErrorCode::io_failure);
      }
    });
    ASSERT_EQ(std::ranges::count_if(allocations, [](const auto& item) { return item.has_value(); }),
              1);
  }
}

}  // namespace
}  // namespace weir::server
