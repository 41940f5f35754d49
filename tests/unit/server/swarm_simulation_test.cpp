#include "server/swarm_simulation.h"

#include <gtest/gtest.h>

namespace weir::server {
namespace {

using enum HostFault;

void expect_efficient_transfer(const SwarmOutcome& outcome, double max_node_copy_count) {
  EXPECT_EQ(outcome.unfinished_count, 0);
  EXPECT_LE(outcome.node_copy_count, max_node_copy_count);
  EXPECT_LE(outcome.received_copy_count, 1.02);
  EXPECT_LE(outcome.connection_count, 6);
}

TEST(SwarmSimulationTest, TenThousandHostsSurviveFaultsAndTheLossOfTheTracker) {
  SwarmScenario scenario{.piece_count = 16,
                         .mean_piece_bytes = 2800 * kKibibyte,
                         .arrival_duration = Milliseconds(400)};
  const SwarmOutcome healthy = simulate_swarm(scenario);
  expect_efficient_transfer(healthy, 1.001);
  EXPECT_LE(healthy.connection_count, 4.1);

  scenario.faults = {killed, paused, crawling, lying};
  scenario.loses_tracker = true;
  const SwarmOutcome faulty = simulate_swarm(scenario);
  expect_efficient_transfer(faulty, 1.2);
  EXPECT_LE(faulty.p99_seconds, 1.3 * healthy.p99_seconds);
}

TEST(SwarmSimulationTest, EachKindOfFaultCostsABoundedTime) {
  for (uint32_t seed = 1; seed <= 3; ++seed) {
    SwarmScenario scenario{.seed = seed, .host_count = 200, .arrival_duration = Milliseconds(400)};
    const SwarmOutcome healthy = simulate_swarm(scenario);
    for (const HostFault fault : {killed, paused, crawling, lying, withholding}) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", fault " << static_cast<int>(fault));
      scenario.faults = {fault};
      const SwarmOutcome faulty = simulate_swarm(scenario);
      expect_efficient_transfer(faulty, 3);
      EXPECT_LE(faulty.max_seconds, healthy.max_seconds + (fault == withholding ? 15 : 3));
    }
  }
}

TEST(SwarmSimulationTest, ASlowHostInTheChainIsBypassed) {
  for (const size_t runnable_count : {1, 20}) {
    for (const double rate_factor : {0.01, 0.03, 0.1}) {
      for (size_t position = 0; position < 5; ++position) {
        const SwarmOutcome outcome = simulate_swarm({.host_count = 30,
                                                     .arrival_duration = Milliseconds(100),
                                                     .slow_position = position,
                                                     .slow_rate_factor = rate_factor,
                                                     .runnable_threads_per_core = runnable_count});
        SCOPED_TRACE(testing::Message() << runnable_count << " runnable, position " << position
                                        << ", rate factor " << rate_factor);
        expect_efficient_transfer(outcome, 1.1);
        EXPECT_LE(outcome.max_seconds, runnable_count == 1 ? 6 : 18);
      }
    }
  }
}

TEST(SwarmSimulationTest, ChunksThatAreClaimedAsTheFileAdvancesAreNearlyAsFast) {
  SwarmScenario scenario{.host_count = 100, .piece_count = 100, .mean_piece_bytes = 2 * kMebibyte};
  const SwarmOutcome claimed_at_once = simulate_swarm(scenario);
  scenario.claim_window = 16;
  const SwarmOutcome outcome = simulate_swarm(scenario);
  expect_efficient_transfer(outcome, 1.001);
  EXPECT_LE(outcome.p99_seconds, 1.5 * claimed_at_once.p99_seconds);
}

TEST(SwarmSimulationTest, ANewTrackerCostsOneMoreCopy) {
  expect_efficient_transfer(simulate_swarm({.host_count = 200, .loses_tracker = true}), 2.001);
}

TEST(SwarmSimulationTest, ASlowLinkToTheNodesCarriesOneCopy) {
  for (const double rate : {1e6, 5e6}) {
    expect_efficient_transfer(simulate_swarm({.host_count = 50,
                                              .piece_count = 32,
                                              .node_bytes_per_second = rate,
                                              .is_node_distant = rate < 2e6}),
                              1.2);
  }
}

TEST(SwarmSimulationTest, ASmallTransferNeedsOneConnection) {
  const SwarmOutcome outcome = simulate_swarm(
      {.host_count = 3000, .piece_count = 8, .mean_piece_bytes = 400'000, .is_bulk = false});
  expect_efficient_transfer(outcome, 1.001);
  EXPECT_LE(outcome.connection_count, 1);
}

}  // namespace
}  // namespace weir::server
