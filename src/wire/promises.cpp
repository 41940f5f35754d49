#include "wire/promises.h"

#include "wire/fields.h"
#include "wire/protocol.h"

namespace weir::wire {

Bytes SurveyRequest::encode() const {
  Bytes message;
  Encoder encoder(message);
  write_header(encoder, algorithm);
  write_ids(encoder, tips);
  write_ids(encoder, blobs);
  return message;
}

SurveyRequest SurveyRequest::decode(ByteView message) {
  Decoder decoder(message, "survey request");
  SurveyRequest request{.algorithm = read_header(decoder)};
  request.tips = read_ids(decoder, request.algorithm);
  request.blobs = read_ids(decoder, request.algorithm);
  if (request.blobs.size() > kMaxSurveyedBlobs) {
    decoder.fail(fmt::format("it lists more than {} blobs", kMaxSurveyedBlobs));
  }
  decoder.expect_end();
  return request;
}

Bytes Survey::encode() const {
  Bytes message;
  Encoder encoder(message);
  encoder.write_varint(kProtocolVersion);
  encoder.write_varint(reachable_count);
  encoder.write_varint(reachable_bytes);
  write_list(encoder, blobs, [&](const SurveyedBlob& blob) {
    encoder.write_varint(blob.size ? *blob.size + 1 : 0);
    write_flag(encoder, blob.is_reachable);
  });
  append_checksum(message);
  return message;
}

Survey Survey::decode(ByteView message) {
  Decoder decoder(message, "survey", ErrorCode::corruption);
  decoder.expect_version(kProtocolVersion);
  Survey survey{.reachable_count = decoder.read_varint(), .reachable_bytes = decoder.read_varint()};
  survey.blobs = read_list(decoder, [&] {
    const uint64_t size_plus_one = decoder.read_varint();
    return SurveyedBlob{size_plus_one == 0 ? std::nullopt : std::optional(size_plus_one - 1),
                        read_flag(decoder)};
  });
  expect_checksum(decoder, message);
  return survey;
}

Bytes PinRequest::encode() const {
  Bytes message;
  Encoder encoder(message);
  write_header(encoder, algorithm);
  write_ids(encoder, ids);
  write_flag(encoder, removes_pins);
  return message;
}

PinRequest PinRequest::decode(ByteView message) {
  Decoder decoder(message, "pin request");
  PinRequest request{.algorithm = read_header(decoder)};
  request.ids = read_ids(decoder, request.algorithm);
  request.removes_pins = read_flag(decoder);
  decoder.expect_end();
  return request;
}

Bytes PinResponse::encode() const {
  Bytes message;
  Encoder encoder(message);
  write_header(encoder, algorithm);
  encoder.write_varint(retention.count());
  write_ids(encoder, expired_ids);
  write_ids(encoder, unknown_ids);
  append_checksum(message);
  return message;
}

PinResponse PinResponse::decode(ByteView message) {
  Decoder decoder(message, "pin response", ErrorCode::corruption);
  PinResponse response{.algorithm = read_header(decoder)};
  response.retention = std::chrono::seconds(decoder.read_varint());
  response.expired_ids = read_ids(decoder, response.algorithm);
  response.unknown_ids = read_ids(decoder, response.algorithm);
  expect_checksum(decoder, message);
  return response;
}

}  // namespace weir::wire
