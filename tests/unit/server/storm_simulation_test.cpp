#include "server/storm_simulation.h"

#include <gtest/gtest.h>

namespace weir::server {
namespace {

// 3,000 agents on 200 machines. The times are those of the simulated clock.
TEST(StormSimulation, EndsSoonAfterTheLinksAndServesASmallSyncAtOnce) {
  const StormResult result = simulate_storm({.start_spread_seconds = 5});
  EXPECT_LT(result.p99_seconds, 1.2 * result.link_seconds);
  EXPECT_LT(result.p50_seconds, 0.6 * result.p99_seconds);
  EXPECT_LT(result.small_sync_seconds, 2);
}

TEST(StormSimulation, FillsLinksOfDifferentRates) {
  const StormResult result =
      simulate_storm({.seed = 2, .link_bytes_per_second = {850e6, 575e6, 300e6}});
  EXPECT_LT(result.p99_seconds, 1.2 * result.link_seconds);
  EXPECT_LT(result.p50_seconds, 0.6 * result.p99_seconds);
}

// Shows that the model has the effects that the order prevents.
TEST(StormSimulation, InTheOrderOfTheStartsTheLastMachinesWriteAllTheirTreesAtOnce) {
  const StormResult result =
      simulate_storm({.start_spread_seconds = 5,
                      .marks_small_transfers = false,
                      .compute_delay = [](uint64_t, size_t) { return Clock::duration(); }});
  EXPECT_GT(result.p99_seconds, 1.3 * result.link_seconds);
  EXPECT_GT(result.small_sync_seconds, 30);
}

}  // namespace
}  // namespace weir::server
