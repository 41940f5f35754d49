#include "graph/history_index.h"

#include <gmock/gmock.h>

#include <set>

#include "graph/object_selection.h"
#include "graph/query/object_versions.h"
#include "platform/threads.h"
#include "support/data_limit.h"
#include "support/error_matchers.h"
#include "support/object_fixture.h"

namespace weir::graph {
namespace {

using git::ObjectId;
using testing::Contains;
using testing::ElementsAre;
using testing::Not;
using testing::UnorderedElementsAre;

class HistoryIndexTest : public testing::Test {
 protected:
  Path get_file_path() const { return objects.directory.get_path() / "history-index"; }

  // Returns the commits, oldest first. Each changes one file.
  std::vector<ObjectId> add_chain(int commit_count, const std::string& label = "") {
    std::vector<ObjectId> commits;
    ObjectFixture::Files files;
    for (int number = 0; number < commit_count; ++number) {
      files[fmt::format("d{}/f{}", number % 3, number % 5)] = label + std::to_string(number);
      commits.push_back(
          objects.add_commit(objects.add_tree(files),
                             number == 0 ? std::vector<ObjectId>() : std::vector{commits.back()}));
    }
    return commits;
  }

  std::set<ObjectId> select(HistoryIndex& history, const ObjectId& want,
                            const std::optional<ObjectId>& have = {},
                            const std::string& patterns = "") {
    const ObjectId pattern_blob = objects.add_blob(patterns);
    const storage::ObjectReader reader = objects.open_reader();
    SelectionRequest request{.wants = {reader.get_ordinal(want)}};
    if (have) {
      request.haves = {reader.get_ordinal(*have)};
    }
    if (!patterns.empty()) {
      request.filter.sparse_expressions = {pattern_blob.to_hex()};
      request.sparse_blobs = {reader.get_ordinal(pattern_blob)};
    }
    std::set<ObjectId> ids;
    for (const Ordinal ordinal : select_objects(reader, history, request)) {
      ids.insert(reader.get_id(ordinal));
    }
    return ids;
  }

  ObjectFixture objects;
  HistoryIndex index{get_file_path()};
};

TEST_F(HistoryIndexTest, AMovedFileIsSentOnlyIfTheFilterOmittedItsOldPath) {
  const ObjectId blob = objects.add_blob("moved");
  const ObjectId before = objects.add_commit(objects.add_tree({{"out/deep/file", "moved"}}));
  const ObjectId after = objects.add_commit(objects.add_tree({{"in/file", "moved"}}), {before});
  EXPECT_THAT(select(index, after, before), Not(Contains(blob)));
  EXPECT_THAT(select(index, before, {}, "/in/\n"), Not(Contains(blob)));
  EXPECT_THAT(select(index, after, before, "/in/\n"), Contains(blob));
}

TEST_F(HistoryIndexTest, AMergeListsOnlyWhatNoParentHas) {
  const ObjectId left = objects.add_commit(objects.add_tree({{"a/file", "left"}}));
  const ObjectId right = objects.add_commit(objects.add_tree({{"b/file", "right"}}));
  const ObjectId tree = objects.add_tree({{"a/file", "left"}, {"b/file", "right"}, {"c", "new"}});
  const ObjectId merge = objects.add_commit(tree, {left, right});
  const storage::ObjectReader reader = objects.open_reader();

  const CommitList positions = index.get_positions(reader, std::array{reader.get_ordinal(merge)});

  std::vector<std::string> paths;
  ChangeReader change_reader = index.get_graph().open_change_reader();
  for (const Change& change :
       change_reader.read_or_skip(index.get_graph().get_record(positions[0]).changes)) {
    paths.push_back(index.get_paths().get_text(change.path));
  }
  EXPECT_THAT(paths, ElementsAre("", "c"));
}

TEST_F(HistoryIndexTest, ASparseMatcherFollowsTheGrowthOfThePathTable) {
  const ObjectId first = objects.add_commit(objects.add_tree({{"in/0", "0"}}));
  ASSERT_EQ(select(index, first, {}, "/in/\n").size(), 4);
  ObjectFixture::Files files;
  for (int number = 0; number < 4000; ++number) {
    files[fmt::format("{}/{}", number % 2 == 0 ? "in" : "out", number)] = std::to_string(number);
  }
  const ObjectId second = objects.add_commit(objects.add_tree(files), {first});
  EXPECT_EQ(select(index, second, first, "/in/\n").size(), 4 + 1999);
}

TEST_F(HistoryIndexTest, ATreeWithBillionsOfPathsIsServedWithoutAChangeList) {
  constexpr int kLevelCount = 40;
  ObjectId tree = objects.add_tree({{"file", "content"}});
  for (int level = 0; level < kLevelCount; ++level) {
    tree = objects.add_object(
        git::ObjectType::tree,
        git::build_tree({{git::kModeTree, "a", tree}, {git::kModeTree, "b", tree}}));
  }
  EXPECT_EQ(select(index, objects.add_commit(tree)).size(), kLevelCount + 3);
  EXPECT_FALSE(index.get_graph().get_record(0).has_changes);
  EXPECT_EQ(index.get_paths().get_count(), 1);
}

TEST_F(HistoryIndexTest, VeryManyRepeatedParentsAreListedOnce) {
  const std::vector<ObjectId> chain = add_chain(2);
  std::vector<ObjectId> parents(1000, chain[1]);
  parents[500] = chain[0];
  const ObjectId merge = objects.add_commit(objects.add_tree({{"file", "merge"}}), parents);
  const CommitList positions =
      index.find_positions(objects.open_reader(), std::array{merge, chain[1], chain[0]});
  EXPECT_THAT(index.get_graph().get_record(positions[0]).parents,
              ElementsAre(positions[1], positions[2]));
}

TEST_F(HistoryIndexTest, OnlyCommitsHavePositions) {
  const ObjectId blob = objects.add_blob("blob");
  const storage::ObjectReader reader = objects.open_reader();
  EXPECT_THAT([&] { index.get_positions(reader, std::array{reader.get_ordinal(blob)}); },
              ThrowsError(ErrorCode::invalid_input, "not a commit"));
}

TEST_F(HistoryIndexTest, ConcurrentQueriesIndexEachCommitOnce) {
  const std::vector<ObjectId> commits = add_chain(1000);
  const storage::ObjectReader reader = objects.open_reader();
  run_on_threads(commits.size(), 8, [&](size_t number) {
    if (number == 500) {
      index.update(reader);
    }
    const SelectionRequest request{.wants = {reader.get_ordinal(commits[number])}};
    EXPECT_EQ(select_objects(reader, index, request).cardinality(), 4 * (number + 1));
  });
  EXPECT_EQ(index.get_graph().get_count(), commits.size());
}

TEST_F(HistoryIndexTest, ACheckpointNeverChangesTheSelection) {
  const std::vector<ObjectId> main = add_chain(700);
  const std::vector<ObjectId> rewritten = add_chain(600, "rewritten");
  const ObjectId fork = objects.add_commit(objects.add_tree({{"d0/f0", "fork"}}), {main[100]});
  const ObjectId merge =
      objects.add_commit(objects.add_tree({{"d1/f0", "merge"}}), {main[695], fork});
  for (const std::string patterns : {"", "/d0/\n", "/d1/\n"}) {
    // The wants reach the last checkpoint, lie below it, or are unrelated to it.
    for (const ObjectId& want : {main[690], main[699], merge, main[520], main[699], main[600],
                                 rewritten.back(), main[699], fork}) {
      // A request with a have uses no checkpoint, and an unrelated blob excludes nothing.
      EXPECT_EQ(select(index, want, {}, patterns),
                select(index, want, objects.add_blob("unrelated"), patterns));
    }
  }
  EXPECT_NE(index.get_checkpoints().find({}), nullptr);
}

TEST_F(HistoryIndexTest, VersionsAreListedByPathNewestFirst) {
  const ObjectId first = objects.add_commit(objects.add_tree({{"a", "a1"}, {"b", "b1"}}));
  objects.add_commit(objects.add_tree({{"a", "a2"}, {"b", "b1"}}), {first});
  const storage::ObjectReader reader = objects.open_reader();
  index.update(reader);
  const auto find = [&](const char* text) { return reader.get_ordinal(objects.add_blob(text)); };
  EXPECT_THAT(list_object_versions(index.get_graph(), reader.list_objects(git::ObjectType::blob))
                  .versions_by_path,
              UnorderedElementsAre(ElementsAre(find("a2"), find("a1")), ElementsAre(find("b1"))));
}

TEST_F(HistoryIndexTest, TheFileRestoresTheIndexUnderOtherOrdinals) {
  const ObjectId first_tip = add_chain(300, "first").back();
  index.update(objects.open_reader());
  const ObjectId second_tip = add_chain(300, "second").back();
  index.update(objects.open_reader());
  const std::set<ObjectId> expected = select(index, first_tip, {}, "/d1/\n");

  std::vector<storage::SegmentPointer> segments = objects.open_reader().list_object_segments();
  std::ranges::reverse(segments);
  objects.database = storage::ObjectDatabase(git::HashAlgorithm::sha1);
  objects.database.add_segments(segments);
  HistoryIndex restored(get_file_path());
  restored.load(objects.open_reader());

  EXPECT_EQ(restored.get_graph().get_count(), 600);
  EXPECT_EQ(select(restored, first_tip, {}, "/d1/\n"), expected);
  EXPECT_EQ(select(restored, second_tip).size(), 1200);
}

TEST_F(HistoryIndexTest, DamageCostsOnlyTheBlocksFromThereOn) {
  add_chain(300, "first");
  index.update(objects.open_reader());
  const size_t first_size = read_file(get_file_path()).size();
  const ObjectId tip = add_chain(300, "second").back();
  index.update(objects.open_reader());
  const Bytes intact = read_file(get_file_path());
  const auto flip_bit = [&](size_t offset) {
    Bytes damaged = intact;
    damaged[offset] ^= 1;
    return damaged;
  };

  const std::vector<std::pair<Bytes, CommitPosition>> cases = {
      {"", 0},
      {flip_bit(3), 0},
      {flip_bit(first_size / 2), 0},
      {flip_bit(first_size), 300},
      {flip_bit(intact.size() - 1), 300},
      {intact.substr(0, intact.size() - 1), 300}};
  for (const auto& [content, expected_count] : cases) {
    write_file(get_file_path(), content);
    HistoryIndex restored(get_file_path());
    restored.load(objects.open_reader());
    EXPECT_EQ(restored.get_graph().get_count(), expected_count);
    restored.update(objects.open_reader());
    EXPECT_EQ(select(restored, tip), select(index, tip));

    HistoryIndex repaired(get_file_path());
    repaired.load(objects.open_reader());
    EXPECT_EQ(repaired.get_graph().get_count(), 600);
  }
}

using PathTableTest = DataLimitTest;

TEST_F(PathTableTest, AFailedAllocationLeavesTheTableUnchanged) {
  // Each margin fails another of the table's allocations.
  for (const uint64_t free_kibibytes : {0, 300, 900, 1500}) {
    PathTable paths;
    const auto intern = [&](PathId id) {
      return paths.intern(kRootPath, std::to_string(id), false);
    };
    try {
      const ScopedDataLimit limit(free_kibibytes * kKibibyte);
      while (true) {
        intern(paths.get_count());
      }
    } catch (const std::bad_alloc&) {
      const PathId count = paths.get_count();
      for (PathId id = 1; id < count + 100; ++id) {
        ASSERT_EQ(intern(id), id);
      }
    }
  }
}

TEST_F(HistoryIndexTest, LoadingDropsDeletedCommits) {
  add_chain(700, "deleted");
  const storage::SegmentId deleted_id = objects.flush().front()->get_id();
  const ObjectId tip = add_chain(300, "kept").back();
  index.update(objects.open_reader());
  const size_t old_size = read_file(get_file_path()).size();
  objects.database.replace_segments(std::array{deleted_id}, {});

  HistoryIndex restored(get_file_path());
  restored.update(objects.open_reader());

  EXPECT_EQ(restored.get_graph().get_count(), 300);
  EXPECT_EQ(select(restored, tip).size(), 1200);
  EXPECT_LT(read_file(get_file_path()).size(), old_size / 2);
}

}  // namespace
}  // namespace weir::graph
