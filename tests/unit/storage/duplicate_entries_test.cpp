// An id that is stored twice, after two pushes have overlapped.

#include "storage/chunk_reader.h"
#include "storage/rewrite/rewrite_plan.h"
#include "test_repository.h"

namespace weir::storage {
namespace {

// The parameter is the index of the copy that is damaged.
class DuplicateEntries : public testing::TestWithParam<size_t> {
 protected:
  IngestedPack ingest(const TestPack& pack, const IngestOptions& options = {}) {
    const Bytes encoded = pack.encode();
    MemorySource source(encoded);
    return ingest_pack(store, database.open_reader(), source, options);
  }

  void push_concurrently(const TestPack& first, const TestPack& second) {
    for (const IngestedPack& pack : {ingest(first), ingest(second)}) {
      std::ranges::for_each(pack.get_segments(), &Segment::make_durable);
      database.add_segments(pack.get_segments());
    }
  }

  void damage_copy(Ordinal ordinal) {
    const ObjectReader reader = database.open_reader();
    const std::vector<EntryLocation> copies = reader.list_copies(ordinal);
    ASSERT_EQ(copies.size(), 2);
    const EntryLocation& copy = copies[GetParam()];
    File::open(store.get_path(copy.segment->get_id(), SegmentPart::whole), OpenMode::write)
        .write_at(copy.get_entry().offset, "damage");
  }

  // Stores a large blob twice, and damages one copy of its second chunk.
  git::ObjectId store_large_blob_with_damage(TestPack& pack) {
    const git::ObjectId id = pack.add_blob(large_content);
    push_concurrently(pack, pack);
    const ObjectReader reader = database.open_reader();
    chunk_id = read_manifest(reader, reader.get_ordinal(id)).chunks.at(1).id;
    damage_copy(reader.find_chunk(chunk_id).value());
    return id;
  }

  // Stores `content` once whole and once as a delta.
  git::ObjectId store_in_two_encodings() {
    TestPack whole;
    TestPack delta;
    delta.add_blob(content + "base");
    delta.add_blob_delta(content + "base", content);
    const git::ObjectId id = whole.add_blob(content);
    push_concurrently(whole, delta);
    return id;
  }

  TemporaryDirectory directory;
  ObjectDatabase database{git::HashAlgorithm::sha1};
  SegmentStore store{directory.get_path(), git::HashAlgorithm::sha1,
                     std::make_shared<StorageCaches>(CacheOptions{}), nullptr,
                     database.make_duplicate_finder()};
  CopyChecker checker{[](const SegmentId& /*id*/) { return true; }};
  const Bytes content = generate_text(1, 2000);
  const Bytes large_content = generate_incompressible(1, 5 * kMebibyte);
  git::ObjectId chunk_id;
};

TEST_P(DuplicateEntries, PushReplacesAChunkWithAnyDamagedCopy) {
  TestPack pack;
  const git::ObjectId id = store_large_blob_with_damage(pack);
  const ObjectReader reader = database.open_reader();
  EXPECT_TRUE(checker.is_lost(reader, reader.get_ordinal(id), Deadline::min()));
  EXPECT_THAT(ingest(pack, {.copy_checker = &checker}).get_replacements().chunk_ids,
              testing::ElementsAre(chunk_id));
}

TEST_P(DuplicateEntries, ReadRepairsAChunkFromItsDuplicate) {
  TestPack pack;
  const git::ObjectId id = store_large_blob_with_damage(pack);
  const ObjectReader reader = database.open_reader();
  const Ordinal chunk = reader.find_chunk(chunk_id).value();
  EXPECT_FALSE(checker.is_readable(reader, chunk));
  for (const EntryLocation& copy : reader.list_copies(chunk)) {
    copy.segment->read_entry(copy.index);
  }
  EXPECT_TRUE(checker.is_readable(reader, chunk));
  EXPECT_TRUE(*reader.read_content(reader.get_ordinal(id)) == large_content);
}

TEST_P(DuplicateEntries, PushReplacesAnObjectWithAnyDamagedCopy) {
  const git::ObjectId id = store_in_two_encodings();
  damage_copy(database.open_reader().get_ordinal(id));
  TestPack pack;
  pack.add_blob(content);
  EXPECT_THAT(ingest(pack, {.copy_checker = &checker}).get_replacements().object_ids,
              testing::ElementsAre(id));
}

TEST_P(DuplicateEntries, ReadsAndPacksUseACopyWithAnotherEncoding) {
  const git::ObjectId id = store_in_two_encodings();
  const ObjectReader reader = database.open_reader();
  const Ordinal ordinal = reader.get_ordinal(id);
  damage_copy(ordinal);
  EXPECT_EQ(*reader.read_content(ordinal), content);
  const PackAssembler assembler(reader, ObjectSet::bitmapOf(1, ordinal), {});
  EXPECT_EQ(resolve_contents(assemble_entries(assembler)), (Contents{{id, content}}));
}

TEST_P(DuplicateEntries, DeltaUsesTheIntactCopyOfItsBase) {
  TestPack first;
  TestPack second;
  first.add_blob(content + "other");
  const git::ObjectId base_id = first.add_blob_delta(content + "other", content);
  second.add_blob(content);
  const git::ObjectId id = second.add_blob_delta(content, content + "delta");
  push_concurrently(first, second);
  const ObjectReader reader = database.open_reader();
  const Ordinal base = reader.get_ordinal(base_id);
  const Ordinal delta = reader.get_ordinal(id);
  damage_copy(base);
  EXPECT_FALSE(checker.is_unrecoverable(reader, base));
  EXPECT_FALSE(checker.is_unrecoverable(reader, delta));
  EXPECT_EQ(*reader.read_content(delta), content + "delta");
  const PackAssembler assembler(reader, ObjectSet::bitmapOf(2, base, delta), {});
  EXPECT_EQ(resolve_contents(assemble_entries(assembler)),
            (Contents{{base_id, content}, {id, content + "delta"}}));
}

TEST_P(DuplicateEntries, BlobIsUnrecoverableOnlyWithNoIntactCopyOfAChunk) {
  TestPack pack;
  const git::ObjectId id = store_large_blob_with_damage(pack);
  const ObjectReader reader = database.open_reader();
  EXPECT_FALSE(checker.is_unrecoverable(reader, reader.get_ordinal(id)));
  const EntryLocation copy =
      reader.list_copies(reader.find_chunk(chunk_id).value())[1 - GetParam()];
  File::open(store.get_path(copy.segment->get_id(), SegmentPart::whole), OpenMode::write)
      .write_at(copy.get_entry().offset, "damage");
  EXPECT_TRUE(checker.is_unrecoverable(reader, reader.get_ordinal(id)));
}

TEST_P(DuplicateEntries, PackOfHistoryUsesATreeWithAnotherEncoding) {
  const auto make_tree = [](std::string_view name) {
    return fmt::format("160000 {}{}{}", name, '\0', Bytes(20, 'c'));
  };
  const Bytes base = make_tree("module-with-a-long-name-1");
  const Bytes tree = base + make_tree("module-with-a-long-name-2");
  TestPack whole;
  TestPack delta;
  delta.add(git::ObjectType::tree, base);
  delta.add_delta(git::ObjectType::tree, base, tree);
  const git::ObjectId id = whole.add(git::ObjectType::tree, tree);
  push_concurrently(whole, delta);
  const ObjectReader reader = database.open_reader();
  damage_copy(reader.get_ordinal(id));
  const PackAssembler assembler(reader, ObjectSet::bitmapOf(1, reader.get_ordinal(id)),
                                {.allow_offset_deltas = true});
  EXPECT_EQ(resolve_contents(assemble_entries(assembler)), (Contents{{id, tree}}));
}

TEST_P(DuplicateEntries, MergeReadsTheCopyInItsSources) {
  const git::ObjectId id = store_in_two_encodings();
  const ObjectReader reader = database.open_reader();
  const SegmentPointer source = reader.list_object_segments().at(GetParam());
  const VersionList versions{reader.get_ordinal(id)};
  const RewritePlan plan = plan_merge(reader, {&source, 1}, {&versions, 1}, {});
  EXPECT_EQ(plan.blobs.at(0).source.segment, source.get());
}

INSTANTIATE_TEST_SUITE_P(EachCopy, DuplicateEntries, testing::Values(0, 1));

}  // namespace
}  // namespace weir::storage
