#include "git/chunking/chunk.h"

#include <isa-l/igzip_lib.h>
#include <libdeflate.h>

#include <array>
#include <memory>

#include "git/hasher.h"
#include "util/codec.h"

namespace weir::git {
namespace {

// No object's header starts with it, so no chunk has the id of an object.
constexpr ByteView kChunkIdPrefix = "chunk ";
constexpr size_t kMaxStoredBlockBytes = 65535;
constexpr ByteView kEmptyFinalBlock("\x01\x00\x00\xff\xff", 5);
constexpr size_t kSampleBytes = 512;
constexpr size_t kSampleCount = 8;

// Compression that saves less than one part in 32 is not worth the time to inflate.
size_t get_max_useful_size(size_t content_size) {
  return content_size - (content_size / 32);
}

// Returns false, and appends nothing, if the result would not be useful. ISA-L is used because
// libdeflate cannot end a stream without a final block.
bool try_append_compressed(Bytes& output, ByteView content) {
  thread_local Bytes level_buffer(ISAL_DEF_LVL2_DEFAULT, '\0');
  thread_local const auto stream = std::make_unique<isal_zstream>();
  const size_t start = output.size();
  output.resize(start + get_max_useful_size(content.size()));

  isal_deflate_stateless_init(stream.get());
  stream->level = 2;
  stream->level_buf = to_unsigned(level_buffer.data());
  stream->level_buf_size = level_buffer.size();
  stream->flush = FULL_FLUSH;
  stream->end_of_stream = 0;
  stream->next_in = const_cast<uint8_t*>(to_unsigned(content.data()));
  stream->avail_in = content.size();
  stream->next_out = to_unsigned(output.data() + start);
  stream->avail_out = output.size() - start;
  const bool is_useful = isal_deflate_stateless(stream.get()) == COMP_OK && stream->avail_in == 0;
  output.resize(is_useful ? start + stream->total_out : start);
  return is_useful;
}

// Estimates the entropy of a few samples from how often two of their bytes are equal. Content that
// passes has at least 0.3 redundant bits in a byte.
bool has_compressible_sample(ByteView content) {
  const size_t sample_size = std::min(kSampleBytes, content.size() / kSampleCount);
  std::array<uint64_t, 256> counts{};
  uint64_t equal_pair_count = 0;
  for (size_t index = 0; index < kSampleCount; ++index) {
    for (const char byte : content.substr(content.size() / kSampleCount * index, sample_size)) {
      equal_pair_count += counts[static_cast<uint8_t>(byte)]++;
    }
  }
  const uint64_t byte_count = sample_size * kSampleCount;
  const uint64_t random_pair_count = byte_count * byte_count / 2 / counts.size();
  return equal_pair_count > random_pair_count * 5 / 4;
}

Bytes encode_stored_block_header(size_t block_size) {
  const auto size = boost::endian::endian_reverse(static_cast<uint16_t>(block_size));
  Bytes header;
  Encoder encoder(header);
  encoder.write_fixed<uint8_t>(0);
  encoder.write_fixed<uint16_t>(size);
  encoder.write_fixed<uint16_t>(~size);
  return header;
}

void append_stored_blocks(Bytes& output, ByteView content) {
  output.reserve(output.size() + content.size() + kKibibyte);
  while (!content.empty()) {
    const ByteView block = content.substr(0, kMaxStoredBlockBytes);
    output.append(encode_stored_block_header(block.size())).append(block);
    content.remove_prefix(block.size());
  }
}

// Returns false unless `encoded` is a result of append_stored_blocks() that fills `content`.
bool try_copy_stored_blocks(ByteView encoded, MutableByteView content) {
  while (!content.empty()) {
    const size_t size = std::min(content.size(), kMaxStoredBlockBytes);
    const Bytes header = encode_stored_block_header(size);
    if (!encoded.starts_with(header) || encoded.copy(content.data(), size, header.size()) != size) {
      return false;
    }
    encoded.remove_prefix(header.size() + size);
    content = content.subspan(size);
  }
  return encoded.empty();
}

}  // namespace

ObjectId compute_chunk_id(HashAlgorithm algorithm, ByteView content) {
  Hasher hasher(HashAlgorithm::sha256);
  hasher.write(kChunkIdPrefix);
  hasher.write(content);
  return {algorithm, hasher.finish().get_bytes().data()};
}

void append_encoded_chunk(Bytes& output, ByteView content) {
  if (!has_compressible_sample(content) || !try_append_compressed(output, content)) {
    append_stored_blocks(output, content);
  }
}

bool try_decode_chunk(ByteView encoded, MutableByteView content) {
  // libdeflate needs a copy with a final block, and most chunks of art are not compressed.
  if (try_copy_stored_blocks(encoded, content)) {
    return true;
  }
  thread_local const std::unique_ptr<libdeflate_decompressor, void (*)(libdeflate_decompressor*)>
      decompressor(libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
  thread_local Bytes stream;
  stream.assign(encoded).append(kEmptyFinalBlock);
  size_t consumed_size = 0;
  const libdeflate_result result =
      libdeflate_deflate_decompress_ex(decompressor.get(), stream.data(), stream.size(),
                                       content.data(), content.size(), &consumed_size, nullptr);
  return result == LIBDEFLATE_SUCCESS && consumed_size == stream.size();
}

Bytes encode_zlib_stream_trailer(uint32_t adler32) {
  Bytes trailer(kEmptyFinalBlock);
  Encoder(trailer).write_fixed(adler32);
  return trailer;
}

}  // namespace weir::git
