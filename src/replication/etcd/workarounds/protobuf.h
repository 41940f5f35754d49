// Field access for the few protobuf messages in etcd's write-ahead log.

#pragma once

#include "util/codec.h"

namespace weir::replication {

// A view of an encoded message, which must outlive it. An absent field reads as zero or empty, and
// a repeated field as its first element. Malformed input throws corruption.
class ProtobufMessage {
 public:
  explicit ProtobufMessage(ByteView encoded) : encoded_(encoded) {}

  uint64_t get_integer(uint64_t field_number) const { return find_field(field_number).integer; }
  ByteView get_bytes(uint64_t field_number) const { return find_field(field_number).bytes; }
  ProtobufMessage get_message(uint64_t field_number) const {
    return ProtobufMessage(get_bytes(field_number));
  }

 private:
  struct Field {
    uint64_t integer = 0;
    ByteView bytes;
  };

  Field find_field(uint64_t field_number) const {
    constexpr uint64_t kVarintWireType = 0;
    constexpr uint64_t kLengthDelimitedWireType = 2;
    Decoder decoder(encoded_, "protobuf message", ErrorCode::corruption);
    while (!decoder.is_at_end()) {
      const uint64_t tag = decoder.read_varint();
      Field field;
      if (tag % 8 == kVarintWireType) {
        field.integer = decoder.read_varint();
      } else if (tag % 8 == kLengthDelimitedWireType) {
        field.bytes = decoder.read_string();
      } else {
        decoder.fail("a field has an unexpected wire type");
      }
      if (tag / 8 == field_number) {
        return field;
      }
    }
    return {};
  }

  ByteView encoded_;
};

}  // namespace weir::replication
