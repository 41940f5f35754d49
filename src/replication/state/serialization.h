// The encoding of records, commands and peer messages: util/positional.h, and an envelope.

#pragma once

#include "git/object_id.h"
#include "util/positional.h"

namespace weir::replication {

// See model/format_level.h.
using FormatLevel = uint64_t;
inline constexpr FormatLevel kFirstFormatLevel = 1;
// Below this level the log is replayed and read, but requests that write are refused. It is the
// level of the release from which a rolling upgrade starts.
inline constexpr FormatLevel kMinWritableFormatLevel = 5;
inline constexpr FormatLevel kSupportedFormatLevel = 6;

// The result of a command that has nothing to return.
struct Empty {
  static auto get_fields(auto& /*self*/) { return std::tie(); }
};

template <typename Value>
Bytes serialize(const Value& value) {
  Bytes bytes;
  Encoder encoder(bytes);
  write_value(encoder, value);
  return bytes;
}

// Throws invalid_input unless `bytes` is exactly one encoded Value.
template <typename Value>
Value deserialize(ByteView bytes) {
  Decoder decoder(bytes, "replication record");
  Value value{};
  read_value(decoder, value);
  decoder.expect_end();
  return value;
}

// Adds a version and a checksum, for bytes that leave the process. The version is `level`, so a
// program that does not support that level refuses the payload.
Bytes wrap_in_envelope(ByteView payload, FormatLevel level = kFirstFormatLevel);

// Returns the payload, which points into `envelope`. Throws corruption for a checksum mismatch and
// invalid_input for an unsupported version. `subject` names the data in the message.
ByteView unwrap_envelope(ByteView envelope, std::string_view subject);

// Requires an envelope that unwrap_envelope() has accepted.
FormatLevel get_envelope_level(ByteView envelope);

}  // namespace weir::replication
