
#include "platform/threads.h"
#include "storage/index/location_table.h"
#include "storage/ingest/ingest_chunked.h"
#include "test_repository.h"

namespace weir::storage {
namespace {

constexpr size_t kBlobCount = 20'000;
// A tenth of the table, so that most lookups read the file.
constexpr CacheOptions kSmallCache{.table_cache_bytes = 24 * PageCache::kPageBytes};

TestPack make_small_blobs(size_t first, size_t count,
                          git::HashAlgorithm algorithm = git::HashAlgorithm::sha1) {
  TestPack pack(algorithm);
  for (size_t number = first; number < first + count; ++number) {
    pack.add_blob(std::to_string(number));
  }
  return pack;
}

class IntactCopy final : public RemoteRangeReader {
 public:
  void read_range(const SegmentId& /*id*/, uint64_t offset, MutableByteView buffer,
                  absl::FunctionRef<bool()> is_intact) override {
    if (bytes.empty()) {
      throw Error(ErrorCode::unavailable, "the peer is down");
    }
    bytes.copy(buffer.data(), buffer.size(), offset);
    ASSERT_TRUE(is_intact());
  }

  Bytes bytes;
};

class DamagedCopy final : public RemoteRangeReader {
 public:
  void read_range(const SegmentId& /*id*/, uint64_t offset, MutableByteView buffer,
                  absl::FunctionRef<bool()> is_intact) override {
    bytes.copy(buffer.data(), buffer.size(), offset);
    if (!is_intact()) {
      throw Error(ErrorCode::corruption, "the peer's bytes at offset {} are damaged", offset);
    }
  }

  Bytes bytes;
};

SegmentPointer write_chunk_segment(TestRepository& repository, ByteView chunk) {
  bool is_at_end = false;
  const auto read_chunk = [&](Bytes& content) {
    content = chunk;
    return !std::exchange(is_at_end, true);
  };
  return ingest_chunks(repository.store, repository.database.open_reader(), read_chunk, {})
      .get_segments()
      .at(0);
}

// Flips a bit in every page of the table. Returns the intact file.
Bytes damage_table(const Path& path, const Segment& segment) {
  Bytes intact = read_file(path);
  const File file = File::open(path, OpenMode::write);
  for (uint64_t offset = segment.get_info().table_offset; offset < intact.size(); offset += 1000) {
    file.write_at(offset, Bytes(1, static_cast<char>(intact[offset] ^ 1)));
  }
  return intact;
}

TEST(PagedTable, ConcurrentLookupsAreRightWhilePagesAreEvicted) {
  for (const auto algorithm : {git::HashAlgorithm::sha1, git::HashAlgorithm::sha256}) {
    TestRepository repository(algorithm, nullptr, kSmallCache);
    const TestPack pack = make_small_blobs(0, kBlobCount, algorithm);
    repository.push(pack);
    const ObjectReader reader = repository.database.open_reader();
    run_on_threads(8, 8, [&](size_t /*task*/) {
      for (const auto& [id, content] : pack.get_contents()) {
        const Ordinal ordinal = reader.get_ordinal(id);
        ASSERT_EQ(reader.find_reachable({&id, 1}).at(0), ordinal);
        ASSERT_EQ(reader.get_id(ordinal), id);
        ASSERT_EQ(reader.get_size(ordinal), content.size());
      }
    });
    EXPECT_GT(repository.caches->table_pages.get_miss_count(), kBlobCount);
    EXPECT_EQ(repository.caches->table_pages.get_used_bytes(), kSmallCache.table_cache_bytes);
  }
}

TEST(PagedTable, DamageFailsALookupUntilAPeerRepairsIt) {
  const auto peer = std::make_shared<IntactCopy>();
  TestRepository repository(git::HashAlgorithm::sha1, peer, kSmallCache);
  const TestPack pack = make_small_blobs(0, kBlobCount);
  const SegmentPointer segment = repository.push(pack).at(0);
  const Path path = repository.directory.get_path() / (segment->get_id().to_hex() + ".segment");
  const Bytes intact = damage_table(path, *segment);

  size_t failure_count = 0;
  for (const auto& [id, content] : pack.get_contents()) {
    try {
      ASSERT_EQ(repository.database.open_reader().get_status(id), ObjectStatus::present);
    } catch (const Error& error) {
      ASSERT_EQ(error.get_code(), ErrorCode::unavailable);
      if (++failure_count == 10) {
        break;
      }
    }
  }
  EXPECT_EQ(failure_count, 10);
  EXPECT_FALSE(segment->is_fully_stored());

  peer->bytes = intact;
  const auto& [id, content] = *pack.get_contents().begin();
  EXPECT_EQ(repository.read(id), content);
  segment->scrub([](uint64_t) {});
  EXPECT_EQ(read_file(path), intact);
}

TEST(PagedTable, AScrubRepairsAPageFromACopyThatIsDamagedInAnother) {
  const auto peer = std::make_shared<DamagedCopy>();
  TestRepository repository(git::HashAlgorithm::sha1, peer, kSmallCache);
  const SegmentPointer segment = repository.push(make_small_blobs(0, kBlobCount)).at(0);
  const Path path = repository.directory.get_path() / (segment->get_id().to_hex() + ".segment");
  const Bytes intact = read_file(path);
  const uint64_t ids_offset = segment->get_info().table_offset + (kBlobCount * sizeof(Entry));
  File::open(path, OpenMode::write).write_at(ids_offset, "damage");
  peer->bytes = intact;
  peer->bytes[ids_offset + PageCache::kPageBytes] ^= 1;

  segment->scrub([](uint64_t) {});

  EXPECT_TRUE(read_file(path) == intact);
}

TEST(PagedTable, AnUpdateThatCannotReadATableChangesNothing) {
  const auto peer = std::make_shared<IntactCopy>();
  TestRepository repository(git::HashAlgorithm::sha1, peer, kSmallCache);
  const TestPack pack = make_small_blobs(0, kBlobCount);
  const SegmentPointer segment = repository.ingest(pack.encode()).get_segments().at(0);
  segment->make_durable();
  const Path path = repository.directory.get_path() / (segment->get_id().to_hex() + ".segment");
  const Bytes intact = read_file(path);
  // Only the last ids are damaged, so the update fails after it has inserted the others.
  File::open(path, OpenMode::write)
      .write_at(intact.size() - (50 * kKibibyte), Bytes(40 * kKibibyte, 'x'));
  for (EntryIndex index = 0; index < kBlobCount; ++index) {
    segment->get_table().get_entry(index);  // Evicts the ids.
  }
  const auto has_chunk = [&](ByteView chunk) {
    const git::ObjectId id = git::compute_chunk_id(git::HashAlgorithm::sha1, chunk);
    return repository.database.open_reader().find_chunk(id).has_value();
  };
  const std::array segments = {write_chunk_segment(repository, "present"),
                               write_chunk_segment(repository, "added"), segment};
  repository.database.add_segments({segments.data(), 1});
  EXPECT_THAT([&] { repository.database.add_segments(segments); },
              ThrowsError(ErrorCode::unavailable));
  EXPECT_TRUE(has_chunk("present"));
  EXPECT_FALSE(has_chunk("added"));

  repository.push(make_small_blobs(kBlobCount, 1));
  const ObjectReader reader = repository.database.open_reader();
  EXPECT_EQ(reader.list_objects(git::ObjectType::blob).cardinality(), 1);
  peer->bytes = intact;
  repository.database.add_segments(segments);
  EXPECT_TRUE(has_chunk("added"));
  EXPECT_EQ(repository.find_ordinals(pack.get_contents()).cardinality(), kBlobCount);
}

TEST(PageCache, ReturnsItsFramesToTheBudget) {
  CacheBudget budget;
  {
    PageCache cache(kMebibyte, budget);
    PageCache::Slot slot;
    for (const char* page : {"first", "other"}) {
      Bytes copy(4, '\0');
      EXPECT_FALSE(cache.try_copy<4>(slot, 1, copy.data()));
      cache.insert(slot, page);
      ASSERT_TRUE(cache.try_copy<4>(slot, 1, copy.data()));
      EXPECT_EQ(copy, page + 1);
      cache.erase(slot);
    }
    EXPECT_EQ(budget.get_used_bytes(), PageCache::kPageBytes);
  }
  EXPECT_EQ(budget.get_used_bytes(), 0);
}

TEST(LocationTable, AStoreChangesOneOrdinalOfARun) {
  LocationTable table;
  table.grow_to(2000);
  table.store_run(100, 1500, {7, 3, LocationState::object});
  table.store(700, {1, 4, LocationState::tombstone});
  for (Ordinal ordinal = 0; ordinal < 2000; ++ordinal) {
    const Location location = table.load(ordinal);
    if (ordinal < 100 || ordinal >= 1600) {
      ASSERT_TRUE(location.state == LocationState::absent) << ordinal;
    } else {
      ASSERT_EQ(location.index, ordinal == 700 ? 1 : ordinal - 93);
      ASSERT_EQ(location.is_live(), ordinal != 700);
    }
  }
}

}  // namespace
}  // namespace weir::storage
