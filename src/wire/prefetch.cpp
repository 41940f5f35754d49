#include "wire/prefetch.h"

#include "wire/fields.h"

namespace weir::wire {
namespace {

std::optional<git::ObjectType> read_optional_type(Decoder& decoder) {
  const uint64_t value = decoder.read_varint();
  if (value > static_cast<uint64_t>(git::ObjectType::tag)) {
    decoder.fail(fmt::format("{} is not an object type", value));
  }
  return value == 0 ? std::nullopt : std::optional(static_cast<git::ObjectType>(value));
}

}  // namespace

Bytes PrefetchRequest::encode() const {
  Bytes message;
  Encoder encoder(message);
  write_header(encoder, algorithm);
  write_ids(encoder, wants);
  write_optional_id(encoder, previous_id);
  encoder.write_varint(budget_bytes);
  return message;
}

PrefetchRequest PrefetchRequest::decode(ByteView message) {
  Decoder decoder(message, "prefetch request");
  PrefetchRequest request{.algorithm = read_header(decoder)};
  request.wants = read_ids(decoder, request.algorithm);
  request.previous_id = read_optional_id(decoder, request.algorithm);
  request.budget_bytes = decoder.read_varint();
  decoder.expect_end();
  return request;
}

Bytes PrefetchPlan::encode() const {
  Bytes message;
  Encoder encoder(message);
  write_header(encoder, algorithm);
  write_list(encoder, want_types, [&](const std::optional<git::ObjectType>& type) {
    encoder.write_varint(type ? static_cast<uint64_t>(*type) : 0);
  });
  write_list(encoder, predicted_blobs, [&](const PredictedBlob& blob) {
    encoder.write_raw(blob.id.get_bytes());
    encoder.write_varint(blob.cost_bytes);
  });
  append_checksum(message);
  return message;
}

PrefetchPlan PrefetchPlan::decode(ByteView message) {
  Decoder decoder(message, "prefetch plan", ErrorCode::corruption);
  PrefetchPlan plan{.algorithm = read_header(decoder)};
  plan.want_types = read_list(decoder, [&] { return read_optional_type(decoder); });
  plan.predicted_blobs = read_list(decoder, [&] {
    return PredictedBlob{read_id(decoder, plan.algorithm), decoder.read_varint()};
  });
  expect_checksum(decoder, message);
  return plan;
}

}  // namespace weir::wire
