#include "storage/ingest/ingest_chunked.h"

#include "storage/ingest/push_output.h"
#include "util/error.h"

namespace weir::storage {
namespace {

// Manifests may repeat a chunk, so their own size does not bound the bytes to hash.
void check_blob_sizes(std::span<const git::ChunkedBlob> blobs, const IngestOptions& options) {
  const uint64_t limit = options.limits.max_blob_bytes + options.limits.inflation_allowance_bytes;
  uint64_t total_bytes = 0;
  for (const git::ChunkedBlob& blob : blobs) {
    const uint64_t size = blob.manifest.compute_blob_size();
    check_chunked_blob_size(blob.id, size, options);
    total_bytes += size;
  }
  if (total_bytes > limit) {
    throw Error(ErrorCode::limit_exceeded,
                "the blobs of one request have {} bytes, above the limit of {}", total_bytes,
                limit);
  }
}

}  // namespace

void check_chunked_blob_size(const git::ObjectId& id, uint64_t size, const IngestOptions& options) {
  if (size > options.limits.max_blob_bytes) {
    throw Error(ErrorCode::limit_exceeded, "blob {} has {} bytes, above the limit of {}", id, size,
                options.limits.max_blob_bytes);
  }
  if (size <= options.max_unchunked_blob_bytes) {
    throw Error(ErrorCode::invalid_input, "blob {} has {} bytes; a chunked blob has more than {}",
                id, size, options.max_unchunked_blob_bytes);
  }
}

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
                              BlobVerifier& verifier, std::span<const git::ChunkedBlob> blobs,
                              const IngestOptions& options) {
  check_blob_sizes(blobs, options);
  PushOutput output(store, reader, options);
  ObjectSet dependencies;
  absl::flat_hash_set<git::ObjectId> ids;
  for (const git::ChunkedBlob& blob : blobs) {
    if (!ids.insert(blob.id).second) {
      throw Error(ErrorCode::invalid_input, "blob {} is listed twice", blob.id);
    }
    dependencies |= verifier.verify_blob(reader, blob);
    const std::optional<Ordinal> existing = reader.find(blob.id);
    if (existing && output.try_reuse_object(*existing, [&] {
          return has_same_content(reader, *existing, blob.manifest);
        })) {
      dependencies.add(*existing);
    } else {
      output.use_writer([&](SegmentWriter& writer) {
        writer.add_entry({blob.id, git::ObjectType::blob, blob.manifest.compute_blob_size()},
                         EntryKind::manifest, blob.manifest.encode());
      });
    }
  }
  output.add_dependencies(dependencies);
  return output.finish();
}

}  // namespace weir::storage
