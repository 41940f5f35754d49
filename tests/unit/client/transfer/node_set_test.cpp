#include "client/transport/node_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <future>
#include <map>
#include <set>

#include "client/transport/sync_timer.h"

namespace weir::client {
namespace {

std::string select_url(NodeSet& nodes, std::optional<uint64_t> affinity) {
  const NodeIndex node = nodes.acquire(affinity, {}).value();
  nodes.release(node);
  return nodes.get_url(node);
}

TEST(NodeSetTest, AfterAReportedQueueBulkRequestsWaitOnceAtEachOfThreeNodes) {
  NodeSet nodes;
  nodes.add_nodes({"a", "b", "c", "d", "e"});
  nodes.record_queue_length(/*node=*/0, /*length=*/100);
  std::set<NodeIndex> used_nodes;
  for (int index = 0; index < 3; ++index) {
    used_nodes.insert(nodes.acquire_bulk(/*affinity=*/7, {}, {}).value());
  }
  EXPECT_EQ(used_nodes, (std::set<NodeIndex>{0, 1, 2}));
  EXPECT_EQ(select_url(nodes, std::nullopt), "a") << "a small request does not wait";

  auto next_node = std::async([&] { return nodes.acquire_bulk(/*affinity=*/7, {}, {}); });
  nodes.release_bulk(1);
  EXPECT_EQ(next_node.get(), 1);
  next_node = std::async([&] { return nodes.acquire_bulk(/*affinity=*/7, {3, 4}, {}); });
  nodes.record_queue_length(/*node=*/2, /*length=*/0);
  EXPECT_EQ(next_node.get(), 2);
}

TEST(NodeSetTest, AQueueOfTheClientsOwnRequestsSetsNoLimit) {
  NodeSet nodes;
  nodes.add_nodes({"a"});
  for (size_t count = 1; count <= 32; ++count) {
    EXPECT_EQ(nodes.acquire_bulk(std::nullopt, {}, {}), 0);
    nodes.record_queue_length(/*node=*/0, /*length=*/count);
  }
}

TEST(SyncTimerTest, OnlyALongPauseWithNoDownloadStartsAnotherSync) {
  SyncTimer timer;
  const Clock::time_point start_time;
  Clock::time_point now = start_time;
  EXPECT_EQ(timer.begin_download({now}).time, start_time);
  now += 10 * SyncTimer::kMaxPause;
  EXPECT_EQ(timer.begin_download({now}).time, start_time);
  timer.end_download(now);
  timer.end_download(now);
  now += SyncTimer::kMaxPause;
  EXPECT_EQ(timer.begin_download({now}).time, start_time);
  timer.end_download(now);
  now += 2 * SyncTimer::kMaxPause;
  EXPECT_EQ(timer.begin_download({now}).time, now);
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

TEST(NodeSetTest, AnOwnerIsReplacedAfterAFailureButNotAfterARefusal) {
  NodeSet nodes;
  nodes.add_nodes({"a", "b", "c"});
  const NodeIndex owner = nodes.acquire_owner(5, {}).value();
  nodes.mark_overloaded(owner, std::chrono::hours(1));
  EXPECT_NE(nodes.acquire(5, {}), owner);
  EXPECT_EQ(nodes.acquire_owner(5, {}), owner);
  EXPECT_NE(nodes.acquire_owner(5, {owner}), owner);
  nodes.mark_unhealthy(owner, std::chrono::hours(1));
  EXPECT_NE(nodes.acquire_owner(5, {}), owner);
}

TEST(NodeSetTest, ClientsWithDifferentOrdersLoadsAndRefusalsAgreeOnTheOwner) {
  std::vector<std::string> urls = {"a", "b", "c"};
  std::set<std::string> owner_urls;
  do {
    NodeSet nodes;
    nodes.add_nodes(urls);
    for (int count = 0; count < 20; ++count) {
      nodes.acquire(5, {0, 1});
    }
    nodes.mark_overloaded(0, std::chrono::hours(1));
    owner_urls.insert(nodes.get_url(nodes.acquire_owner(5, {}).value()));
  } while (std::next_permutation(urls.begin(), urls.end()));
  EXPECT_EQ(owner_urls.size(), 1);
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
