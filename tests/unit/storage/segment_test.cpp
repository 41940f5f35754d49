
#include "git/tree.h"
#include "platform/random.h"
#include "platform/threads.h"
#include "storage/segment/segment_writer.h"
#include "test_repository.h"

namespace weir::storage {
namespace {

class FakePeer final : public RemoteRangeReader {
 public:
  explicit FakePeer(SegmentPointer segment) : segment_(std::move(segment)) {}

  void read_range(const SegmentId&, uint64_t offset, MutableByteView buffer,
                  absl::FunctionRef<bool()> is_intact) override {
    ++read_count;
    segment_->read_local_range(offset, buffer);
    if (!is_intact()) {
      throw Error(ErrorCode::unavailable, "the peer's copy is damaged");
    }
  }

  std::atomic<int> read_count = 0;

 private:
  SegmentPointer segment_;
};

Bytes serialize_part(const Segment& segment, SegmentPart part) {
  Bytes bytes;
  MemorySink sink(bytes);
  segment.write_part(part, sink);
  return bytes;
}

Path get_segment_path(const TestRepository& repository, const SegmentId& id) {
  return repository.directory.get_path() / (id.to_hex() + ".segment");
}

void flip_bit(const Path& path, uint64_t offset) {
  const File file = File::open(path, OpenMode::read_write);
  Bytes byte(1, '\0');
  file.read_at(offset, byte);
  byte[0] ^= 1;
  file.write_at(offset, byte);
}

class SegmentReplica : public testing::Test {
 protected:
  SegmentReplica() {
    blob_id = pack.add_blob("text");
    tree_id = pack.add(git::ObjectType::tree, git::build_tree({{git::kModeFile, "a", blob_id}}));
    segment = origin.push(pack).at(0);
    peer = std::make_shared<FakePeer>(segment);
    replica.emplace(git::HashAlgorithm::sha1, peer);
  }

  SegmentPointer install(SegmentPart part, const Bytes& bytes) {
    MemorySource source(bytes);
    SegmentPointer installed = replica->store.install(segment->get_id(), part, source);
    replica->database.add_segments({&installed, 1});
    return installed;
  }
  SegmentPointer install(SegmentPart part) { return install(part, serialize_part(*segment, part)); }

  TestRepository origin;
  TestPack pack = make_versioned_pack(1, 3, 3);
  git::ObjectId blob_id;
  git::ObjectId tree_id;
  SegmentPointer segment;
  std::shared_ptr<FakePeer> peer;
  std::optional<TestRepository> replica;
};

TEST_F(SegmentReplica, TailServesHistoryLocallyAndBlobsThroughThePeer) {
  const SegmentPointer tail = install(SegmentPart::tail);
  EXPECT_EQ(replica->read(tree_id), pack.get_contents().at(tree_id));
  EXPECT_EQ(peer->read_count, 0);
  EXPECT_EQ(replica->read(blob_id), "text");
  EXPECT_EQ(peer->read_count, 1);
  const PackAssembler assembler(replica->database.open_reader(),
                                replica->find_ordinals(pack.get_contents()));
  EXPECT_TRUE(resolve_contents(assemble_entries(assembler)) == pack.get_contents());

  EXPECT_EQ(install(SegmentPart::whole), tail);
  install(SegmentPart::tail);
  peer->read_count = 0;
  EXPECT_EQ(replica->read(blob_id), "text");
  EXPECT_EQ(peer->read_count, 0);
  EXPECT_EQ(replica->count_files(), 1);
}

TEST_F(SegmentReplica, InstallRejectsEveryFlippedByteAndEveryTruncation) {
  const Bytes intact = serialize_part(*segment, SegmentPart::whole);
  EXPECT_EQ(intact, read_file(get_segment_path(origin, segment->get_id())));
  for (size_t offset = 0; offset < intact.size(); ++offset) {
    Bytes damaged = intact;
    damaged[offset] ^= 0x10;
    EXPECT_THAT([&] { install(SegmentPart::whole, damaged); }, ThrowsError(ErrorCode::corruption));
    EXPECT_THAT([&] { install(SegmentPart::whole, intact.substr(0, offset)); },
                ThrowsError(ErrorCode::corruption));
  }
  EXPECT_EQ(replica->count_files(), 0);
}

TEST_F(SegmentReplica, InstallRejectsAnOversizedChunkWithAValidChecksum) {
  SegmentWriter writer(origin.store, {});
  writer.add_entry({blob_id, git::ObjectType::blob, git::kMaxChunkBytes + 1}, EntryKind::chunk, "");
  const SegmentPointer invalid = writer.flush().front();
  const Bytes bytes = serialize_part(*invalid, SegmentPart::whole);
  MemorySource source(bytes);
  EXPECT_THAT([&] { replica->store.install(invalid->get_id(), SegmentPart::whole, source); },
              ThrowsError(ErrorCode::corruption, "inconsistent"));
}

TEST_F(SegmentReplica, ReadRepairsDamageFromThePeer) {
  install(SegmentPart::whole);
  const Path path = get_segment_path(*replica, segment->get_id());
  const Bytes intact = read_file(path);
  flip_bit(path, segment->get_info().tail_offset - 1);
  EXPECT_EQ(replica->read(blob_id), "text");
  EXPECT_EQ(replica->caches->repaired_range_count, 1);
  EXPECT_EQ(read_file(path), intact);
}

TEST_F(SegmentReplica, CombinesCopiesThatAreDamagedInDifferentEntries) {
  const SegmentPointer installed = install(SegmentPart::whole);
  const Path path = get_segment_path(*replica, segment->get_id());
  const Bytes intact = read_file(path);
  flip_bit(path, segment->get_table().get_offset(1));
  flip_bit(get_segment_path(origin, segment->get_id()), segment->get_table().get_offset(2));
  EXPECT_EQ(serialize_part(*installed, SegmentPart::whole), intact);
  EXPECT_EQ(read_file(path), intact);
}

TEST_F(SegmentReplica, DamageWithNoPeerIsAnError) {
  flip_bit(get_segment_path(origin, segment->get_id()), segment->get_info().tail_offset - 1);
  EXPECT_THAT([&] { origin.read(blob_id); }, ThrowsError(ErrorCode::corruption));
}

TEST_F(SegmentReplica, ScrubRestoresEntriesTableAndDeletedFile) {
  const SegmentPointer installed = install(SegmentPart::whole);
  const Path path = get_segment_path(*replica, segment->get_id());
  const Bytes intact = read_file(path);
  flip_bit(path, 3);
  flip_bit(path, segment->get_info().table_offset + 5);
  flip_bit(path, intact.size() - 1);
  installed->scrub([](uint64_t) {});
  EXPECT_EQ(read_file(path), intact);
  std::filesystem::remove(path);
  installed->scrub([](uint64_t) {});
  EXPECT_EQ(read_file(path), intact);
}

TEST_F(SegmentReplica, ScrubSkipsEntriesThatAreEvictedMeanwhile) {
  TestPack large_pack;
  for (int number = 0; number < 300; ++number) {
    large_pack.add_blob(generate_random_bytes(20'000));
  }
  segment = origin.push(large_pack).at(0);
  peer = std::make_shared<FakePeer>(segment);
  replica.emplace(git::HashAlgorithm::sha1, peer);
  const SegmentPointer installed = install(SegmentPart::whole);
  installed->scrub(
      [&](uint64_t) { replica->store.try_evict(segment->get_id(), [] { return true; }); });
  EXPECT_EQ(installed->get_local_part(), SegmentPart::tail);
  EXPECT_EQ(peer->read_count, 0);
}

TEST(Segment, DetectsDamageInABlockThatWasIntactBefore) {
  TestRepository repository;
  TestPack pack;
  for (int number = 0; number < 1000; ++number) {
    pack.add_blob(std::to_string(number));
  }
  const SegmentPointer segment = repository.push(pack).front();
  const Bytes intact = serialize_part(*segment, SegmentPart::whole);
  EXPECT_EQ(serialize_part(*segment, SegmentPart::whole), intact);
  flip_bit(get_segment_path(repository, segment->get_id()), segment->get_table().get_offset(500));
  EXPECT_THAT([&] { serialize_part(*segment, SegmentPart::whole); },
              ThrowsError(ErrorCode::corruption));
}

TEST(SegmentStore, RemovesAFileOnlyAfterItsLastReader) {
  TestRepository repository;
  TestPack pack;
  const git::ObjectId id = pack.add_blob("text");
  const SegmentId segment_id = repository.push(pack).at(0)->get_id();
  {
    const ObjectReader reader = repository.database.open_reader();
    repository.database.replace_segments({&segment_id, 1}, {});
    repository.store.remove(segment_id);
    EXPECT_EQ(*reader.read_content(reader.get_ordinal(id)), "text");
  }
  EXPECT_EQ(repository.count_files(), 0);
}

TEST(SegmentStore, NeverReturnsASegmentWhoseFileIsRemovedAtTheSameTime) {
  TestRepository repository;
  for (int round = 0; round < 200; ++round) {
    TestPack pack;
    pack.add_blob(std::to_string(round));
    const SegmentId id = repository.push(pack).at(0)->get_id();
    repository.database.replace_segments({&id, 1}, {});
    run_on_threads(4, 4, [&](size_t index) {
      if (index == 3) {
        repository.store.remove(id);
      }
      for (int attempt = 0; attempt < 20; ++attempt) {
        if (const SegmentPointer segment = repository.store.find_segment(id)) {
          EXPECT_NO_THROW(segment->read_entry(0));
        }
      }
    });
  }
}

TEST(SegmentStore, KeepsFewDescriptorsOpen) {
  const auto count_descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  TestRepository repository(git::HashAlgorithm::sha1, nullptr, {.max_open_segment_files = 32});
  const auto initial_count = count_descriptors();
  for (int number = 0; number < 200; ++number) {
    TestPack pack;
    const git::ObjectId id = pack.add_blob(std::to_string(number));
    repository.database.add_segments(repository.ingest(pack.encode()).get_segments());
    EXPECT_EQ(repository.read(id), std::to_string(number));
  }
  EXPECT_LE(count_descriptors(), initial_count + 32);
}

}  // namespace
}  // namespace weir::storage
