#include <gmock/gmock.h>

#include "git/replay.h"
#include "git/tree_diff.h"
#include "support/error_matchers.h"

namespace weir::server {
namespace {

// Generates trees of 4 MB on demand. An id holds a version and the number of levels below it.
class NestedTrees final : public git::ObjectSource {
 public:
  static git::ObjectId make_id(char version, char level_count) {
    const std::array<char, 20> bytes = {version, level_count};
    return {git::HashAlgorithm::sha1, bytes.data()};
  }

  git::HashAlgorithm get_algorithm() const override { return git::HashAlgorithm::sha1; }

  std::optional<git::Object> try_read(const git::ObjectId& id) const override {
    const char version = id.get_bytes()[0];
    const char level_count = id.get_bytes()[1];
    git::Object tree{git::ObjectType::tree};
    if (level_count > 0) {
      const git::ObjectId subtree = make_id(version, static_cast<char>(level_count - 1));
      git::append_tree_entry(tree.data, {git::kModeTree, "+", subtree});
    }
    for (int index = 0; index < 1000; ++index) {
      const std::string name = fmt::format("{:04000}", index);
      git::append_tree_entry(tree.data, {git::kModeFile, name, make_id('f', 0)});
    }
    return tree;
  }
};

TEST(NestedDirectoriesTest, ADiffHoldsBoundedMemory) {
  const auto diff = [](char level_count) {
    git::diff_trees(NestedTrees(), NestedTrees::make_id('a', level_count),
                    NestedTrees::make_id('b', level_count), [](const auto&) { return true; });
  };
  EXPECT_NO_THROW(diff(10));
  EXPECT_THAT([&] { diff(50); }, ThrowsError(ErrorCode::limit_exceeded, "nested directories"));
}

TEST(NestedDirectoriesTest, AReplayHoldsBoundedMemory) {
  const auto replay = [](char level_count) {
    const NestedTrees trees;
    git::ObjectOverlay objects(trees);
    git::ReplayConflicts conflicts;
    git::replay_tree(objects, NestedTrees::make_id('a', level_count),
                     NestedTrees::make_id('b', level_count), NestedTrees::make_id('c', level_count),
                     conflicts);
  };
  EXPECT_NO_THROW(replay(10));
  EXPECT_THAT([&] { replay(50); }, ThrowsError(ErrorCode::limit_exceeded, "nested directories"));
}

}  // namespace
}  // namespace weir::server
