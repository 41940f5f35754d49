#include "replication/state/serialization.h"

namespace weir::replication {

Bytes wrap_in_envelope(ByteView payload, FormatLevel level) {
  Bytes envelope;
  Encoder encoder(envelope);
  encoder.write_fixed<uint64_t>(0);
  encoder.write_varint(level);
  encoder.write_raw(payload);
  store_big_endian(envelope.data(), compute_checksum(ByteView(envelope).substr(sizeof(uint64_t))));
  return envelope;
}

ByteView unwrap_envelope(ByteView envelope, std::string_view subject) {
  Decoder checksum_decoder(envelope, subject, ErrorCode::corruption);
  const auto expected_checksum = checksum_decoder.read_fixed<uint64_t>();
  if (compute_checksum(checksum_decoder.get_remaining()) != expected_checksum) {
    checksum_decoder.fail("the checksum does not match");
  }
  Decoder decoder(checksum_decoder.get_remaining(), subject);
  const FormatLevel level = decoder.read_varint();
  if (level < kFirstFormatLevel || level > kSupportedFormatLevel) {
    decoder.fail(fmt::format("version {} is not among the supported versions {} to {}", level,
                             kFirstFormatLevel, kSupportedFormatLevel));
  }
  return decoder.get_remaining();
}

FormatLevel get_envelope_level(ByteView envelope) {
  return Decoder(envelope.substr(sizeof(uint64_t)), "envelope").read_varint();
}

}  // namespace weir::replication
