#include "git/chunking/manifest.h"

#include "git/chunking/chunk.h"
#include "util/codec.h"

namespace weir::git {
namespace {

constexpr uint64_t kFormatVersion = 1;

}  // namespace

uint64_t Manifest::compute_blob_size() const {
  uint64_t size = 0;
  for (const ChunkReference& chunk : chunks) {
    size += chunk.size;
  }
  return size;
}

Bytes Manifest::encode() const {
  Bytes encoded;
  Encoder encoder(encoded);
  encoder.write_varint(kFormatVersion);
  encoder.write_fixed(adler32);
  encoder.write_varint(chunks.size());
  for (const ChunkReference& chunk : chunks) {
    encoder.write_raw(chunk.id.get_bytes());
    encoder.write_varint(chunk.size);
  }
  return encoded;
}

Manifest Manifest::decode(HashAlgorithm algorithm, ByteView encoded, ErrorCode error_code) {
  Decoder decoder(encoded, "chunk manifest", error_code);
  decoder.expect_version(kFormatVersion);
  Manifest manifest;
  manifest.adler32 = decoder.read_fixed<uint32_t>();
  for (size_t count = decoder.read_count(); count > 0; --count) {
    const ObjectId id(algorithm, decoder.read_raw(get_hash_size(algorithm)).data());
    const uint64_t size = decoder.read_varint();
    if (size == 0 || size > kMaxChunkBytes) {
      decoder.fail(fmt::format("the chunk size {} is not from 1 to {}", size, kMaxChunkBytes));
    }
    manifest.chunks.push_back({id, static_cast<uint32_t>(size)});
  }
  decoder.expect_end();
  return manifest;
}

}  // namespace weir::git
