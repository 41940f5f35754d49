#include "storage/segment/segment_id.h"

#include "util/error.h"
#include "util/text.h"

namespace weir::storage {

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
