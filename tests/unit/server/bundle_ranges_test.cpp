#include <gmock/gmock.h>

#include <bit>
#include <random>
#include <set>

#include "server/bundles/range_planner.h"

namespace weir::server {
namespace {

using graph::CommitPosition;
using testing::ElementsAre;

constexpr size_t kSmallChangeCount = 3;

// The commits of a trunk that is built first have their depths as positions.
class BundleRangesTest : public testing::Test {
 protected:
  CommitPosition add_commit(const std::vector<CommitPosition>& parents,
                            size_t change_count = kSmallChangeCount) {
    return graph_.append({.commit = graph_.get_count(), .parents = parents},
                         std::vector<graph::Change>(change_count));
  }

  CommitPosition extend_branch(CommitPosition tip, size_t commit_count,
                               size_t change_count = kSmallChangeCount) {
    for (size_t index = 0; index < commit_count; ++index) {
      tip = add_commit({tip}, change_count);
    }
    return tip;
  }

  CommitPosition add_trunk(size_t depth) { return extend_branch(add_commit({}), depth); }

  // Returns the commits at which the ranges end, and checks that they are joined.
  std::vector<CommitPosition> list_range_ends(std::optional<CommitPosition> base,
                                              CommitPosition target) {
    std::vector<CommitPosition> ends;
    for (const BundleRange& range : plan_ranges(history_, {base, target})) {
      EXPECT_EQ(range.base, base);
      base = ends.emplace_back(range.target);
    }
    EXPECT_EQ(base, target);
    return ends;
  }

  graph::CommitGraph graph_;
  graph::FirstParentIndex history_{graph_};
};

TEST_F(BundleRangesTest, AMoveAlongABranchTakesAlignedIntervals) {
  add_trunk(100);
  EXPECT_THAT(list_range_ends(5, 75), ElementsAre(6, 8, 16, 32, 64, 72, 74, 75));
  EXPECT_THAT(list_range_ends(75, 5), ElementsAre(74, 72, 64, 32, 16, 8, 6, 5));
  EXPECT_THAT(list_range_ends(0, 64), ElementsAre(64));
  EXPECT_THAT(list_range_ends(7, 7), ElementsAre());
}

TEST_F(BundleRangesTest, ADominantUpdateIsARangeOfItsOwn) {
  const CommitPosition large = add_commit({add_trunk(10)}, kMinLargeUpdateSize);
  extend_branch(large, 21);
  EXPECT_THAT(list_range_ends(0, 32), ElementsAre(8, 10, large, 12, 16, 32));
  EXPECT_THAT(list_range_ends(32, 0), ElementsAre(16, 12, large, 10, 8, 0));
}

TEST_F(BundleRangesTest, AMergeCountsTheChangesOfTheCommitsThatItBrings) {
  const CommitPosition trunk = add_trunk(10);
  const CommitPosition topic = extend_branch(4, 10, kMinLargeUpdateSize / 10);
  const CommitPosition feature = add_commit({add_commit({4}), topic}, 0);
  const CommitPosition merge = add_commit({trunk, feature}, 0);
  const CommitPosition tip = extend_branch(merge, 5);
  EXPECT_THAT(list_range_ends(0, tip), ElementsAre(8, 10, merge, merge + 1, tip));
}

TEST_F(BundleRangesTest, ALargeUpdateAmongMoreChangesSplitsNothing) {
  const CommitPosition large = add_commit({add_trunk(10)}, kMinLargeUpdateSize);
  EXPECT_THAT(list_range_ends(0, extend_branch(large, 21, kMinLargeUpdateSize / 10)),
              ElementsAre(32));
}

TEST_F(BundleRangesTest, DistantBranchesAreJoinedBetweenTheirAnchors) {
  add_trunk(200);
  const CommitPosition anchor = extend_branch(10, 2 * kBranchAnchorInterval - 10);
  const CommitPosition release = extend_branch(anchor, 3);
  EXPECT_THAT(list_range_ends(200, release), ElementsAre(192, anchor, anchor + 2, release));
}

TEST_F(BundleRangesTest, NearBranchesAreJoinedThroughTheirAncestor) {
  add_trunk(200);
  const CommitPosition topic = extend_branch(130, 2);
  EXPECT_THAT(list_range_ends(topic, 200), ElementsAre(130, 132, 136, 144, 160, 192, 200));
}

TEST_F(BundleRangesTest, UnrelatedHistoriesAreJoinedBetweenTheirAnchors) {
  add_trunk(66);
  const CommitPosition root = add_commit({});
  EXPECT_THAT(list_range_ends(66, extend_branch(root, 1)), ElementsAre(64, root, root + 1));
}

TEST_F(BundleRangesTest, AnEmptyMachineStartsWithASnapshot) {
  add_trunk(kSnapshotInterval + 5);
  EXPECT_THAT(list_range_ends(std::nullopt, kSnapshotInterval + 5),
              ElementsAre(kSnapshotInterval, kSnapshotInterval + 4, kSnapshotInterval + 5));
  EXPECT_THAT(list_range_ends(std::nullopt, 2), ElementsAre(0, 2));
}

TEST_F(BundleRangesTest, AStormSharesFewRanges) {
  const CommitPosition merge = add_commit({add_trunk(3000)}, 40 * kMinLargeUpdateSize);
  std::set<std::pair<CommitPosition, CommitPosition>> distinct;
  for (CommitPosition base = merge - 1000; base < merge; ++base) {
    const std::vector<BundleRange> ranges = plan_ranges(history_, {base, merge});
    EXPECT_LE(ranges.size(), 2 * std::bit_width(1000U));
    EXPECT_EQ(ranges.back(), (BundleRange{merge - 1, merge}));
    for (const BundleRange& range : ranges) {
      distinct.emplace(range.base.value_or(0), range.target);
    }
  }
  EXPECT_EQ(distinct.size(), 1000);
}

TEST_F(BundleRangesTest, RandomHistoriesAgreeWithAWalkOfFirstParents) {
  std::minstd_rand random(1);
  std::vector<std::vector<CommitPosition>> chains;  // From the root, for each commit.
  for (CommitPosition commit = 0; commit < 1500; ++commit) {
    std::vector<CommitPosition> parents;
    if (commit % 1000 != 0) {
      parents.push_back(random() % 100 == 0 ? random() % commit : commit - 1);
    }
    if (!parents.empty() && random() % 10 == 0) {
      parents.push_back(random() % commit);
    }
    add_commit(parents, random() % 100 == 0 ? 2 * kMinLargeUpdateSize : kSmallChangeCount);
    chains.push_back(parents.empty() ? std::vector<CommitPosition>() : chains[parents.front()]);
    chains.back().push_back(commit);
  }
  for (int round = 0; round < 500; ++round) {
    const auto& left = chains[random() % chains.size()];
    const auto& right = chains[random() % chains.size()];
    const uint32_t depth = random() % left.size();
    EXPECT_EQ(history_.get_depth(left.back()), left.size() - 1);
    EXPECT_EQ(history_.find_ancestor(left.back(), depth), left[depth]);
    const auto fork = std::ranges::mismatch(left, right).in1;
    EXPECT_EQ(history_.find_common_ancestor(left.back(), right.back()),
              fork == left.begin() ? std::nullopt : std::optional(*(fork - 1)));
    list_range_ends(left.back(), right.back());
  }
}

}  // namespace
}  // namespace weir::server
