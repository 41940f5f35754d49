// Ingest of large blobs that the client has cut into chunks. The two steps are committed apart, so
// an interrupted upload keeps its chunks. Garbage collection deletes chunks that no blob came to
// use.

#pragma once

#include "storage/ingest/blob_verifier.h"
#include "storage/ingest/ingested_pack.h"

namespace weir::storage {

// Throws limit_exceeded if `size` is above the limit for a blob, and invalid_input if it is too
// small to be chunked.
void check_chunked_blob_size(const git::ObjectId& id, uint64_t size, const IngestOptions& options);

// Stores the content of the next chunk in `content`. Returns false at the end.
using ChunkSupplier = absl::FunctionRef<bool(Bytes& content)>;

// Stages the chunks that the repository lacks. It computes their ids and encodes them itself, so
// nothing that the client says about a chunk is trusted.
IngestedPack ingest_chunks(SegmentStore& store, const ObjectReader& reader,
                           ChunkSupplier read_chunk, const IngestOptions& options);

// Hashes the existing chunks of each blob and stages its manifest. Throws conflict if a chunk is
// absent, and invalid_input if the chunks are not the blob or the blob is too small to be chunked.
IngestedPack ingest_manifests(SegmentStore& store, const ObjectReader& reader,
                              BlobVerifier& verifier, std::span<const git::ChunkedBlob> blobs,
                              const IngestOptions& options);

}  // namespace weir::storage
