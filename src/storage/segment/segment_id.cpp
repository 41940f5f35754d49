#include "storage/segment/segment_id.h"

#include "platform/random.h"
#include "util/codec.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::storage {

namespace {

// An id without a tag has the first one by chance once in 2^48, and the second once in 2^32, which
// costs only a comparison.
constexpr ByteView kChunkTag = "chunks";
constexpr ByteView kPushTag = "push";  // After the nonce.
constexpr size_t kPushNonceOffset = SegmentId::kSize - kPushTag.size() - sizeof(PushNonce);

}  // namespace

PushNonce generate_push_nonce() {
  return load_big_endian<PushNonce>(generate_random_bytes(sizeof(PushNonce)).data());
}

SegmentId SegmentId::generate_for_push(PushNonce nonce) {
  Bytes bytes = generate_random_bytes(kPushNonceOffset);
  Encoder(bytes).write_fixed(nonce);
  return from_bytes(bytes.append(kPushTag));
}

SegmentId SegmentId::generate_for_chunks() {
  return from_bytes(generate_random_bytes(kSize - kChunkTag.size()).append(kChunkTag));
}

std::optional<PushNonce> SegmentId::find_push_nonce() const {
  if (!get_bytes().ends_with(kPushTag)) {
    return std::nullopt;
  }
  return load_big_endian<PushNonce>(&bytes_[kPushNonceOffset]);
}

bool SegmentId::has_chunk_tag() const {
  return get_bytes().ends_with(kChunkTag);
}

SegmentId SegmentId::generate() {
  return from_bytes(generate_random_bytes(kSize));
}

SegmentId SegmentId::from_bytes(ByteView bytes) {
  if (bytes.size() != kSize) {
    throw Error(ErrorCode::invalid_input, "a segment id has {} bytes, not {}", kSize, bytes.size());
  }
  SegmentId id;
  bytes.copy(id.bytes_.data(), kSize);
  return id;
}

std::optional<SegmentId> SegmentId::try_parse_hex(std::string_view hex) {
  const std::optional<Bytes> bytes = decode_hex(hex);
  if (!bytes || bytes->size() != kSize) {
    return std::nullopt;
  }
  return from_bytes(*bytes);
}

SegmentId SegmentId::parse_hex(std::string_view hex) {
  if (const std::optional<SegmentId> id = try_parse_hex(hex)) {
    return *id;
  }
  throw Error(ErrorCode::invalid_input, "{} is not a segment id", quote_text(hex));
}

std::string SegmentId::to_hex() const {
  return encode_hex(get_bytes());
}

}  // namespace weir::storage
