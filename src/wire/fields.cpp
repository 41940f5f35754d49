#include "wire/fields.h"

#include "wire/protocol.h"

namespace weir::wire {

void write_header(Encoder& encoder, git::HashAlgorithm algorithm) {
  encoder.write_varint(kProtocolVersion);
  encoder.write_fixed(static_cast<uint8_t>(algorithm));
}

git::HashAlgorithm read_header(Decoder& decoder) {
  decoder.expect_version(kProtocolVersion);
  const auto algorithm = static_cast<git::HashAlgorithm>(decoder.read_fixed<uint8_t>());
  if (algorithm != git::HashAlgorithm::sha1 && algorithm != git::HashAlgorithm::sha256) {
    decoder.fail(fmt::format("hash algorithm {} is unknown", static_cast<int>(algorithm)));
  }
  return algorithm;
}

void append_checksum(Bytes& message) {
  Encoder(message).write_fixed(compute_checksum(message));
}

void expect_checksum(Decoder& decoder, ByteView message) {
  message.remove_suffix(decoder.get_remaining().size());
  if (decoder.read_fixed<uint64_t>() != compute_checksum(message)) {
    decoder.fail("the checksum does not match");
  }
  decoder.expect_end();
}

git::ObjectId read_id(Decoder& decoder, git::HashAlgorithm algorithm) {
  return {algorithm, decoder.read_raw(git::get_hash_size(algorithm)).data()};
}

void write_optional_id(Encoder& encoder, const std::optional<git::ObjectId>& id) {
  write_flag(encoder, id.has_value());
  if (id) {
    encoder.write_raw(id->get_bytes());
  }
}

std::optional<git::ObjectId> read_optional_id(Decoder& decoder, git::HashAlgorithm algorithm) {
  if (!read_flag(decoder)) {
    return std::nullopt;
  }
  return read_id(decoder, algorithm);
}

void write_flag(Encoder& encoder, bool flag) {
  encoder.write_fixed<uint8_t>(flag ? 1 : 0);
}

bool read_flag(Decoder& decoder) {
  const auto value = decoder.read_fixed<uint8_t>();
  if (value > 1) {
    decoder.fail(fmt::format("a flag has the value {}", value));
  }
  return value == 1;
}

void write_ids(Encoder& encoder, const std::vector<git::ObjectId>& ids) {
  write_list(encoder, ids, [&](const git::ObjectId& id) { encoder.write_raw(id.get_bytes()); });
}

std::vector<git::ObjectId> read_ids(Decoder& decoder, git::HashAlgorithm algorithm) {
  return read_list(decoder, [&] { return read_id(decoder, algorithm); });
}

void write_strings(Encoder& encoder, const std::vector<std::string>& strings) {
  write_list(encoder, strings, [&](const std::string& text) { encoder.write_string(text); });
}

std::vector<std::string> read_strings(Decoder& decoder, size_t max_count) {
  size_t count = 0;
  return read_list(decoder, [&] {
    if (++count > max_count) {
      decoder.fail(fmt::format("a list exceeds the limit of {} elements", max_count));
    }
    return std::string(decoder.read_string());
  });
}

void write_large_blobs(Encoder& encoder, const std::vector<LargeBlob>& blobs) {
  write_list(encoder, blobs, [&](const LargeBlob& blob) {
    encoder.write_raw(blob.id.get_bytes());
    encoder.write_varint(blob.size);
  });
}

std::vector<LargeBlob> read_large_blobs(Decoder& decoder, git::HashAlgorithm algorithm) {
  return read_list(decoder, [&] {
    return LargeBlob{.id = read_id(decoder, algorithm), .size = decoder.read_varint()};
  });
}

}  // namespace weir::wire
