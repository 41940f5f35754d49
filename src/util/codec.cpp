#include "util/codec.h"

namespace weir {

void Encoder::write_varint(uint64_t value) {
  while (value >= 0x80) {
    output_.push_back(static_cast<char>(value | 0x80));
    value >>= 7;
  }
  output_.push_back(static_cast<char>(value));
}

void Encoder::write_string(ByteView bytes) {
  write_varint(bytes.size());
  write_raw(bytes);
}

uint64_t Decoder::read_varint() {
  uint64_t value = 0;
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const uint64_t byte = read_fixed<uint8_t>();
    if (shift == 63 && byte > 1) {
      break;
    }
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) {
      return value;
    }
  }
  fail("a varint exceeds 64 bits");
}

size_t Decoder::read_count() {
  const uint64_t count = read_varint();
  if (count > input_.size()) {
    fail(fmt::format("element count {} exceeds the {} remaining bytes", count, input_.size()));
  }
  return count;
}

void Decoder::expect_version(uint64_t supported_version) {
  const uint64_t version = read_varint();
  if (version != supported_version) {
    fail(fmt::format("version {} is not the supported version {}", version, supported_version));
  }
}

void Decoder::expect_end() const {
  if (!is_at_end()) {
    fail(fmt::format("{} unexpected bytes follow the end", input_.size()));
  }
}

void Decoder::fail(std::string_view cause) const {
  throw Error(code_, "invalid {}: {}", format_name_, cause);
}

}  // namespace weir
