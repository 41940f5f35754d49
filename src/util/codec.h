// Encoding of integers and byte strings for Weir's own file and wire formats.
// Fixed-width integers are big-endian, as in Git's formats. Varints are LEB128.

#pragma once

#include <boost/endian/conversion.hpp>
#include <concepts>
#include <cstring>

#include "util/bytes.h"
#include "util/error.h"

namespace weir {

template <std::unsigned_integral Integer>
Integer load_big_endian(const char* source) {
  Integer value = 0;
  std::memcpy(&value, source, sizeof(value));
  return boost::endian::big_to_native(value);
}

template <std::unsigned_integral Integer>
void store_big_endian(char* destination, Integer value) {
  boost::endian::native_to_big_inplace(value);
  std::memcpy(destination, &value, sizeof(value));
}

// Appends to a buffer that must outlive the encoder.
class Encoder {
 public:
  explicit Encoder(Bytes& output) : output_(output) {}

  template <std::unsigned_integral Integer>
  void write_fixed(Integer value) {
    char buffer[sizeof(value)];
    store_big_endian(buffer, value);
    output_.append(buffer, sizeof(value));
  }
  void write_varint(uint64_t value);
  void write_raw(ByteView bytes) { output_.append(bytes); }
  // Writes a varint length, then the bytes.
  void write_string(ByteView bytes);

 private:
  Bytes& output_;
};

// Reads from a buffer that must outlive the decoder and the views that it returns.
// Truncated or malformed input throws `code` with a message that names `format_name`.
class Decoder {
 public:
  Decoder(ByteView input, std::string_view format_name, ErrorCode code = ErrorCode::invalid_input)
      : input_(input), format_name_(format_name), code_(code) {}

  template <std::unsigned_integral Integer>
  Integer read_fixed() {
    return load_big_endian<Integer>(read_raw(sizeof(Integer)).data());
  }
  uint64_t read_varint();
  ByteView read_raw(size_t size) {
    if (size > input_.size()) {
      fail("the input is truncated");
    }
    const ByteView bytes = input_.substr(0, size);
    input_.remove_prefix(size);
    return bytes;
  }
  ByteView read_string() { return read_raw(read_varint()); }
  // Reads a varint element count that the remaining input can hold at one byte per element, so the
  // result is safe to pass to reserve().
  size_t read_count();
  // Reads a varint and fails unless it equals `supported_version`.
  void expect_version(uint64_t supported_version);
  void expect_end() const;

  bool is_at_end() const { return input_.empty(); }
  ByteView get_remaining() const { return input_; }
  [[noreturn]] void fail(std::string_view cause) const;

 private:
  ByteView input_;
  std::string_view format_name_;
  ErrorCode code_;
};

}  // namespace weir
