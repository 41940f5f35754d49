#include "wire/checkout.h"

#include "wire/fields.h"

namespace weir::wire {

Bytes CheckoutRequest::encode() const {
  return encode_message(target_tree.get_algorithm(), *this);
}

CheckoutRequest CheckoutRequest::decode(ByteView message) {
  MessageDecoder decoder(message, "checkout request", ErrorCode::invalid_input,
                         kMaxConeDirectories);
  decoder.read<git::HashAlgorithm>();
  return decoder.read_to_end<CheckoutRequest>();
}

}  // namespace weir::wire
