#include "wire/checkout.h"

#include "wire/fields.h"
#include "wire/protocol.h"

namespace weir::wire {

Bytes CheckoutRequest::encode() const {
  Bytes message;
  Encoder encoder(message);
  write_header(encoder, target_tree.get_algorithm());
  encoder.write_raw(target_tree.get_bytes());
  write_optional_id(encoder, base_tree);
  write_flag(encoder, cone_directories.has_value());
  if (cone_directories) {
    write_strings(encoder, *cone_directories);
  }
  write_flag(encoder, allows_deltas);
  return message;
}

CheckoutRequest CheckoutRequest::decode(ByteView message) {
  Decoder decoder(message, "checkout request");
  const git::HashAlgorithm algorithm = read_header(decoder);
  CheckoutRequest request{.target_tree = read_id(decoder, algorithm),
                          .base_tree = read_optional_id(decoder, algorithm)};
  if (read_flag(decoder)) {
    request.cone_directories = read_strings(decoder, kMaxConeDirectories);
  }
  request.allows_deltas = read_flag(decoder);
  decoder.expect_end();
  return request;
}

uint64_t CheckoutPlan::count_blobs() const {
  uint64_t count = 0;
  for (const CheckoutSlice& slice : slices) {
    count += slice.blob_count;
  }
  return count;
}

Bytes CheckoutPlan::encode() const {
  Bytes message;
  Encoder encoder(message);
  write_header(encoder, algorithm);
  write_list(encoder, slices, [&](const CheckoutSlice& slice) {
    encoder.write_string(slice.key);
    encoder.write_fixed(slice.affinity);
    encoder.write_varint(slice.blob_count);
    encoder.write_varint(slice.content_bytes);
  });
  write_large_blobs(encoder, large_blobs);
  append_checksum(message);
  return message;
}

CheckoutPlan CheckoutPlan::decode(ByteView message) {
  Decoder decoder(message, "checkout plan", ErrorCode::corruption);
  CheckoutPlan plan{.algorithm = read_header(decoder)};
  plan.slices = read_list(decoder, [&] {
    return CheckoutSlice{.key = Bytes(decoder.read_string()),
                         .affinity = decoder.read_fixed<uint64_t>(),
                         .blob_count = decoder.read_varint(),
                         .content_bytes = decoder.read_varint()};
  });
  plan.large_blobs = read_large_blobs(decoder, plan.algorithm);
  expect_checksum(decoder, message);
  return plan;
}

}  // namespace weir::wire
