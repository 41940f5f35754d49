#include "client/large_files/import.h"

#include "client/large_files/blob_pack.h"
#include "client/store/staged_file.h"
#include "git/chunking/chunk.h"
#include "platform/ordered_stages.h"

namespace weir::client {
namespace {

// These threads read and compress.
constexpr size_t kThreadCount = 12;

// The pieces have a fixed size: only a push needs content-defined boundaries.
git::ObjectId import_file(const ObjectStore& store, const File& file, uint64_t size,
                          const std::optional<git::ObjectId>& promised_id,
                          absl::FunctionRef<void(uint64_t)> report_bytes) {
  StagedFile staged(store.get_directory() / "pack");
  BlobPack pack(staged.get_file(), store.get_algorithm(), size);
  git::Hasher hasher(store.get_algorithm(), git::ObjectType::blob, size);
  run_ordered_stages<ChunkBatch>(
      (size + git::kMaxChunkBytes - 1) / git::kMaxChunkBytes, kThreadCount,
      [&](size_t index, ChunkBatch& batch) {
        const uint64_t offset = index * git::kMaxChunkBytes;
        batch.content.resize(std::min(git::kMaxChunkBytes, size - offset));
        file.read_at(offset, batch.content);
        batch.encoded.clear();
        git::append_encoded_chunk(batch.encoded, batch.content);
      },
      {[&](const ChunkBatch& batch) {
         hasher.write(batch.content);
         report_bytes(batch.content.size());
       },
       [&](const ChunkBatch& batch) { pack.compute_checksums(batch); },
       [&](const ChunkBatch& batch) { pack.hash_encoded(batch); },
       [&](const ChunkBatch& batch) { pack.write_encoded(batch); }});
  const git::ObjectId id = hasher.finish();
  if (promised_id.value_or(id) == id && !store.contains(id)) {
    pack.publish(store, id, /*is_promisor=*/promised_id.has_value());
  }
  return id;
}

}  // namespace

git::ObjectId import_large_blob(const ObjectStore& store, const File& file, uint64_t size,
                                TransferProgress& progress) {
  progress.add_expected_content(size);
  return import_file(store, file, size, std::nullopt,
                     [&](uint64_t byte_count) { progress.add_finished_content(byte_count); });
}

void import_promised_large_blob(const ObjectStore& store, const File& file, uint64_t size,
                                const git::ObjectId& id) {
  import_file(store, file, size, id, [](uint64_t /*byte_count*/) {});
}

}  // namespace weir::client
