#include <numeric>
#include <ranges>
#include <set>
#include <thread>

#include "platform/threads.h"
#include "storage/chunk_reader.h"
#include "storage/segment/segment_writer.h"
#include "test_repository.h"

namespace weir::storage {
namespace {

constexpr git::HashAlgorithm kSha1 = git::HashAlgorithm::sha1;

// The chunks are decimal numbers.
git::ObjectId get_chunk_id(uint32_t number) {
  return git::compute_chunk_id(kSha1, std::to_string(number));
}

// Returns nullopt if the chunk is absent.
std::optional<Bytes> read_chunk(const ObjectReader& reader, uint32_t number) {
  const std::optional<Ordinal> ordinal = reader.find_chunk(get_chunk_id(number));
  if (!ordinal) {
    return std::nullopt;
  }
  Bytes content;
  MemorySink sink(content);
  const EntryLocation location = reader.locate(*ordinal);
  write_decoded_chunks({&location, 1}, sink);
  return content;
}

class FakeLoader final : public SegmentLoader {
 public:
  explicit FakeLoader(SegmentStore& store) : store_(store) {}

  SegmentPointer find_local_segment(const SegmentId& id) override {
    return has_files ? store_.find_segment(id) : nullptr;
  }

  SegmentPointer load_segment(const SegmentId& id) override {
    ++load_count;
    if (SegmentPointer segment = store_.find_segment(id)) {
      return segment;
    }
    throw Error(ErrorCode::unavailable, "segment {} is on no node", id);
  }

  std::vector<SegmentId> find_chunk_segments(std::span<const git::ObjectId> chunk_ids) override {
    if (peer == nullptr) {
      throw Error(ErrorCode::unavailable, "there is no peer");
    }
    return peer->open_reader().find_chunk_segments(chunk_ids);
  }

  std::atomic<int> load_count = 0;
  const ObjectDatabase* peer = nullptr;
  bool has_files = true;

 private:
  SegmentStore& store_;
};

class ChunkIndexTest : public testing::Test {
 protected:
  ChunkIndexTest() { reopen(); }

  // Starts a new database over the saved index, with an empty catalog and cold caches.
  void reopen() {
    database.reset();
    database.emplace(kSha1, ChunkIndexOptions{.directory = index_directory,
                                              .cache = StorageCaches().chunk_keys,
                                              .max_recent_segment_count = 4});
    database->set_loader(loader);
    loader->load_count = 0;
  }

  SegmentPointer write_segment(const std::vector<uint32_t>& numbers) {
    SegmentWriter writer(files.store, {});
    for (const uint32_t number : numbers) {
      const Bytes content = std::to_string(number);
      Bytes encoded;
      git::append_encoded_chunk(encoded, content);
      writer.add_entry({get_chunk_id(number), git::ObjectType::blob, content.size()},
                       EntryKind::chunk, encoded);
    }
    const SegmentPointer segment = writer.flush().at(0);
    segment->make_durable();
    return segment;
  }

  // Adds segments of 100 chunks, which are numbered from 0, and saves the index.
  std::vector<SegmentId> add_segments(uint32_t count) {
    std::vector<SegmentId> ids;
    for (uint32_t index = 0; index < count; ++index) {
      std::vector<uint32_t> numbers(100);
      std::iota(numbers.begin(), numbers.end(), index * 100);
      const SegmentPointer segment = write_segment(numbers);
      database->add_segments({&segment, 1});
      database->save_chunk_index();
      ids.push_back(segment->get_id());
    }
    return ids;
  }

  TestRepository files;
  TemporaryDirectory directory;
  const Path index_directory = directory.get_path() / "index";
  const std::shared_ptr<FakeLoader> loader = std::make_shared<FakeLoader>(files.store);
  std::optional<ObjectDatabase> database;
};

TEST_F(ChunkIndexTest, ARestartOpensOnlyTheSegmentsThatAreRead) {
  const std::vector<SegmentId> ids = add_segments(42);
  reopen();
  EXPECT_TRUE(database->covers_segment(ids[39]));
  EXPECT_FALSE(database->covers_segment(ids[40]));
  database->apply_change({.added_unopened = ids});
  EXPECT_EQ(read_chunk(database->open_reader(), 1234), "1234");
  EXPECT_EQ(loader->load_count, 1);
  EXPECT_EQ(read_chunk(database->open_reader(), 4199), "4199");
  EXPECT_EQ(read_chunk(database->open_reader(), 4200), std::nullopt);
  EXPECT_EQ(loader->load_count, 3);
}

TEST_F(ChunkIndexTest, ANodeWithNoIndexAsksAPeerOrRefuses) {
  const std::vector<SegmentId> ids = add_segments(40);
  ObjectDatabase edge(kSha1);
  const auto edge_loader = std::make_shared<FakeLoader>(files.store);
  edge.set_loader(edge_loader);
  edge.apply_change({.added_unopened = ids});
  const ObjectReader reader = edge.open_reader();
  EXPECT_THAT([&] { read_chunk(reader, 7); }, ThrowsError(ErrorCode::unavailable));

  edge_loader->peer = &*database;
  EXPECT_EQ(read_chunk(reader, 7), "7");
  EXPECT_EQ(read_chunk(reader, 4000), std::nullopt);
  edge_loader->peer = nullptr;
  EXPECT_EQ(read_chunk(reader, 8), "8");
  EXPECT_EQ(edge_loader->load_count, 1);
  const git::ObjectId unindexed = get_chunk_id(100);
  EXPECT_THAT([&] { reader.find_chunk_segments({&unindexed, 1}); },
              ThrowsError(ErrorCode::unavailable));
}

TEST_F(ChunkIndexTest, AnOpenReaderKeepsChunksThatItsNodeHasNeverIndexed) {
  const std::vector<SegmentId> ids = add_segments(40);
  ObjectDatabase edge(kSha1);
  const auto edge_loader = std::make_shared<FakeLoader>(files.store);
  edge_loader->peer = &*database;
  edge_loader->has_files = false;
  edge.set_loader(edge_loader);
  edge.apply_change({.added_unopened = ids});
  std::optional<ObjectReader> reader = edge.open_reader();
  const DeletedEntries deleted{ids[1], Roaring::bitmapOf(1, 5)};
  for (ObjectDatabase* node : {&*database, &edge}) {
    node->replace_segments({ids.data(), 1}, {}, {&deleted, 1});
  }
  EXPECT_TRUE(edge.is_needed_from_peers(ids[0]));
  for (const uint32_t number : {5, 105}) {
    EXPECT_EQ(read_chunk(*reader, number), std::to_string(number));
    EXPECT_EQ(read_chunk(edge.open_reader(), number), std::nullopt);
  }
  reader.reset();
  EXPECT_FALSE(edge.is_needed_from_peers(ids[0]));
}

TEST_F(ChunkIndexTest, DamageToAnyFileNeverHidesAChunk) {
  const std::vector<SegmentId> ids = add_segments(20);
  database.reset();
  const Path intact = directory.get_path() / "intact";
  std::filesystem::copy(index_directory, intact);
  std::mt19937_64 random(1);
  size_t refusal_count = 0;
  for (const auto& file : std::filesystem::directory_iterator(intact)) {
    for (int damage = 0; damage < 6 && file.file_size() > 0; ++damage) {
      database.reset();
      std::filesystem::remove_all(index_directory);
      std::filesystem::copy(intact, index_directory);
      const Path path = index_directory / Path(file.path().filename());
      Bytes content = read_file(path);
      content[random() % content.size()] ^= 4;
      write_file(path, damage == 0 ? content.substr(0, content.size() / 2) : content);
      if (damage == 1) {
        std::filesystem::remove(path);
      }

      reopen();
      database->apply_change({.added_unopened = ids});
      for (uint32_t number = 0; number < 2000; number += 13) {
        try {
          ASSERT_EQ(read_chunk(database->open_reader(), number), std::to_string(number)) << path;
        } catch (const Error& error) {
          ASSERT_EQ(error.get_code(), ErrorCode::unavailable);
          ASSERT_FALSE(database->index_more_segments());
          ASSERT_EQ(read_chunk(database->open_reader(), number), std::to_string(number)) << path;
          ++refusal_count;
        }
      }
    }
  }
  EXPECT_GT(refusal_count, 0);
}

TEST_F(ChunkIndexTest, AnOpenReaderKeepsRemovedAndDeletedChunks) {
  const std::vector<SegmentId> ids = add_segments(8);
  const ObjectReader old_reader = database->open_reader();
  const DeletedEntries deleted{ids[1], Roaring::bitmapOf(1, 5)};
  database->replace_segments({ids.data(), 1}, {}, {&deleted, 1});
  files.store.remove(ids[0]);
  for (const uint32_t number : {5, 105}) {
    EXPECT_EQ(read_chunk(old_reader, number), std::to_string(number));
    EXPECT_EQ(read_chunk(database->open_reader(), number), std::nullopt);
  }
  EXPECT_EQ(database->open_reader().list_stored_entries(ids[1]).cardinality(), 99);
}

TEST_F(ChunkIndexTest, MatchesAModelUnderRandomChangesAndRestarts) {
  constexpr uint32_t kChunkCount = 60;
  struct ModelSegment {
    std::vector<uint32_t> numbers;
    Roaring deleted_indexes;
  };
  std::mt19937_64 random(2);
  std::map<SegmentId, ModelSegment> model;
  for (int step = 0; step < 150; ++step) {
    const bool restarts = random() % 12 == 0;
    std::vector<SegmentId> removed;
    std::erase_if(model, [&](const auto& entry) {
      return random() % 6 == 0 && (removed.push_back(entry.first), true);
    });
    std::vector<SegmentId> unopened;
    if (restarts) {
      reopen();
      std::ranges::copy(std::views::keys(model), std::back_inserter(unopened));
    }
    std::vector<uint32_t> numbers(8);
    std::ranges::generate(numbers, [&] { return random() % kChunkCount; });
    const SegmentPointer added = write_segment(numbers);
    model[added->get_id()] = {numbers};
    std::vector<DeletedEntries> deleted;
    std::set<uint32_t> live;
    for (auto& [id, segment] : model) {
      segment.deleted_indexes.add(random() % numbers.size());
      deleted.push_back({id, segment.deleted_indexes});
      for (EntryIndex index = 0; index < numbers.size(); ++index) {
        if (!segment.deleted_indexes.contains(index)) {
          live.insert(segment.numbers[index]);
        }
      }
    }
    database->apply_change({removed, {&added, 1}, unopened, deleted});
    database->save_chunk_index();
    for (const SegmentId& id : removed) {
      files.store.remove(id);
    }

    for (uint32_t number = 0; number < kChunkCount; ++number) {
      ASSERT_EQ(read_chunk(database->open_reader(), number),
                live.contains(number) ? std::optional(std::to_string(number)) : std::nullopt)
          << step;
    }
  }
}

TEST_F(ChunkIndexTest, ReadersNeverMissAChunkDuringMergesAndSaves) {
  std::vector<uint32_t> numbers(50);
  std::iota(numbers.begin(), numbers.end(), 0);
  SegmentPointer current = write_segment(numbers);
  database->add_segments({&current, 1});
  std::vector<std::jthread> threads;
  threads.reserve(3);
  for (int count = 0; count < 2; ++count) {
    threads.emplace_back([&](const std::stop_token& stop_token) {
      for (uint32_t number = 0; !stop_token.stop_requested(); number = (number + 1) % 50) {
        ASSERT_EQ(read_chunk(database->open_reader(), number), std::to_string(number));
      }
    });
  }
  threads.emplace_back([&](const std::stop_token& stop_token) {
    while (sleep_unless_stopped(stop_token, Milliseconds(1))) {
      database->save_chunk_index();
    }
  });
  for (uint32_t step = 0; step < 200; ++step) {
    const SegmentId previous_id = current->get_id();
    current = write_segment(numbers);
    database->replace_segments({&previous_id, 1}, {&current, 1});
    files.store.remove(previous_id);
    const SegmentPointer other = write_segment({1000 + step});
    database->add_segments({&other, 1});
  }
}

}  // namespace
}  // namespace weir::storage
