#include "wire/history.h"

#include "wire/fields.h"

namespace weir::wire {
namespace {

SliceKind read_slice_kind(Decoder& decoder) {
  const auto value = decoder.read_fixed<uint8_t>();
  if (value > static_cast<uint8_t>(SliceKind::tree_deltas)) {
    decoder.fail(fmt::format("slice kind {} is unknown", value));
  }
  return static_cast<SliceKind>(value);
}

}  // namespace

Bytes HistoryRequest::encode() const {
  Bytes message;
  Encoder encoder(message);
  write_header(encoder, algorithm);
  write_ids(encoder, wants);
  write_ids(encoder, haves);
  encoder.write_string(filter);
  write_flag(encoder, allows_tree_deltas);
  return message;
}

HistoryRequest HistoryRequest::decode(ByteView message) {
  Decoder decoder(message, "history request");
  HistoryRequest request{.algorithm = read_header(decoder)};
  request.wants = read_ids(decoder, request.algorithm);
  request.haves = read_ids(decoder, request.algorithm);
  request.filter = decoder.read_string();
  request.allows_tree_deltas = read_flag(decoder);
  decoder.expect_end();
  return request;
}

Bytes HistoryPlan::encode() const {
  Bytes message;
  Encoder encoder(message);
  write_header(encoder, algorithm);
  write_list(encoder, slices, [&](const HistorySlice& slice) {
    encoder.write_string(slice.key);
    encoder.write_varint(slice.object_count);
    encoder.write_varint(slice.estimated_bytes);
    encoder.write_fixed(static_cast<uint8_t>(slice.kind));
  });
  write_large_blobs(encoder, large_blobs);
  append_checksum(message);
  return message;
}

HistoryPlan HistoryPlan::decode(ByteView message) {
  Decoder decoder(message, "history plan", ErrorCode::corruption);
  HistoryPlan plan{.algorithm = read_header(decoder)};
  plan.slices = read_list(decoder, [&] {
    return HistorySlice{.key = Bytes(decoder.read_string()),
                        .object_count = decoder.read_varint(),
                        .estimated_bytes = decoder.read_varint(),
                        .kind = read_slice_kind(decoder)};
  });
  plan.large_blobs = read_large_blobs(decoder, plan.algorithm);
  expect_checksum(decoder, message);
  return plan;
}

}  // namespace weir::wire
