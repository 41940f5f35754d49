#include "storage/chunk_reader.h"

#include "git/chunking/chunk.h"
#include "util/error.h"

namespace weir::storage {

git::Manifest read_manifest(const ObjectReader& reader, Ordinal ordinal) {
  const EntryLocation location = reader.locate(ordinal);
  if (location.get_entry().kind != EntryKind::manifest) {
    throw Error(ErrorCode::invalid_input, "object {} is not a chunked blob",
                reader.get_id(ordinal));
  }
  return read_entry_manifest(*location.segment, location.index);
}

std::vector<git::ObjectId> list_chunk_ids(std::span<const git::ChunkReference> chunks) {
  std::vector<git::ObjectId> ids(chunks.size());
  std::ranges::transform(chunks, ids.begin(), &git::ChunkReference::id);
  return ids;
}

std::vector<Ordinal> get_chunk_ordinals(const ObjectReader& reader,
                                        std::span<const git::ObjectId> chunk_ids) {
  std::vector<Ordinal> ordinals;
  ordinals.reserve(chunk_ids.size());
  for (const std::optional<Ordinal>& ordinal : reader.find_chunks(chunk_ids)) {
    if (!ordinal) {
      throw Error(ErrorCode::not_found, "chunk {} is not in the repository",
                  chunk_ids[ordinals.size()]);
    }
    ordinals.push_back(*ordinal);
  }
  return ordinals;
}

std::vector<EntryLocation> locate_chunks(const ObjectReader& reader,
                                         std::span<const git::ObjectId> chunk_ids) {
  std::vector<EntryLocation> locations;
  locations.reserve(chunk_ids.size());
  for (const Ordinal ordinal : get_chunk_ordinals(reader, chunk_ids)) {
    locations.push_back(reader.locate(ordinal));
  }
  return locations;
}

std::vector<EntryLocation> locate_chunks(const ObjectReader& reader,
                                         const git::Manifest& manifest) {
  return locate_chunks(reader, list_chunk_ids(manifest.chunks));
}

void read_encoded_chunks(std::span<const EntryLocation> chunks,
                         absl::FunctionRef<void(const EntryLocation&, ByteView)> visit) {
  while (!chunks.empty()) {
    const Segment& segment = *chunks.front().segment;
    EntryRange range{chunks.front().index, chunks.front().index};
    while (!chunks.empty() && chunks.front().segment == &segment &&
           chunks.front().index == range.end) {
      ++range.end;
      chunks = chunks.subspan(1);
    }
    segment.read_each_entry(
        range, [&](EntryIndex index, ByteView bytes) { visit({&segment, index}, bytes); });
  }
}

Bytes read_chunked_content(const ObjectReader& staged, const ObjectReader& existing,
                           const git::Manifest& manifest) {
  std::vector<EntryLocation> locations;
  locations.reserve(manifest.chunks.size());
  for (const git::ChunkReference& chunk : manifest.chunks) {
    const ObjectReader& reader = staged.find_chunk(chunk.id) ? staged : existing;
    locations.push_back(locate_chunks(reader, {&chunk.id, 1}).front());
  }
  Bytes content;
  content.reserve(manifest.compute_blob_size());
  MemorySink output(content);
  write_decoded_chunks(locations, output);
  return content;
}

void write_decoded_chunks(std::span<const EntryLocation> chunks, Sink& output) {
  Bytes content;
  read_encoded_chunks(chunks, [&](const EntryLocation& location, ByteView encoded) {
    content.resize(location.get_entry().content_size);
    if (!git::try_decode_chunk(encoded, content)) {
      throw Error(ErrorCode::corruption, "entry {} of segment {} is not a valid chunk",
                  location.index, location.segment->get_id());
    }
    output.write(content);
  });
}

}  // namespace weir::storage
