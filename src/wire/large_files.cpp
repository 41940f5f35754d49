#include "wire/large_files.h"

#include "git/chunking/chunk.h"
#include "wire/fields.h"

namespace weir::wire {

Bytes IdList::encode() const {
  Bytes message;
  Encoder encoder(message);
  write_header(encoder, algorithm);
  write_ids(encoder, ids);
  append_checksum(message);
  return message;
}

IdList IdList::decode(ByteView message, ErrorCode error_code) {
  Decoder decoder(message, "id list", error_code);
  IdList list{read_header(decoder)};
  list.ids = read_ids(decoder, list.algorithm);
  expect_checksum(decoder, message);
  return list;
}

Bytes BlobList::encode() const {
  Bytes message;
  Encoder encoder(message);
  write_header(encoder, algorithm);
  write_list(encoder, blobs, [&](const git::ChunkedBlob& blob) {
    encoder.write_raw(blob.id.get_bytes());
    encoder.write_string(blob.manifest.encode());
  });
  append_checksum(message);
  return message;
}

BlobList BlobList::decode(ByteView message, ErrorCode error_code) {
  Decoder decoder(message, "blob list", error_code);
  BlobList list{read_header(decoder)};
  list.blobs = read_list(decoder, [&] {
    const git::ObjectId id = read_id(decoder, list.algorithm);
    return git::ChunkedBlob{
        id, git::Manifest::decode(list.algorithm, decoder.read_string(), error_code)};
  });
  expect_checksum(decoder, message);
  return list;
}

Bytes encode_blob_prefix(const git::BlobPrefix& prefix) {
  Bytes message;
  Encoder encoder(message);
  write_header(encoder, prefix.id.get_algorithm());
  encoder.write_raw(prefix.id.get_bytes());
  encoder.write_varint(prefix.blob_size);
  encoder.write_string(git::Manifest{prefix.chunks}.encode());
  append_checksum(message);
  return message;
}

git::BlobPrefix decode_blob_prefix(ByteView message) {
  Decoder decoder(message, "blob prefix", ErrorCode::invalid_input);
  const git::HashAlgorithm algorithm = read_header(decoder);
  git::BlobPrefix prefix{
      read_id(decoder, algorithm), decoder.read_varint(),
      git::Manifest::decode(algorithm, decoder.read_string(), ErrorCode::invalid_input).chunks};
  expect_checksum(decoder, message);
  return prefix;
}

Bytes ChunkHeader::encode() const {
  Bytes header;
  Encoder encoder(header);
  encoder.write_fixed(content_size);
  encoder.write_fixed(encoded_size);
  return header;
}

ChunkHeader ChunkHeader::decode(Decoder& decoder) {
  const ChunkHeader header{decoder.read_fixed<uint32_t>(), decoder.read_fixed<uint32_t>()};
  if (header.content_size == 0 || header.content_size > git::kMaxChunkBytes ||
      header.encoded_size > git::kMaxEncodedChunkBytes) {
    decoder.fail(fmt::format("a chunk has {} bytes, encoded in {}; the limit is {}",
                             header.content_size, header.encoded_size, git::kMaxChunkBytes));
  }
  return header;
}

ChunkStreamReader::ChunkStreamReader(Source& source) : source_(source) {
  Bytes header(kChunkStreamHeader.size(), '\0');
  header.resize(read_fully(source_, header));
  Decoder(header, "chunk stream").expect_version(kChunkStreamHeader.front());
}

std::optional<ChunkHeader> ChunkStreamReader::read_chunk(Bytes& encoded) {
  Bytes header_bytes(ChunkHeader::kEncodedSize, '\0');
  header_bytes.resize(read_fully(source_, header_bytes));
  if (header_bytes.empty()) {
    return std::nullopt;
  }
  Decoder decoder(header_bytes, "chunk stream");
  const ChunkHeader header = ChunkHeader::decode(decoder);
  encoded.resize(header.encoded_size);
  if (read_fully(source_, encoded) != encoded.size()) {
    decoder.fail("the input ends inside a chunk");
  }
  return header;
}

}  // namespace weir::wire
