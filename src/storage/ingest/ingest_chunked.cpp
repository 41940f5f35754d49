#include "storage/ingest/ingest_chunked.h"

#include <libdeflate.h>

#include "storage/chunk_reader.h"
#include "storage/ingest/push_output.h"
#include "util/error.h"
#include "util/ordered_stages.h"

namespace weir::storage {
namespace {

constexpr size_t kChunksPerBatch = 8;
// One thread hashes, and the others read and inflate ahead of it.
constexpr size_t kVerificationThreadCount = 6;

std::vector<EntryLocation> locate_uploaded_chunks(const ObjectReader& reader,
                                                  const git::ChunkedBlob& blob,
                                                  ObjectSet& dependencies) {
  std::vector<EntryLocation> locations;
  for (const git::ChunkReference& chunk : blob.manifest.chunks) {
    const std::optional<Ordinal> ordinal = reader.find_chunk(chunk.id);
    if (!ordinal) {
      throw Error(ErrorCode::conflict, "chunk {} of blob {} has not been uploaded", chunk.id,
                  blob.id);
    }
    if (reader.get_size(*ordinal) != chunk.size) {
      throw Error(ErrorCode::invalid_input, "chunk {} has {} bytes, not {}", chunk.id,
                  reader.get_size(*ordinal), chunk.size);
    }
    dependencies.add(*ordinal);
    locations.push_back(reader.locate(*ordinal));
  }
  return locations;
}

void verify_blob(const git::ChunkedBlob& blob, std::span<const EntryLocation> chunks) {
  git::Hasher hasher(blob.id.get_algorithm(), git::ObjectType::blob,
                     blob.manifest.compute_blob_size());
  uint32_t adler32 = 1;
  run_ordered_stages<Bytes>(
      (chunks.size() + kChunksPerBatch - 1) / kChunksPerBatch, kVerificationThreadCount,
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
  if (hasher.finish() != blob.id || adler32 != blob.manifest.adler32) {
    throw Error(ErrorCode::invalid_input, "the chunks of blob {} do not match its id or checksum",
                blob.id);
  }
}

void check_blob_size(const git::ChunkedBlob& blob, const IngestOptions& options) {
  const uint64_t size = blob.manifest.compute_blob_size();
  if (size > options.limits.max_blob_bytes) {
    throw Error(ErrorCode::limit_exceeded, "blob {} has {} bytes, above the limit of {}", blob.id,
                size, options.limits.max_blob_bytes);
  }
  if (size <= options.max_unchunked_blob_bytes) {
    throw Error(ErrorCode::invalid_input, "blob {} has {} bytes; a chunked blob has more than {}",
                blob.id, size, options.max_unchunked_blob_bytes);
  }
}

}  // namespace

IngestedPack ingest_chunks(SegmentStore& store, const ObjectReader& reader,
                           ChunkSupplier read_chunk, const IngestOptions& options) {
  PushOutput output(store, reader, options);
  Bytes content;
  while (read_chunk(content)) {
    const git::ChunkView chunk{git::compute_chunk_id(reader.get_algorithm(), content), content};
    output.add_chunks({&chunk, 1});
  }
  return output.finish();
}

IngestedPack ingest_manifests(SegmentStore& store, const ObjectReader& reader,
                              std::span<const git::ChunkedBlob> blobs,
                              const IngestOptions& options) {
  PushOutput output(store, reader, options);
  ObjectSet dependencies;
  absl::flat_hash_set<git::ObjectId> ids;
  for (const git::ChunkedBlob& blob : blobs) {
    if (!ids.insert(blob.id).second) {
      throw Error(ErrorCode::invalid_input, "blob {} is listed twice", blob.id);
    }
    check_blob_size(blob, options);
    verify_blob(blob, locate_uploaded_chunks(reader, blob, dependencies));
    if (const std::optional<Ordinal> existing = reader.find(blob.id)) {
      if (!has_same_content(reader, *existing, blob.manifest)) {
        throw_hash_collision(blob.id);
      }
      dependencies.add(*existing);
    } else {
      output.get_writer().add_entry(
          {blob.id, git::ObjectType::blob, blob.manifest.compute_blob_size()}, EntryKind::manifest,
          blob.manifest.encode());
    }
  }
  output.add_dependencies(dependencies);
  return output.finish();
}

}  // namespace weir::storage
