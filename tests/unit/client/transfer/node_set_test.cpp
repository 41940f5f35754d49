#include "client/transport/node_set.h"

#include <gtest/gtest.h>

#include <map>

namespace weir::client {
namespace {

std::string select_url(NodeSet& nodes, std::optional<uint64_t> affinity) {
  const NodeIndex node = nodes.acquire(affinity, {}).value();
  nodes.release(node);
  return nodes.get_url(node);
}

TEST(NodeSetTest, AffinityIsBalancedAndIndependentOfTheOrderOfDiscovery) {
  NodeSet first;
  first.add_nodes({"a", "b", "c"});
  NodeSet second;
  second.add_nodes({"c", "a", "b", "a"});
  std::map<std::string, int> counts;
  for (uint64_t affinity = 0; affinity < 900; ++affinity) {
    EXPECT_EQ(select_url(first, affinity), select_url(second, affinity));
    ++counts[select_url(first, affinity)];
  }
  for (const char* url : {"a", "b", "c"}) {
    EXPECT_NEAR(counts[url], 300, 60);
  }
}

TEST(NodeSetTest, AcquireIdleReturnsNoFarNodeWhileANearOneIsBusy) {
  NodeSet nodes;
  nodes.add_nodes({"near", "other near", "far"});
  nodes.set_near_nodes({0, 1});
  EXPECT_EQ(nodes.acquire_idle(1, {0}), 1);
  EXPECT_EQ(nodes.acquire_idle(1, {0, 1}), 2);
  nodes.mark_busy(1);
  EXPECT_EQ(nodes.acquire_idle(1, {0}), std::nullopt);
  EXPECT_EQ(nodes.acquire(1, {0}), 1);
}

TEST(NodeSetTest, AffinityIsIgnoredForANodeWithManyRequestsInFlight) {
  NodeSet nodes;
  nodes.add_nodes({"a", "b", "c", "d"});
  const NodeIndex owner = nodes.acquire(5, {}).value();
  int owner_count = 1;
  while (nodes.acquire(5, {}) == owner && owner_count < 100) {
    ++owner_count;
  }
  EXPECT_LE(owner_count, 4);
}

TEST(NodeSetTest, FarNodesAreUsedOnlyWhileNearOnesAreUnhealthy) {
  NodeSet nodes;
  nodes.add_nodes({"far", "near"});
  nodes.set_near_nodes({1});
  for (uint64_t affinity = 0; affinity < 20; ++affinity) {
    EXPECT_EQ(select_url(nodes, affinity), "near");
  }
  nodes.mark_unhealthy(1, std::chrono::hours(1));
  EXPECT_EQ(select_url(nodes, std::nullopt), "far");
  EXPECT_EQ(nodes.acquire(std::nullopt, {0}), 1);
  EXPECT_EQ(nodes.acquire(std::nullopt, {0, 1}), std::nullopt);
}

}  // namespace
}  // namespace weir::client
