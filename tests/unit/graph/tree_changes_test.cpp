#include "graph/index/tree_changes.h"

#include <gtest/gtest.h>

#include "support/object_fixture.h"

namespace weir::graph {
namespace {

using git::ObjectId;

class TreeChangesTest : public testing::Test {
 protected:
  // `subtree` sorts before the files.
  ObjectId add_wide_tree(size_t file_count, size_t name_size = 8,
                         const std::optional<ObjectId>& subtree = {}) {
    Bytes content;
    if (subtree) {
      git::append_tree_entry(content, {git::kModeTree, "+", *subtree});
    }
    for (size_t index = 0; index < file_count; ++index) {
      const std::string name = fmt::format("{:0{}}", index, name_size);
      git::append_tree_entry(content, {git::kModeFile, name, blob});
    }
    return objects.add_object(git::ObjectType::tree, content);
  }

  // Compares each tree with the previous one, under a budget of `path_count`. Returns how many
  // comparisons succeed.
  size_t count_successes(const std::vector<ObjectId>& trees, int64_t path_count) {
    const storage::ObjectReader reader = objects.open_reader();
    PathBudget budget(reader, 0);
    budget.spend(budget.get_total_count() - path_count);
    size_t count = 0;
    for (size_t index = 1; index < trees.size(); ++index) {
      const std::array bases = {reader.get_ordinal(trees[index - 1])};
      count +=
          compute_tree_changes(reader, reader.get_ordinal(trees[index]), bases, budget) ? 1 : 0;
    }
    return count;
  }

  ObjectFixture objects;
  const ObjectId blob = objects.add_blob("content");
  const ObjectId small_tree = add_wide_tree(1, 2);
};

TEST_F(TreeChangesTest, LongNamesAreCharged) {
  EXPECT_EQ(count_successes({small_tree, add_wide_tree(100, 8)}, 1000), 1);
  EXPECT_EQ(count_successes({small_tree, add_wide_tree(100, 4096)}, 1000), 0);
}

TEST_F(TreeChangesTest, RemovalsAreCharged) {
  EXPECT_EQ(count_successes({add_wide_tree(1000), small_tree}, 1000), 1);
  EXPECT_EQ(count_successes({add_wide_tree(20'000), small_tree}, 1000), 0);
  EXPECT_EQ(count_successes({add_wide_tree(0, 0, add_wide_tree(20'000)), small_tree}, 1000), 0);
}

TEST_F(TreeChangesTest, OnlyRepeatedComparisonsOfAWideDirectoryAreChargedForItsSize) {
  std::vector<ObjectId> distinct_trees;
  std::vector<ObjectId> alternating_trees;
  for (size_t index = 0; index <= 100; ++index) {
    distinct_trees.push_back(add_wide_tree(5000 + index));
    alternating_trees.push_back(distinct_trees[index % 2]);
  }
  EXPECT_EQ(count_successes(distinct_trees, 1000), 100);
  EXPECT_LT(count_successes(alternating_trees, 1000), 20);
}

}  // namespace
}  // namespace weir::graph
