// Reading the chunks of large blobs.

#pragma once

#include "storage/object_reader.h"

namespace weir::storage {

// Throws invalid_input unless the object is a chunked blob.
git::Manifest read_manifest(const ObjectReader& reader, Ordinal ordinal);

std::vector<git::ObjectId> list_chunk_ids(std::span<const git::ChunkReference> chunks);

// These throw not_found.
std::vector<Ordinal> get_chunk_ordinals(const ObjectReader& reader,
                                        std::span<const git::ObjectId> chunk_ids);
std::vector<EntryLocation> locate_chunks(const ObjectReader& reader,
                                         std::span<const git::ObjectId> chunk_ids);
std::vector<EntryLocation> locate_chunks(const ObjectReader& reader, const git::Manifest& manifest);

// Passes the encoded bytes of each chunk to `visit`, in order. Neighbours are read together.
void read_encoded_chunks(std::span<const EntryLocation> chunks,
                         absl::FunctionRef<void(const EntryLocation&, ByteView)> visit);

// Returns the content of a blob, each of whose chunks is in `staged` or else in `existing`.
Bytes read_chunked_content(const ObjectReader& staged, const ObjectReader& existing,
                           const git::Manifest& manifest);

// Writes the content of each chunk, in order, with one write() for each.
void write_decoded_chunks(std::span<const EntryLocation> chunks, Sink& output);

}  // namespace weir::storage
