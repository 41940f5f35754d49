#include "client/host_store/stored_chunks.h"

#include <algorithm>

#include "git/chunking/chunk.h"
#include "platform/file_status.h"
#include "platform/links.h"
#include "util/codec.h"

namespace weir::client {
namespace {

constexpr std::string_view kBlobDirectoryName = "blobs";

Path get_chunk_file_name(const git::ObjectId& id) {
  const std::string hex = id.to_hex();
  return fmt::format("chunks/{}/{}", hex.front(), hex);
}

// The extension .ranges names a list of varints: the offset of the first chunk in the pack, and
// each chunk's size.
Path get_file_name(const git::ObjectId& blob_id, std::string_view extension) {
  return fmt::format("{}/{}{}", kBlobDirectoryName, blob_id, extension);
}

}  // namespace

bool StoredChunks::try_read_chunk(const git::ObjectId& id, Bytes& encoded) const {
  return directory_.try_read_file(get_chunk_file_name(id), encoded) ||
         std::ranges::any_of(find_locations(id), [&](const Location& location) {
           return try_read_packed_chunk(location, encoded);
         });
}

bool StoredChunks::has_chunks(std::span<const git::ChunkReference> chunks) const {
  return std::ranges::all_of(chunks, [&](const git::ChunkReference& chunk) {
    return !find_locations(chunk.id).empty() || directory_.has_file(get_chunk_file_name(chunk.id));
  });
}

void StoredChunks::add_chunk(const git::ObjectId& id, ByteView encoded) {
  directory_.add_file(get_chunk_file_name(id), encoded);
}

void StoredChunks::refresh_packs(git::HashAlgorithm algorithm) {
  const std::scoped_lock lock(mutex_);
  if (!blob_changes_.check_for_change(directory_.get_path(kBlobDirectoryName))) {
    return;
  }
  absl::flat_hash_set<git::ObjectId> blob_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_.get_path(kBlobDirectoryName), error);
       entry != end(entry); entry.increment(error)) {
    const auto id = git::ObjectId::try_parse_hex(entry->path().stem().string());
    if (id && id->get_algorithm() == algorithm && entry->path().extension() == ".ranges") {
      blob_ids.insert(*id);
    }
  }
  if (indexed_blobs_.size() > 2 * blob_ids.size()) {
    indexed_blobs_.clear();
    locations_.clear();
  }
  for (const git::ObjectId& blob_id : blob_ids) {
    if (indexed_blobs_.insert(blob_id).second) {
      for (const PackedChunk& chunk : list_packed_chunks(blob_id)) {
        locations_[chunk.id].emplace_back(blob_id, chunk);
      }
    }
  }
}

std::optional<git::Manifest> StoredChunks::find_manifest(const git::ObjectId& blob_id) const {
  Bytes encoded;
  try {
    if (directory_.try_read_file(get_file_name(blob_id, ".manifest"), encoded)) {
      return git::Manifest::decode(blob_id.get_algorithm(), encoded);
    }
  } catch (const Error&) {
    remove_blob(blob_id);
  }
  return std::nullopt;
}

void StoredChunks::add_manifest(const git::ObjectId& blob_id, const git::Manifest& manifest) {
  directory_.add_file(get_file_name(blob_id, ".manifest"), manifest.encode());
}

PackPointer StoredChunks::open_pack(const git::ObjectId& blob_id) const {
  try {
    auto pack = std::make_shared<Pack>(directory_.get_path(get_file_name(blob_id, ".pack")),
                                       blob_id.get_algorithm());
    pack->get_index().verify_checksum();
    const bool holds_only_blob =
        pack->get_index().get_entry_count() == 1 && pack->get_index().get_id(0) == blob_id;
    return holds_only_blob ? pack : nullptr;
  } catch (const Error&) {
    return nullptr;
  }
}

void StoredChunks::add_pack(const git::ObjectId& blob_id, const Path& pack_path,
                            uint64_t chunks_offset, std::span<const uint32_t> encoded_sizes) {
  Bytes ranges;
  Encoder encoder(ranges);
  encoder.write_varint(chunks_offset);
  for (const uint32_t size : encoded_sizes) {
    encoder.write_varint(size);
  }
  if (directory_.add_link(get_file_name(blob_id, ".pack"), pack_path) &&
      directory_.add_link(get_file_name(blob_id, ".idx"),
                          Path(pack_path).replace_extension(".idx"))) {
    directory_.add_file(get_file_name(blob_id, ".ranges"), ranges);
  }
}

void StoredChunks::update_pack_path(const git::ObjectId& blob_id, const Path& pack_path) {
  for (const char* extension : {".pack", ".idx"}) {
    const Path name = get_file_name(blob_id, extension);
    if (try_get_entry_type(directory_.get_path(name)) == FileType::link &&
        !directory_.is_shared(name)) {
      directory_.add_link(name, Path(pack_path).replace_extension(extension));
    }
  }
}

void StoredChunks::release_pack(const git::ObjectId& blob_id) {
  if (directory_.is_shared(get_file_name(blob_id, ".pack"))) {
    return;
  }
  directory_.remove(get_file_name(blob_id, ".file"));
  refresh_packs(blob_id.get_algorithm());
  absl::flat_hash_map<git::ObjectId, bool> is_shared_by_blob;
  const auto is_shared = [&](const Location& location) {
    const auto [entry, is_new] = is_shared_by_blob.try_emplace(location.first);
    if (is_new) {
      entry->second = directory_.is_shared(get_file_name(location.first, ".pack"));
    }
    return entry->second;
  };
  std::vector<PackedChunk> chunks = list_packed_chunks(blob_id);
  const size_t shared_count = std::erase_if(chunks, [&](const PackedChunk& chunk) {
    return std::ranges::any_of(find_locations(chunk.id), is_shared);
  });
  if (shared_count < chunks.size()) {
    return;
  }
  for (const PackedChunk& chunk : chunks) {
    if (Bytes encoded; try_read_packed_chunk({blob_id, chunk}, encoded)) {
      add_chunk(chunk.id, encoded);
    }
  }
  for (const char* extension : {".ranges", ".idx", ".pack"}) {
    directory_.remove(get_file_name(blob_id, extension));
  }
}

void StoredChunks::remove_blob(const git::ObjectId& blob_id) const {
  for (const char* extension : {".ranges", ".idx", ".pack", ".file", ".manifest"}) {
    directory_.remove(get_file_name(blob_id, extension));
  }
}

void StoredChunks::remove_blob_unless_shared(const git::ObjectId& blob_id) const {
  if (!directory_.is_shared(get_file_name(blob_id, ".pack"))) {
    remove_blob(blob_id);
  }
}

std::optional<File> StoredChunks::open_reflink(const git::ObjectId& blob_id) const {
  return File::try_open(directory_.get_path(get_file_name(blob_id, ".file")), OpenMode::read);
}

void StoredChunks::add_reflink(const git::ObjectId& blob_id, const File& file) {
  directory_.add_file(get_file_name(blob_id, ".file"), [&](File& copy) {
    if (!try_reflink_file(file, copy)) {
      throw Error(ErrorCode::io_failure, "cannot reflink a working-tree file");
    }
  });
}

std::vector<StoredChunks::PackedChunk> StoredChunks::list_packed_chunks(
    const git::ObjectId& blob_id) const {
  std::vector<PackedChunk> chunks;
  try {
    // Indexing must not change the eviction order, so these reads do not update the mtimes.
    const Bytes ranges = read_file(directory_.get_path(get_file_name(blob_id, ".ranges")));
    const Bytes manifest = read_file(directory_.get_path(get_file_name(blob_id, ".manifest")));
    Decoder decoder(ranges, "chunk ranges");
    uint64_t offset = decoder.read_varint();
    for (const auto& chunk : git::Manifest::decode(blob_id.get_algorithm(), manifest).chunks) {
      const uint64_t size = std::min(decoder.read_varint(), git::kMaxEncodedChunkBytes);
      chunks.push_back({chunk.id, offset, static_cast<uint32_t>(size)});
      offset += size;
    }
  } catch (const Error&) {
    chunks.clear();
  }
  return chunks;
}

std::vector<StoredChunks::Location> StoredChunks::find_locations(const git::ObjectId& id) const {
  const std::scoped_lock lock(mutex_);
  const auto locations = locations_.find(id);
  return locations == locations_.end() ? std::vector<Location>() : locations->second;
}

bool StoredChunks::try_read_packed_chunk(const Location& location, Bytes& encoded) const {
  const auto& [blob_id, chunk] = location;
  const size_t start = encoded.size();
  try {
    const File file =
        File::open(directory_.get_path(get_file_name(blob_id, ".pack")), OpenMode::read);
    encoded.resize(start + chunk.size);
    file.read_at(chunk.offset, MutableByteView(encoded).subspan(start));
    return true;
  } catch (const Error&) {
    encoded.resize(start);
    return false;
  }
}

}  // namespace weir::client
