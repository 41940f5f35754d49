#include "git/commit.h"
#include "git/tree.h"
#include "platform/random.h"
#include "storage/segment/segment_writer.h"
#include "test_repository.h"

namespace weir::storage {
namespace {

using git::ObjectType;

Bytes build_file_tree(const git::ObjectId& id, std::string_view name = "file") {
  return git::build_tree({{git::kModeFile, name, id}});
}

Bytes build_root_commit(const git::ObjectId& tree) {
  constexpr std::string_view kPerson = "A <a@example.com> 1 +0000";
  return git::build_commit({tree, {}, kPerson, kPerson, "message\n"});
}

uint64_t sum_sizes(const std::vector<SegmentPointer>& segments) {
  uint64_t size = 0;
  for (const SegmentPointer& segment : segments) {
    size += segment->get_info().size;
  }
  return size;
}

TEST(Ingest, StoresEveryObjectWithContiguousFamilies) {
  for (const auto algorithm : {git::HashAlgorithm::sha1, git::HashAlgorithm::sha256}) {
    TestRepository repository(algorithm);
    const TestPack pack = make_versioned_pack(1, 40, 20, algorithm);
    const auto segments = repository.push(pack, {.target_segment_bytes = 16 * kKibibyte});
    EXPECT_GT(segments.size(), 2);
    for (const auto& [id, content] : pack.get_contents()) {
      EXPECT_EQ(repository.read(id), content);
    }
    // Reading a table from its file checks that families are contiguous.
    SegmentStore reopened(repository.directory.get_path(), algorithm, repository.caches, nullptr);
    for (const SegmentPointer& segment : segments) {
      EXPECT_EQ(reopened.find_segment(segment->get_id())->get_info().size,
                segment->get_info().size);
    }
  }
}

TEST(Ingest, ReservesMemoryOnceForManyObjects) {
  constexpr uint64_t kObjectCount = 60'000;
  TestRepository repository;
  TestPack pack;
  for (uint64_t number = 0; number < kObjectCount; ++number) {
    pack.add_blob(std::to_string(number));
  }
  std::vector<uint64_t> byte_counts;
  repository.push(pack, {.batch_bytes = kKibibyte * 64,
                         .reserve_memory = [&](uint64_t count) { byte_counts.push_back(count); }});
  EXPECT_EQ(byte_counts, std::vector{kObjectCount * kPushMemoryBytesPerObject});
}

TEST(Ingest, PutsHistoryInTheTailAndShowsItBeforeTheCommit) {
  TestRepository repository;
  TestPack pack;
  const Bytes tree =
      build_file_tree(git::hash_object(git::HashAlgorithm::sha1, ObjectType::blob, "text"));
  const git::ObjectId tree_id = pack.add(ObjectType::tree, tree);
  const git::ObjectId commit_id = pack.add(ObjectType::commit, build_root_commit(tree_id));
  pack.add_blob("text");

  const IngestedPack ingested = repository.ingest(pack.encode(), {.epoch = 7});
  ASSERT_EQ(ingested.get_segments().size(), 1);
  EXPECT_EQ(ingested.get_segments()[0]->get_info().history, (EntryRange{1, 3}));
  EXPECT_EQ(ingested.get_segments()[0]->get_info().epoch, 7);
  EXPECT_EQ(ingested.find_type(commit_id), ObjectType::commit);
  EXPECT_EQ(*ingested.read_content(tree_id), tree);
  EXPECT_FALSE(repository.database.open_reader().find(commit_id));
}

TEST(Ingest, CompletesThinPacksAndLateBases) {
  TestRepository repository;
  const Bytes first = generate_text(1, 3000);
  TestPack base_pack;
  base_pack.add_blob(first);
  repository.push(base_pack);

  TestPack thin_pack;
  thin_pack.add_blob_delta(first + "2", first + "23");
  thin_pack.add_blob_delta(first, first + "2");
  EXPECT_EQ(repository.push(thin_pack).at(0)->get_info().entry_count, 2);
  for (const auto& [id, content] : thin_pack.get_contents()) {
    EXPECT_EQ(repository.read(id), content);
  }
}

TEST(Ingest, DropsExistingAndRepeatedObjectsUnlessTheyAreBases) {
  TestRepository repository;
  const Bytes text = generate_text(1, 3000);
  TestPack pack;
  pack.add_blob(text);
  pack.add_blob("other");
  pack.add_blob("other");
  EXPECT_EQ(repository.push(pack).at(0)->get_info().entry_count, 2);
  EXPECT_TRUE(repository.push(pack).empty());

  const git::ObjectId id = pack.add_blob_delta(text, text + "more");
  EXPECT_EQ(repository.push(pack).at(0)->get_info().entry_count, 2);
  EXPECT_EQ(repository.read(id), text + "more");
}

TEST(Ingest, CutsLongDeltaChains) {
  TestRepository repository;
  TestPack pack;
  Bytes text = generate_text(1, 500);
  git::ObjectId id = pack.add_blob(text);
  for (int version = 0; version < 600; ++version) {
    id = pack.add_blob_delta(text, text + "x");
    text += "x";
  }
  const SegmentPointer segment = repository.push(pack).at(0);
  EXPECT_EQ(segment->get_table().get_entry(256).kind, EntryKind::full);
  EXPECT_EQ(repository.read(id), text);
}

TEST(Ingest, ChunksLargeBlobsAndSharesChunksBetweenVersions) {
  TestRepository repository;
  const Bytes first = generate_incompressible(1, 20 * kMebibyte) + generate_text(2, 3 * kMebibyte);
  TestPack first_pack;
  const git::ObjectId first_id = first_pack.add_blob(first);
  EXPECT_LT(sum_sizes(repository.push(first_pack)), 22 * kMebibyte);
  EXPECT_TRUE(repository.push(first_pack).empty());

  const Bytes second = Bytes(first).insert(7 * kMebibyte, "inserted");
  TestPack second_pack;
  const git::ObjectId second_id = second_pack.add_blob(second);
  EXPECT_LT(sum_sizes(repository.push(second_pack)), 2 * kMebibyte);
  EXPECT_TRUE(repository.read(first_id) == first);
  EXPECT_TRUE(repository.read(second_id) == second);
}

TEST(Ingest, ResolvesDeltasFromAndToLargeBlobs) {
  TestRepository repository;
  const Bytes large = generate_incompressible(1, 5 * kMebibyte);
  const Bytes small = large.substr(0, 100'000);
  TestPack pack;
  pack.add_blob("first");
  pack.add_blob(large);
  pack.add_blob_delta(large, large + "appended");
  pack.add_blob_delta(large + "appended", small);
  pack.add_blob_delta(small, small + "appended");
  repository.push(pack);
  TestPack thin_pack;
  const git::ObjectId thin_id = thin_pack.add_blob_delta(large, "prefix" + large);
  repository.push(thin_pack);

  for (const auto& [id, content] : pack.get_contents()) {
    EXPECT_TRUE(repository.read(id) == content);
  }
  EXPECT_TRUE(repository.read(thin_id) == "prefix" + large);
}

TEST(Ingest, RejectsBadPacksAndLeavesNoFile) {
  TestRepository repository;
  const auto expect_rejection = [&](const Bytes& pack, const std::string& text) {
    EXPECT_THAT([&] { repository.ingest(pack); }, ThrowsError(ErrorCode::invalid_input, text));
    EXPECT_EQ(repository.count_files(), 0);
  };
  TestPack valid;
  const git::ObjectId blob_id = valid.add_blob(generate_incompressible(1, 10 * kMebibyte));
  const Bytes encoded = valid.encode();
  expect_rejection(encoded.substr(0, encoded.size() - 30), "");
  expect_rejection(encoded.substr(0, encoded.size() - 4) + "abcd", "");

  TestPack missing;
  missing.add(ObjectType::tree, build_file_tree(blob_id));
  expect_rejection(missing.encode(), "missing blob " + blob_id.to_hex());

  TestPack wrong_type;
  wrong_type.add(ObjectType::commit, build_root_commit(wrong_type.add_blob("text")));
  expect_rejection(wrong_type.encode(), "as a tree, but it is a blob");

  TestPack malformed;
  malformed.add(ObjectType::tree, build_file_tree(malformed.add_blob("text"), ".git"));
  expect_rejection(malformed.encode(), ".git");

  TestPack thin;
  thin.add_blob_delta(generate_text(1, 500), generate_text(1, 600));
  expect_rejection(thin.encode(), "base");
}

TEST(Ingest, RejectsDifferentContentUnderAnExistingId) {
  for (const size_t size : {size_t{100}, 5 * kMebibyte}) {
    TestRepository repository;
    TestPack pack;
    const git::ObjectId id = pack.add_blob(generate_text(1, size));
    Bytes entry;
    git::append_object_entry(entry, ObjectType::blob, generate_text(2, size), 0);
    SegmentWriter writer(repository.store, {});
    writer.add_entry({id, ObjectType::blob, size}, EntryKind::full, entry);
    repository.database.add_segments(writer.flush());
    EXPECT_THAT([&] { repository.push(pack); }, ThrowsError(ErrorCode::invalid_input, "collision"));
  }
}

TEST(Ingest, EnforcesLimits) {
  TestRepository repository;
  TestPack pack;
  pack.add(ObjectType::tree, build_file_tree(pack.add_blob(Bytes(100'000, 'a'))));
  for (const IngestLimits& limits :
       std::vector<IngestLimits>{{.max_object_count = 1},
                                 {.max_pack_bytes = 50},
                                 {.max_blob_bytes = 99'999},
                                 {.max_history_object_bytes = 10},
                                 {.max_inflation_ratio = 2, .inflation_allowance_bytes = 0}}) {
    EXPECT_THAT([&] { repository.push(pack, {.limits = limits}); },
                ThrowsError(ErrorCode::limit_exceeded, "above the limit"));
  }
}

TEST(Ingest, RevalidatesOnlyWhileItsDependenciesExist) {
  TestRepository repository;
  TestPack base_pack;
  const git::ObjectId blob_id = base_pack.add_blob("text");
  const SegmentId base_segment = repository.push(base_pack).at(0)->get_id();
  TestPack pack;
  const git::ObjectId tree_id = pack.add(ObjectType::tree, build_file_tree(blob_id));
  IngestedPack ingested = repository.ingest(pack.encode());
  const SegmentId first_id = ingested.get_segments().at(0)->get_id();

  ingested.revalidate(repository.database.open_reader());
  EXPECT_EQ(ingested.get_segments().at(0)->get_id(), first_id);
  EXPECT_EQ(*ingested.read_content(tree_id), build_file_tree(blob_id));

  repository.database.replace_segments({&base_segment, 1}, {});
  EXPECT_THAT([&] { ingested.revalidate(repository.database.open_reader()); },
              ThrowsError(ErrorCode::conflict, blob_id.to_hex()));
}

TEST(Ingest, RestoresTheClosureOfDeletedDependencies) {
  TestRepository repository;
  const IngestOptions options{.max_unchunked_blob_bytes = 1000};
  const Bytes content = generate_random_bytes(3 * kMebibyte);
  TestPack base_pack;
  const git::ObjectId blob_id = base_pack.add_blob(content);
  const git::ObjectId tree_id = base_pack.add(ObjectType::tree, build_file_tree(blob_id));
  std::vector<SegmentId> base_segments;
  for (const SegmentPointer& segment : repository.push(base_pack, options)) {
    base_segments.push_back(segment->get_id());
  }
  TestPack pack;
  pack.add(ObjectType::tree, build_file_tree(blob_id));
  IngestedPack ingested = repository.ingest(pack.encode(), options);
  ASSERT_TRUE(ingested.get_segments().empty());

  repository.database.replace_segments(base_segments, {});
  ingested.restore_dependencies(repository.store, repository.database.open_reader(), options);
  ingested.revalidate(repository.database.open_reader());

  TestRepository empty_repository;
  empty_repository.database.add_segments(ingested.get_segments());
  EXPECT_EQ(empty_repository.read(tree_id), build_file_tree(blob_id));
  EXPECT_TRUE(empty_repository.read(blob_id) == content);
}

}  // namespace
}  // namespace weir::storage
