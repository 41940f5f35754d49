#include "wire/history.h"

#include "wire/fields.h"

namespace weir::wire {

Bytes HistoryRequest::encode() const {
  Bytes message;
  Encoder encoder(message);
  write_header(encoder, algorithm);
  write_ids(encoder, wants);
  write_ids(encoder, haves);
  encoder.write_string(filter);
  return message;
}

HistoryRequest HistoryRequest::decode(ByteView message) {
  Decoder decoder(message, "history request");
  HistoryRequest request{.algorithm = read_header(decoder)};
  request.wants = read_ids(decoder, request.algorithm);
  request.haves = read_ids(decoder, request.algorithm);
  request.filter = decoder.read_string();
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
    write_flag(encoder, slice.holds_blobs);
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
                        .holds_blobs = read_flag(decoder)};
  });
  plan.large_blobs = read_large_blobs(decoder, plan.algorithm);
  expect_checksum(decoder, message);
  return plan;
}

}  // namespace weir::wire
