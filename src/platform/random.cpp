#include "platform/random.h"

#include "util/codec.h"
#include "util/text.h"

namespace weir {

uint64_t generate_nonce() {
  return load_big_endian<uint64_t>(generate_random_bytes(sizeof(uint64_t)).data());
}

std::string generate_unique_name(std::string_view prefix) {
  return std::string(prefix) + encode_hex(generate_random_bytes(8));
}

}  // namespace weir
