#include "client/store/object_copier.h"

#include <libdeflate.h>

#include <algorithm>

#include "git/chunking/chunk.h"
#include "util/error.h"

namespace weir::client {
namespace {

std::vector<git::PackIndexEntry> list_by_offset(const git::PackIndex& index) {
  index.verify_checksum();  // The CRC of an entry does not cover its id.
  std::vector<git::PackIndexEntry> entries(index.get_entry_count());
  for (uint32_t position = 0; position < entries.size(); ++position) {
    entries[position] = {index.get_id(position), index.get_crc(position),
                         index.get_offset(position)};
  }
  std::ranges::sort(entries, {}, &git::PackIndexEntry::offset);
  return entries;
}

// Makes an OFS_DELTA name its base by id, since offsets change in the copy.
void convert_to_ref_delta(git::EntryHeader& header, uint64_t offset,
                          std::span<const git::PackIndexEntry> entries) {
  const uint64_t base_offset = offset - header.base_distance;
  const auto base =
      std::ranges::lower_bound(entries, base_offset, {}, &git::PackIndexEntry::offset);
  if (base == entries.end() || base->offset != base_offset) {
    throw Error(ErrorCode::corruption, "the delta at pack offset {} has no base", offset);
  }
  header.type = git::EntryType::ref_delta;
  header.base_id = base->id;
}

// zlib takes about 20 s for each incompressible GB, and the chunk encoding only copies it.
void write_as_encoded_chunks(const ObjectStore& store, const git::ObjectId& id, Sink& output) {
  uint32_t adler32 = 1;
  Bytes encoded;
  CallbackSink encoder([&](ByteView content) {
    for (size_t offset = 0; offset < content.size(); offset += git::kMaxChunkBytes) {
      const ByteView piece = content.substr(offset, git::kMaxChunkBytes);
      adler32 = libdeflate_adler32(adler32, piece.data(), piece.size());
      encoded.clear();
      git::append_encoded_chunk(encoded, piece);
      output.write(encoded);
    }
  });
  output.write(git::kZlibStreamHeader);
  store.read_to_sink(id, encoder);
  output.write(git::encode_zlib_stream_trailer(adler32));
}

}  // namespace

git::ObjectType ObjectCopier::copy_object(const git::ObjectId& id) {
  const git::ObjectHeader header = read_header(id);
  get_writer(header.type).append_streamed_entry([&](Sink& output) {
    Bytes entry_header;
    git::append_entry_header(entry_header, {git::to_entry_type(header.type), header.size});
    output.write(entry_header);
    if (header.size > git::kMaxUnchunkedBlobBytes) {
      write_as_encoded_chunks(store_, id, output);
    } else {
      git::Deflater deflater(output, git::kFastCompression);
      store_.read_to_sink(id, deflater);
      deflater.finish();
    }
    return id;
  });
  return header.type;
}

void ObjectCopier::copy_pack(const Pack& pack, const absl::flat_hash_set<git::ObjectId>& excluded) {
  const std::vector<git::PackIndexEntry> entries = list_by_offset(pack.get_index());
  for (size_t position = 0; position < entries.size(); ++position) {
    const auto& [id, crc, offset] = entries[position];
    if (excluded.contains(id)) {
      continue;
    }
    const uint64_t end =
        position + 1 < entries.size() ? entries[position + 1].offset : pack.get_data().size();
    const ByteView entry = pack.get_data_from(offset).substr(0, end - offset);
    if (git::compute_entry_crc(entry) != crc) {
      throw Error(ErrorCode::corruption, "the pack entry of {} does not match its checksum", id);
    }
    git::EntryHeader header = git::parse_entry_header(store_.get_algorithm(), entry);
    if (header.type == git::EntryType::offset_delta) {
      convert_to_ref_delta(header, offset, entries);
    }
    if (!header.is_delta()) {
      get_writer(header.get_object_type()).append_entry(id, entry);
    } else if (excluded.contains(header.base_id)) {
      copy_object(id);
    } else {
      Bytes delta;
      git::append_entry_header(delta, header);
      get_writer(read_header(id).type)
          .append_entry(id, delta.append(entry.substr(header.encoded_size)));
    }
  }
}

std::vector<Path> ObjectCopier::commit() {
  std::vector<Path> paths;
  for (std::optional<PackWriter>* writer : {&blob_writer_, &history_writer_}) {
    if (std::optional<Path> path = *writer ? (*writer)->commit() : std::nullopt) {
      paths.push_back(std::move(*path));
    }
  }
  return paths;
}

git::ObjectHeader ObjectCopier::read_header(const git::ObjectId& id) const {
  const std::optional<git::ObjectHeader> header = store_.try_read_header(id);
  if (!header) {
    throw Error(ErrorCode::not_found, "object {} is missing", id);
  }
  return *header;
}

PackWriter& ObjectCopier::get_writer(git::ObjectType type) {
  std::optional<PackWriter>& writer =
      type == git::ObjectType::blob ? blob_writer_ : history_writer_;
  return writer ? *writer : writer.emplace(destination_);
}

}  // namespace weir::client
