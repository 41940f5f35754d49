#include "storage/ingest/blob_verifier.h"

#include <libdeflate.h>

#include "platform/ordered_stages.h"
#include "storage/chunk_reader.h"
#include "storage/ingest/collision_detection.h"
#include "util/error.h"

namespace weir::storage {
namespace {

constexpr size_t kChunksPerBatch = 16;
constexpr uint64_t kHasherBytes = 8 * kKibibyte;
// These threads read and inflate ahead of the hash.
constexpr size_t kReaderThreadCount = 3;

std::vector<EntryLocation> locate_uploaded_chunks(const ObjectReader& reader,
                                                  const git::BlobPrefix& prefix,
                                                  ObjectSet& chunk_ordinals) {
  std::vector<EntryLocation> locations;
  uint64_t prefix_size = 0;
  for (const std::optional<Ordinal>& ordinal : reader.find_chunks(list_chunk_ids(prefix.chunks))) {
    const git::ChunkReference& chunk = prefix.chunks[locations.size()];
    if (!ordinal) {
      throw Error(ErrorCode::conflict, "chunk {} of blob {} has not been uploaded", chunk.id,
                  prefix.id);
    }
    const uint64_t size = locations.emplace_back(reader.locate(*ordinal)).get_entry().content_size;
    if (size != chunk.size) {
      throw Error(ErrorCode::invalid_input, "chunk {} has {} bytes, not {}", chunk.id, size,
                  chunk.size);
    }
    prefix_size += chunk.size;
    chunk_ordinals.add(*ordinal);
  }
  if (prefix_size > prefix.blob_size) {
    throw Error(ErrorCode::invalid_input, "blob {} has {} bytes, but its chunks have {}", prefix.id,
                prefix.blob_size, prefix_size);
  }
  return locations;
}

void hash_chunks(std::span<const EntryLocation> chunks, Sink& hasher, uint32_t& adler32) {
  run_ordered_stages<Bytes>(
      (chunks.size() + kChunksPerBatch - 1) / kChunksPerBatch, kReaderThreadCount,
      [&](size_t batch, Bytes& content) {
        const std::span<const EntryLocation> rest = chunks.subspan(batch * kChunksPerBatch);
        content.clear();
        MemorySink sink(content);
        write_decoded_chunks(rest.first(std::min(rest.size(), kChunksPerBatch)), sink);
      },
      {[&](const Bytes& content) {
         adler32 = libdeflate_adler32(adler32, content.data(), content.size());
       },
       [&](const Bytes& content) { hasher.write(content); }});
}

bool starts_with(std::span<const git::ChunkReference> chunks,
                 std::span<const git::ChunkReference> prefix) {
  return prefix.size() <= chunks.size() && std::ranges::equal(chunks.first(prefix.size()), prefix);
}

}  // namespace

void BlobVerifier::hash_prefix(const ObjectReader& reader, const git::BlobPrefix& prefix) {
  const std::shared_ptr<const HashState> state = open_state(prefix);
  const std::scoped_lock lock(state->mutex);
  // A repeated request may arrive after a later one.
  if (!state->hasher || state->blob_size != prefix.blob_size ||
      !starts_with(state->manifest.chunks, prefix.chunks)) {
    advance_state(reader, prefix, *state);
  }
}

ObjectSet BlobVerifier::verify_blob(const ObjectReader& reader, const git::ChunkedBlob& blob) {
  const git::BlobPrefix whole{blob.id, blob.manifest.compute_blob_size(), blob.manifest.chunks};
  const std::shared_ptr<const HashState> state = open_state(whole);
  const std::scoped_lock lock(state->mutex);
  ObjectSet chunk_ordinals = advance_state(reader, whole, *state);
  states_.erase(blob.id);
  if (std::exchange(state->hasher, nullptr)->finish() != blob.id ||
      state->manifest != blob.manifest) {
    throw Error(ErrorCode::invalid_input, "the chunks of blob {} do not match its id or checksum",
                blob.id);
  }
  return chunk_ordinals;
}

std::shared_ptr<const BlobVerifier::HashState> BlobVerifier::open_state(
    const git::BlobPrefix& prefix) {
  const std::scoped_lock lock(open_mutex_);
  std::shared_ptr<const HashState> state = states_.find(prefix.id);
  if (!state) {
    state = std::make_shared<HashState>();
  }
  states_.insert(prefix.id, state,
                 kHasherBytes + (prefix.chunks.size() * sizeof(git::ChunkReference)));
  return state;
}

ObjectSet BlobVerifier::advance_state(const ObjectReader& reader, const git::BlobPrefix& prefix,
                                      const HashState& state) {
  ObjectSet chunk_ordinals;
  const std::vector<EntryLocation> locations =
      locate_uploaded_chunks(reader, prefix, chunk_ordinals);
  std::unique_ptr<git::BlobHasher> hasher = std::move(state.hasher);
  if (!hasher || state.blob_size != prefix.blob_size ||
      !starts_with(prefix.chunks, state.manifest.chunks)) {
    hasher = make_checking_hasher(prefix.id.get_algorithm(), prefix.blob_size);
    state.blob_size = prefix.blob_size;
    state.manifest = {};
  }
  hash_chunks(std::span(locations).subspan(state.manifest.chunks.size()), *hasher,
              state.manifest.adler32);
  state.manifest.chunks = prefix.chunks;
  state.hasher = std::move(hasher);
  return chunk_ordinals;
}

}  // namespace weir::storage
