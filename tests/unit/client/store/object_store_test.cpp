#include "client/store/object_store.h"

#include "client/store/commit_graph_writer.h"
#include "client/store/pack_merge.h"
#include "client/store/pack_writer.h"
#include "client/store/scratch_repository.h"
#include "git/commit.h"
#include "platform/threads.h"
#include "support/random_content.h"

namespace weir::client {
namespace {

using git::ObjectId;
using git::ObjectType;

class ObjectStoreTest : public testing::TestWithParam<git::HashAlgorithm>,
                        protected ScratchRepository {
 protected:
  ObjectStoreTest() : ScratchRepository(GetParam()) {}

  ObjectId append_object(PackWriter& writer, ObjectType type, const Bytes& content) const {
    const ObjectId id = git::hash_object(GetParam(), type, content);
    writer.append_object(id, type, content);
    return id;
  }

  void expect_objects(const std::map<ObjectId, git::Object>& objects) const {
    ASSERT_FALSE(objects.empty());
    for (const auto& [id, object] : objects) {
      EXPECT_TRUE(store.read(id, object.type) == object.data);
      EXPECT_EQ(store.try_read_header(id)->type, object.type);
      EXPECT_EQ(store.try_read_header(id)->size, object.data.size());
      git::Hasher hasher(GetParam(), object.type, object.data.size());
      store.read_to_sink(id, hasher);
      EXPECT_EQ(hasher.finish(), id);
    }
  }

  void verify_packs_with_git() const {
    for (const PackPointer& pack : store.get_packs()) {
      git.run({"verify-pack", pack->get_path()});
    }
  }

  const Path pack_directory = directory.get_objects_directory() / "pack";
  ObjectStore store{directory.get_objects_directory(), GetParam()};
};

TEST_P(ObjectStoreTest, ReadsWhatGitStoresLooseOrPacked) {
  git.import_history(20);
  const ObjectId large_id =
      git.run_for_id({"hash-object", "-w", "--stdin"}, generate_incompressible(1, 5 * kMebibyte));
  git.run({"tag", "large", large_id.to_hex()});
  const auto objects = git.read_all_objects();
  expect_objects(objects);
  store.refresh();
  EXPECT_TRUE(store.contains(large_id));
  EXPECT_THAT(store.find_by_prefix(large_id.to_hex().substr(0, 9), 2),
              testing::ElementsAre(large_id));

  for (const char* setting :
       {"repack.useDeltaBaseOffset=true", "repack.useDeltaBaseOffset=false"}) {
    git.run({"-c", setting, "repack", "-adfq"});
    expect_objects(objects);
    store.refresh();
  }
  EXPECT_EQ(store.find_by_prefix("", 1000).size(), objects.size());
  const ObjectId absent_id = git::hash_bytes(GetParam(), "absent");
  EXPECT_FALSE(store.contains(absent_id) || store.try_read(absent_id));
}

TEST_P(ObjectStoreTest, APackIsVisibleOnlyAfterCommit) {
  for (const std::optional<uint32_t> expected_count : {std::optional<uint32_t>(), {40}, {7}}) {
    PackWriter writer(store, {.expected_entry_count = expected_count});
    std::vector<ObjectId> ids(40);
    run_on_threads(ids.size(), 4, [&](size_t index) {
      ids[index] = append_object(writer, ObjectType::blob,
                                 fmt::format("{} {}", index, expected_count.value_or(0)));
    });
    remove_stale_pack_files(store);
    EXPECT_FALSE(store.try_read(ids[0]));
    ASSERT_TRUE(writer.commit());
    EXPECT_TRUE(store.contains(ids[0]));
    EXPECT_TRUE(store.get_packs().back()->is_promisor());
  }
  verify_packs_with_git();
  EXPECT_EQ(git.read_all_objects().size(), 120);
}

TEST_P(ObjectStoreTest, ConcurrentAppendsKeepOffsetsAndChecksum) {
  constexpr uint32_t kEntryCount = 2000;
  PackWriter writer(store, {.expected_entry_count = kEntryCount});
  run_on_threads(kEntryCount, 16, [&](size_t index) {
    const Bytes content = generate_incompressible(index, 100 + index);
    const ObjectId id = git::hash_object(GetParam(), ObjectType::blob, content);
    Bytes entry;
    git::append_object_entry(entry, ObjectType::blob, content, git::kNoCompression);
    if (index % 10 != 0) {
      writer.append_entry(id, entry);
      return;
    }
    writer.append_streamed_entry([&](Sink& output) {
      output.write(ByteView(entry).substr(0, 50));
      output.write(ByteView(entry).substr(50));
      return id;
    });
  });
  writer.commit();
  EXPECT_EQ(store.get_packs().at(0)->get_index().get_entry_count(), kEntryCount);
  verify_packs_with_git();
}

TEST_P(ObjectStoreTest, AbandonedAndKilledWritersLeaveNothing) {
  EXPECT_EQ(PackWriter(store).commit(), std::nullopt);
  EXPECT_TRUE(std::filesystem::is_empty(pack_directory));
  write_file(pack_directory / "tmp_weir_unlocked", "partial");
  remove_stale_pack_files(store);
  EXPECT_TRUE(std::filesystem::is_empty(pack_directory));
}

TEST_P(ObjectStoreTest, ReportsADamagedObjectAsCorruption) {
  PackWriter writer(store);
  const ObjectId id = append_object(writer, ObjectType::blob, generate_incompressible(1, 1000));
  const Path path = writer.commit().value();
  Bytes content = read_file(path);
  content[500] ^= 1;
  write_file_atomically(path, content);
  const ObjectStore reopened(store.get_directory(), GetParam());
  EXPECT_THAT([&] { reopened.try_read(id); }, ThrowsError(ErrorCode::corruption, id.to_hex()));
  EXPECT_THAT([&] { merge_small_packs(reopened, {.max_small_pack_count = 0}); },
              ThrowsError(ErrorCode::corruption));
  EXPECT_TRUE(exists(path));
}

TEST_P(ObjectStoreTest, FreesARemovedPackAfterItsLastReader) {
  PackWriter writer(store);
  const ObjectId id = append_object(writer, ObjectType::blob, "content");
  const Path path = writer.commit().value();
  PackPointer reader = store.get_packs().at(0);
  const std::weak_ptr<const Pack> pack = reader;
  remove_pack_files(path);
  store.refresh();
  EXPECT_FALSE(store.contains(id));
  EXPECT_EQ(reader->get_index().get_id(0), id);
  reader.reset();
  EXPECT_TRUE(pack.expired());
}

TEST_P(ObjectStoreTest, ReadsThroughAnAlternate) {
  const ObjectStore cache(root.get_path() / "cache", GetParam());
  PackWriter writer(cache);
  const ObjectId id = append_object(writer, ObjectType::blob, "shared");
  writer.commit();
  create_directories_durably(store.get_directory() / "info");
  write_file(store.get_directory() / "info/alternates", cache.get_directory().string() + "\n");
  store.refresh();
  EXPECT_TRUE(store.contains(id));
  EXPECT_EQ(store.get_packs().size(), 1);
  EXPECT_EQ(git.run({"cat-file", "blob", id.to_hex()}), "shared");
}

TEST_P(ObjectStoreTest, MergesOverlappingPacksIntoHistoryAndBlobs) {
  const ScratchRepository source(GetParam());
  source.git.import_history(40);
  for (int index = 7; index >= 0; --index) {
    const Bytes revisions = fmt::format("main~{}\n{}", index * 4, index == 7 ? "" : "^main~28\n");
    const char* delta_option = index % 2 == 0 ? "--delta-base-offset" : "--no-delta-base-offset";
    git.run({"index-pack", "--stdin", "--fix-thin", "--promisor"},
            source.git.run({"pack-objects", "-q", "--revs", "--thin", "--stdout", delta_option},
                           revisions));
  }
  git.run({"multi-pack-index", "write"});
  store.refresh();
  EXPECT_EQ(merge_small_packs(store), 0);
  EXPECT_EQ(merge_small_packs(store, {.max_small_pack_count = 1}), 8);
  EXPECT_EQ(merge_small_packs(store, {.max_small_pack_count = 1}), 0);
  ASSERT_EQ(store.get_packs().size(), 2);
  EXPECT_EQ(store.get_packs()[1]->get_index().get_entry_count(), 40);
  expect_objects(source.git.read_all_objects());
  verify_packs_with_git();
  git.run({"fsck", "--no-dangling"});
}

TEST_P(ObjectStoreTest, ThePackCountStaysBoundedOverManyFetches) {
  for (int index = 0; index < 60; ++index) {
    PackWriter writer(store);
    append_object(writer, ObjectType::blob, generate_incompressible(index, 100));
    writer.commit();
    merge_small_packs(store, {.max_small_pack_count = 6});
    ASSERT_LE(store.get_packs().size(), 6);
  }
  EXPECT_EQ(git.read_all_objects().size(), 60);
}

TEST_P(ObjectStoreTest, WritesTheSameCommitGraphAsStockGit) {
  PackWriter writer(store, {.is_promisor = false});
  const ObjectId tree = append_object(writer, ObjectType::tree, "");
  CommitGraphWriter graph(GetParam());
  std::vector<ObjectId> ids;
  Bytes content;
  // Octopus merges, and one time so far ahead that later generation offsets overflow 31 bits.
  for (size_t index = 0; index < 30; ++index) {
    const std::string identity =
        fmt::format("A <a> {} +0000", index == 20 ? 4000000000 : 100 + index % 7);
    git::Commit commit{.tree = tree, .author = identity, .committer = identity};
    commit.parents.assign(ids.rbegin(), ids.rbegin() + std::min(index, 1 + index % 4));
    content = git::build_commit(commit);
    ids.push_back(append_object(writer, ObjectType::commit, content));
    graph.add_commits({{{ids.back(), content}}});
  }
  graph.add_commits({{{ids.back(), content}}});
  writer.commit();
  const Path path = store.get_directory() / "info/commit-graph";
  git.run({"commit-graph", "write", "--stdin-commits"}, ids.back().to_hex());
  const Bytes expected = read_file(path);
  std::filesystem::remove(path);
  ASSERT_TRUE(graph.stage(store.get_directory()));
  EXPECT_FALSE(exists(path));
  graph.publish();
  EXPECT_TRUE(read_file(path) == expected);

  CommitGraphWriter incomplete(GetParam());
  incomplete.add_commits({{{ids.back(), content}}});
  EXPECT_FALSE(incomplete.stage(store.get_directory()));
}

INSTANTIATE_TEST_SUITE_P(Algorithms, ObjectStoreTest,
                         testing::Values(git::HashAlgorithm::sha1, git::HashAlgorithm::sha256));

}  // namespace
}  // namespace weir::client
