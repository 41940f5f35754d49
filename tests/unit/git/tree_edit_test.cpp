#include "git/tree_edit.h"

#include <gtest/gtest.h>

#include "git/replay.h"
#include "git/tree.h"
#include "util/error.h"

namespace weir::git {
namespace {

class EmptySource final : public ObjectSource {
 public:
  HashAlgorithm get_algorithm() const override { return HashAlgorithm::sha1; }
  std::optional<Object> try_read(const ObjectId& /*id*/) const override { return std::nullopt; }
};

class TreeEditTest : public testing::Test {
 protected:
  PathEntry make_file(Bytes content) {
    return {kModeFile, objects_.add_object(ObjectType::blob, std::move(content))};
  }
  ObjectId make_tree(const TreeEdits& files) { return edit_tree(objects_, empty_tree_, files); }

  const EmptySource source_;
  ObjectOverlay objects_{source_};
  const ObjectId empty_tree_ = objects_.add_object(ObjectType::tree, {});
  const PathEntry first_ = make_file("first");
  const PathEntry second_ = make_file("second");
};

TEST_F(TreeEditTest, SwapsFilesAndDirectoriesAndDropsEmptyOnes) {
  const ObjectId old_tree =
      make_tree({{"a", first_}, {"a.b", first_}, {"c/d/e", first_}, {"f/g", first_}});
  const TreeEdits edits = {{"a", std::nullopt},
                           {"a/x", second_},
                           {"c", second_},
                           {"c/d/e", std::nullopt},
                           {"f/g", std::nullopt}};
  const ObjectId new_tree = edit_tree(objects_, old_tree, edits);
  EXPECT_EQ(new_tree, make_tree({{"a.b", first_}, {"a/x", second_}, {"c", second_}}));
  EXPECT_EQ(list_tree_edits(objects_, old_tree, new_tree), edits);
  EXPECT_EQ(edit_tree(objects_, new_tree, list_tree_edits(objects_, new_tree, empty_tree_)),
            empty_tree_);
}

TEST_F(TreeEditTest, RefusesToReplaceEntriesThatAreNotNamed) {
  const ObjectId tree = make_tree({{"a/x", first_}, {"b", first_}});
  EXPECT_THROW(edit_tree(objects_, tree, {{"a", second_}}), Error);
  EXPECT_THROW(edit_tree(objects_, tree, {{"b/x", second_}}), Error);
  EXPECT_EQ(edit_tree(objects_, tree, {{"a", std::nullopt}, {"b/x", std::nullopt}}), tree);
}

TEST_F(TreeEditTest, ReplayAcceptsAnEqualChangeOnlyOnRequest) {
  const ObjectId old_tree = make_tree({{"a", first_}});
  const ObjectId new_tree = make_tree({{"a", second_}});
  const ObjectId onto = make_tree({{"a", second_}, {"b", first_}});
  ReplayConflicts conflicts;
  EXPECT_EQ(replay_tree(objects_, old_tree, new_tree, onto, conflicts, EqualChange::accepted),
            onto);
  EXPECT_TRUE(conflicts.paths.empty());
  replay_tree(objects_, old_tree, new_tree, onto, conflicts);
  EXPECT_EQ(conflicts.paths, std::set<std::string>{"a"});
}

}  // namespace
}  // namespace weir::git
