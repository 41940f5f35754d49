// Ingest with batches so small that every path of a large push is taken.

#include "git/commit.h"
#include "git/tree.h"
#include "storage/segment/segment_writer.h"
#include "test_repository.h"
#include "util/text.h"

namespace weir::storage {
namespace {

using git::ObjectType;

IngestOptions make_options(uint64_t batch_bytes) {
  return {.min_early_segment_bytes = 1, .batch_bytes = batch_bytes};
}

Bytes frame_entry(const Bytes& entry) {
  const Bytes pack = git::encode_pack_header(1) + entry;
  return pack + Bytes(git::hash_bytes(git::HashAlgorithm::sha1, pack).get_bytes());
}

// Adds new and repeated blobs, as whole objects and as deltas against any of `versions`.
void add_random_blobs(std::mt19937_64& random, std::vector<Bytes>& versions, TestPack& pack) {
  for (int count = 0; count < 150; ++count) {
    const Bytes base = random() % 2 == 0 ? versions.back() : versions[random() % versions.size()];
    const std::array<Bytes, 3> contents = {generate_text(random(), random() % 6000),
                                           base + generate_text(random(), 300),
                                           versions[random() % versions.size()]};
    const Bytes& content = versions.emplace_back(contents[random() % contents.size()]);
    const git::ObjectId id =
        random() % 2 == 0 ? pack.add_blob(content) : pack.add_blob_delta(base, content);
    if (random() % 4 == 0) {
      pack.add(ObjectType::tree, git::build_tree({{git::kModeFile, "file", id}}));
    }
  }
}

TEST(BlobPipeline, StoresEveryObjectOfRandomPacks) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    TestRepository repository;
    IngestOptions options = make_options(uint64_t{1} << (seed % 16));
    options.max_unchunked_blob_bytes = seed % 3 == 0 ? 5800 : git::kMaxUnchunkedBlobBytes;
    std::vector<Bytes> versions = {"first"};
    Contents expected;
    for (int push = 0; push < 2; ++push) {
      TestPack pack;
      pack.add_blob(versions.front());
      add_random_blobs(random, versions, pack);
      repository.push(pack, options);
      expected.insert(pack.get_contents().begin(), pack.get_contents().end());
      EXPECT_TRUE(repository.push(pack, options).empty());
    }
    for (const auto& [id, content] : expected) {
      ASSERT_EQ(repository.read(id), content);
    }
  }
}

TEST(BlobPipeline, CompletesASegmentBeforeThePackEndsAndRemovesItIfTheTrailerIsWrong) {
  TestRepository repository;
  Bytes pack = make_versioned_pack(1, 400, 1).encode();
  pack.back() ^= 1;
  IngestOptions options = make_options(1000);
  size_t segment_count = 0;
  options.on_segment = [&](const SegmentPointer&) { ++segment_count; };
  EXPECT_THAT([&] { repository.ingest(pack, options); },
              ThrowsError(ErrorCode::invalid_input, "pack checksum"));
  EXPECT_GT(segment_count, 0);
  EXPECT_EQ(repository.count_files(), 0);
}

TEST(BlobPipeline, KeepsEveryDeltaOfALongHistory) {
  constexpr std::string_view kPerson = "A <a@example.com> 1 +0000";
  TestPack pack;
  const git::ObjectId tree = git::hash_object(git::HashAlgorithm::sha1, ObjectType::tree, "");
  const Bytes commit = git::build_commit({tree, {}, kPerson, kPerson, "message\n"});
  pack.add(ObjectType::commit, commit);
  for (int index = 0; index < 40; ++index) {
    pack.add_delta(ObjectType::commit, commit, commit + std::to_string(index));
  }
  pack.add(ObjectType::tree, "");
  for (uint64_t seed = 0; seed < 50; ++seed) {
    pack.add_blob(generate_text(seed, 3000));
  }
  for (uint64_t seed = 0; seed < 50; ++seed) {
    pack.add_blob_delta(generate_text(seed, 3000), generate_text(seed, 3000) + "older");
  }
  const auto segments = TestRepository().push(pack, make_options(1000));
  ASSERT_EQ(segments.size(), 1);
  EXPECT_EQ(segments[0]->get_info().size, TestRepository().push(pack).at(0)->get_info().size);
}

TEST(BlobPipeline, RefusesABatchedBlobThatIsReferencedAsATree) {
  TestPack pack;
  pack.add(ObjectType::tree, git::build_tree({{git::kModeTree, "name", pack.add_blob("text")}}));
  EXPECT_THAT([&] { TestRepository().push(pack, make_options(1)); },
              ThrowsError(ErrorCode::invalid_input, "as a tree, but it is a blob"));
}

TEST(BlobPipeline, RefusesDifferentContentUnderAnExistingId) {
  TestRepository repository;
  TestPack pack;
  Bytes entry;
  git::append_object_entry(entry, ObjectType::blob, "evil");
  SegmentWriter writer(repository.store, {});
  writer.add_entry({pack.add_blob("good"), ObjectType::blob, 4}, EntryKind::full, entry);
  repository.database.add_segments(writer.flush());
  EXPECT_THAT([&] { repository.push(pack, make_options(1)); },
              ThrowsError(ErrorCode::invalid_input, "collision"));
}

TEST(BlobPipeline, DependsOnTheExistingCopyOfADroppedBlob) {
  TestRepository repository;
  TestPack pack;
  const git::ObjectId id = pack.add_blob("text");
  const SegmentId segment_id = repository.push(pack).at(0)->get_id();
  IngestedPack ingested = repository.ingest(pack.encode(), make_options(1));
  repository.database.replace_segments({&segment_id, 1}, {});
  EXPECT_THAT([&] { ingested.revalidate(repository.database.open_reader()); },
              ThrowsError(ErrorCode::conflict, id.to_hex()));
}

// The stream has fixed Huffman codes: the literal 'a', then length symbol 286 at distance 1. RFC
// 1951 excludes that symbol, and libdeflate reads it as the length 258.
TEST(BlobPipeline, RefusesAZlibStreamThatOnlyLibdeflateAccepts) {
  const Bytes stream = decode_hex("78014b1c0300d9a86224").value();
  ASSERT_EQ(git::inflate_bytes(stream, 259), Bytes(259, 'a'));
  Bytes entry;
  git::append_entry_header(entry, {git::EntryType::blob, 259});
  for (const IngestOptions& options : {IngestOptions{}, make_options(1)}) {
    EXPECT_THAT([&] { TestRepository().ingest(frame_entry(entry + stream), options); },
                ThrowsError(ErrorCode::invalid_input, "zlib stream is corrupt"));
  }
}

}  // namespace
}  // namespace weir::storage
