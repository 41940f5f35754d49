#include "graph/index/path_index.h"

#include <gmock/gmock.h>

#include "graph/history_index.h"
#include "support/object_fixture.h"

namespace weir::graph {
namespace {

using testing::ElementsAre;

constexpr uint32_t kCommitsPerBlock = 4;
constexpr CommitPosition kLastCommit = 9;

// A chain of ten commits. The last two are in no block.
class PathIndexTest : public testing::Test {
 protected:
  PathIndexTest() {
    ObjectFixture::Files files;
    std::vector<git::ObjectId> parents;
    for (CommitPosition position = 0; position <= kLastCommit; ++position) {
      files["counter"] = std::to_string(position);
      if (position == 1 || position == 6) {
        files["a/b/file"] = std::to_string(position);
      } else if (position == 3) {
        files.erase("a/b/file");
      }
      parents = {objects.add_commit(objects.add_tree(files), parents)};
    }
    history.update(objects.open_reader());
  }

  std::unique_ptr<PathIndex> open_index() {
    auto index = std::make_unique<PathIndex>(history.get_graph(), file_path, kCommitsPerBlock);
    extend_fully(*index);
    return index;
  }

  void extend_fully(PathIndex& index) {
    while (index.extend(objects.open_reader())) {
    }
  }

  static std::vector<CommitPosition> list_candidates(PathIndex& index, std::string_view path) {
    std::vector<CommitPosition> positions;
    for (const CommitPosition position : index.find_candidates(path, kLastCommit)) {
      positions.push_back(position);
    }
    return positions;
  }

  ObjectFixture objects;
  const Path file_path = objects.directory.get_path() / "path-index";
  HistoryIndex history{objects.directory.get_path() / "history-index"};
};

TEST_F(PathIndexTest, ListsAdditionsRemovalsAndUnindexedCommits) {
  const auto index = open_index();
  EXPECT_THAT(list_candidates(*index, "a/b/file"), ElementsAre(1, 3, 6, 8, 9));
  EXPECT_THAT(list_candidates(*index, "a"), ElementsAre(1, 3, 6, 8, 9));
  EXPECT_THAT(list_candidates(*index, "absent"), ElementsAre(8, 9));
}

TEST_F(PathIndexTest, ARestartOnlyReadsTheFile) {
  open_index();
  PathIndex index(history.get_graph(), file_path, kCommitsPerBlock);
  EXPECT_TRUE(index.extend(objects.open_reader()));
  EXPECT_FALSE(index.extend(objects.open_reader()));
  EXPECT_THAT(list_candidates(index, "a/b"), ElementsAre(1, 3, 6, 8, 9));
}

TEST_F(PathIndexTest, AnyDamagedByteOrTruncationIsRepairedAtARestart) {
  open_index();
  const Bytes intact = read_file(file_path);
  for (size_t offset = 0; offset < intact.size(); ++offset) {
    Bytes flipped = intact;
    flipped[offset] ^= 1;
    for (const Bytes& damaged : {flipped, intact.substr(0, offset)}) {
      write_file(file_path, damaged);
      ASSERT_THAT(list_candidates(*open_index(), "a/b/file"), ElementsAre(1, 3, 6, 8, 9)) << offset;
      ASSERT_EQ(read_file(file_path), intact) << offset;
    }
  }
}

TEST_F(PathIndexTest, AQueryThatMeetsDamageGetsEveryCommit) {
  const auto index = open_index();
  File::open(file_path, OpenMode::write).truncate(20);
  EXPECT_EQ(list_candidates(*index, "a").size(), kLastCommit + 1);
  extend_fully(*index);
  EXPECT_THAT(list_candidates(*index, "a"), ElementsAre(1, 3, 6, 8, 9));
}

TEST_F(PathIndexTest, ACommitWithTooManyPathsMatchesEveryQuery) {
  ObjectFixture::Files files;
  for (int number = 0; number < 5000; ++number) {
    files[std::to_string(number)] = "";
  }
  objects.add_commit(objects.add_tree(files));
  objects.add_commit(objects.add_tree({}));
  history.update(objects.open_reader());
  const Roaring candidates = open_index()->find_candidates("absent", kLastCommit + 2);
  EXPECT_EQ(candidates, Roaring::bitmapOf(1, kLastCommit + 1));
}

}  // namespace
}  // namespace weir::graph
