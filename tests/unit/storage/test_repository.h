// Packs and repositories for the storage tests.

#pragma once

#include <map>
#include <random>

#include "git/delta.h"
#include "git/delta_resolver.h"
#include "git/pack_stream.h"
#include "storage/ingest/ingested_pack.h"
#include "storage/pack/pack_assembler.h"
#include "support/error_matchers.h"
#include "support/random_content.h"

namespace weir::storage {

using Contents = std::map<git::ObjectId, Bytes>;

class TestPack {
 public:
  explicit TestPack(git::HashAlgorithm algorithm = git::HashAlgorithm::sha1)
      : algorithm_(algorithm) {}

  git::ObjectId add(git::ObjectType type, const Bytes& content) {
    const git::ObjectId id = record(type, content);
    git::append_object_entry(entries_, type, content, git::kFastCompression);
    return id;
  }
  git::ObjectId add_blob(const Bytes& content) { return add(git::ObjectType::blob, content); }

  // An OFS_DELTA if the pack has the base already, else a REF_DELTA.
  git::ObjectId add_delta(git::ObjectType type, const Bytes& base, const Bytes& content) {
    const git::ObjectId base_id = git::hash_object(algorithm_, type, base);
    const Bytes delta = git::encode_delta(base, content, (2 * content.size()) + 64).value();
    const auto base_offset = offsets_.find(base_id);
    const uint64_t distance =
        base_offset == offsets_.end() ? 0 : entries_.size() - base_offset->second;
    const git::ObjectId id = record(type, content);
    if (distance == 0) {
      git::append_ref_delta_entry(entries_, base_id, delta);
    } else {
      git::append_offset_delta_entry(entries_, distance, delta);
    }
    return id;
  }

  git::ObjectId add_blob_delta(const Bytes& base, const Bytes& content) {
    return add_delta(git::ObjectType::blob, base, content);
  }

  const Contents& get_contents() const { return contents_; }

  Bytes encode() const {
    const Bytes pack = git::encode_pack_header(entry_count_) + entries_;
    return pack + Bytes(git::hash_bytes(algorithm_, pack).get_bytes());
  }

 private:
  git::ObjectId record(git::ObjectType type, const Bytes& content) {
    const git::ObjectId id = git::hash_object(algorithm_, type, content);
    offsets_.emplace(id, entries_.size());
    contents_.emplace(id, content);
    ++entry_count_;
    return id;
  }

  git::HashAlgorithm algorithm_;
  Bytes entries_;
  uint32_t entry_count_ = 0;
  std::map<git::ObjectId, uint64_t> offsets_;
  Contents contents_;
};

// `family_count` texts in `version_count` versions each. The families are interleaved, and each
// version is a delta against a random earlier one.
inline TestPack make_versioned_pack(uint64_t seed, size_t family_count, size_t version_count,
                                    git::HashAlgorithm algorithm = git::HashAlgorithm::sha1) {
  std::mt19937_64 random(seed);
  TestPack pack(algorithm);
  std::vector<std::vector<Bytes>> families(family_count);
  for (size_t version = 0; version < version_count; ++version) {
    for (std::vector<Bytes>& versions : families) {
      if (version == 0) {
        versions.push_back(generate_text(random(), 2000));
        pack.add_blob(versions.back());
        continue;
      }
      const Bytes base = versions[random() % versions.size()];
      versions.push_back(Bytes(base).insert(random() % base.size(), generate_text(random(), 40)));
      pack.add_blob_delta(base, versions.back());
    }
  }
  return pack;
}

struct TestRepository {
  explicit TestRepository(git::HashAlgorithm algorithm = git::HashAlgorithm::sha1,
                          std::shared_ptr<RemoteRangeReader> remote_reader = nullptr,
                          const CacheOptions& cache_options = {})
      : caches(std::make_shared<StorageCaches>(cache_options)),
        store(directory.get_path(), algorithm, caches, std::move(remote_reader)),
        database(algorithm) {}

  IngestedPack ingest(ByteView pack, const IngestOptions& options = {}) {
    MemorySource source(pack);
    return ingest_pack(store, database.open_reader(), source, options);
  }

  std::vector<SegmentPointer> push(const TestPack& pack, const IngestOptions& options = {}) {
    std::vector<SegmentPointer> segments = ingest(pack.encode(), options).get_segments();
    for (const SegmentPointer& segment : segments) {
      segment->make_durable();
    }
    database.add_segments(segments);
    return segments;
  }

  Bytes read(const git::ObjectId& id) const {
    const ObjectReader reader = database.open_reader();
    return *reader.read_content(reader.get_ordinal(id));
  }

  ObjectSet find_ordinals(const Contents& contents) const {
    ObjectSet ordinals;
    for (const auto& [id, content] : contents) {
      ordinals.add(database.open_reader().get_ordinal(id));
    }
    return ordinals;
  }

  size_t count_files() const {
    return std::distance(std::filesystem::directory_iterator(directory.get_path()), {});
  }

  TemporaryDirectory directory;
  std::shared_ptr<StorageCaches> caches;
  SegmentStore store;
  ObjectDatabase database;
};

// Resolves self-contained entries, and fails the test if an object occurs twice.
inline Contents resolve_contents(ByteView entries, const git::ResolveOptions& options = {}) {
  Contents contents;
  git::resolve_run(entries, options, [&](const git::ResolvedObject& object) {
    EXPECT_TRUE(contents.emplace(object.id, object.content).second) << object.id.to_hex();
  });
  return contents;
}

inline Bytes assemble_entries(const PackAssembler& assembler) {
  Bytes entries;
  MemorySink sink(entries);
  assembler.write_entries(sink);
  return entries;
}

}  // namespace weir::storage
