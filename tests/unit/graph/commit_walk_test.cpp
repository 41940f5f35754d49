#include "graph/query/commit_walk.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "graph/query/shallow.h"
#include "support/error_matchers.h"

namespace weir::graph {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::IsEmpty;

// A commit's ordinal and time both equal its position.
void append_commit(CommitGraph& graph, const CommitList& parents) {
  graph.append({.commit = graph.get_count(), .commit_time = graph.get_count(), .parents = parents});
}

void collect_ancestors(const CommitGraph& graph, CommitPosition position, const CommitSet& shallow,
                       std::set<CommitPosition>& ancestors) {
  if (ancestors.insert(position).second && !shallow.contains(position)) {
    for (const CommitPosition parent : graph.get_record(position).parents) {
      collect_ancestors(graph, parent, shallow, ancestors);
    }
  }
}

TEST(CommitWalkTest, AgreesWithARecursiveSearchOnRandomGraphs) {
  std::mt19937 random(1);
  const auto choose = [&](size_t max_count, CommitPosition limit) {
    CommitList positions(limit == 0 ? 0 : random() % (max_count + 1));
    std::ranges::generate(positions, [&] { return random() % limit; });
    return positions;
  };
  for (int round = 0; round < 500; ++round) {
    CommitGraph graph;
    while (graph.get_count() < 30) {
      append_commit(graph, choose(3, graph.get_count()));
    }
    const CommitList shallow = choose(3, 30);
    const CommitRange range{choose(4, 30), choose(3, 30), {shallow.begin(), shallow.end()}};
    std::set<CommitPosition> included;
    std::set<CommitPosition> excluded;
    for (const CommitPosition position : range.included) {
      collect_ancestors(graph, position, range.shallow, included);
    }
    for (const CommitPosition position : range.excluded) {
      collect_ancestors(graph, position, range.shallow, excluded);
    }
    std::erase_if(included, [&](CommitPosition position) { return excluded.contains(position); });
    EXPECT_THAT(list_commits(graph, range), ElementsAreArray(included.rbegin(), included.rend()));

    std::set<CommitPosition> ancestors;
    collect_ancestors(graph, 25, {}, ancestors);
    for (CommitPosition position = 0; position < 30; ++position) {
      EXPECT_EQ(is_ancestor(graph, position, 25), ancestors.contains(position));
    }
  }
}

// 0 - 1 - 2 - 3 - 5 - 6
//      `----- 4 -'
class MergeGraphTest : public testing::Test {
 protected:
  MergeGraphTest() {
    for (const CommitList& parents : std::vector<CommitList>{{}, {0}, {1}, {2}, {1}, {3, 4}, {5}}) {
      append_commit(graph, parents);
    }
  }

  CommitGraph graph;
};

TEST_F(MergeGraphTest, TheNearestCommitHasTheFewestFirstParentLinksToTheTarget) {
  EXPECT_EQ(find_nearest_commit(graph, 5, {2, 4}), 2);
  EXPECT_EQ(find_nearest_commit(graph, 4, {0, 3, 5}), 0);
  EXPECT_EQ(find_nearest_commit(graph, 3, {0, 4, 6}), 6);
  EXPECT_EQ(find_nearest_commit(graph, 3, {2, 3, 5}), 3);
  append_commit(graph, {});
  EXPECT_EQ(find_nearest_commit(graph, 7, {2, 6}), 6);
}

TEST_F(MergeGraphTest, EverySourceMustExtendATarget) {
  EXPECT_TRUE(do_all_extend(graph, {6, 3}, {2}));
  EXPECT_FALSE(do_all_extend(graph, {6, 4}, {2}));
  EXPECT_FALSE(do_all_extend(graph, {6}, {}));
}

TEST_F(MergeGraphTest, ACommitCountsAtItsSmallestDepth) {
  EXPECT_THAT(compute_shallow_update(graph, {6}, {}, {.depth = 4}).shallow, ElementsAre(1, 2));
}

TEST_F(MergeGraphTest, RelativeDepthCountsFromTheClientsBoundary) {
  const ShallowUpdate update =
      compute_shallow_update(graph, {6}, {5}, {.depth = 1, .is_relative = true});
  EXPECT_THAT(update.shallow, ElementsAre(3, 4));
  EXPECT_THAT(update.unshallow, ElementsAre(5));
}

TEST_F(MergeGraphTest, AnUnchangedBoundaryIsNotRepeated) {
  const ShallowUpdate update = compute_shallow_update(graph, {6}, {5}, {.depth = 2});
  EXPECT_THAT(update.shallow, IsEmpty());
  EXPECT_THAT(update.unshallow, IsEmpty());
}

TEST_F(MergeGraphTest, ATimeLimitMustSelectACommit) {
  EXPECT_THAT(compute_shallow_update(graph, {6}, {}, {.since = 3}).shallow, ElementsAre(3, 4));
  EXPECT_THAT([&] { compute_shallow_update(graph, {6}, {}, {.since = 7}); },
              ThrowsError(ErrorCode::invalid_input, "no commits selected"));
}

}  // namespace
}  // namespace weir::graph
