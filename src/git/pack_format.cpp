#include "git/pack_format.h"

#include <libdeflate.h>

#include "util/codec.h"

namespace weir::git {
namespace {

constexpr ByteView kPackSignature = "PACK";
constexpr uint32_t kPackVersion = 2;
constexpr uint8_t kContinuationBit = 0x80;
constexpr uint8_t kValueBits = 0x7f;

// Big-endian groups of 7 bits, where each continuation also adds one so that no value has two
// encodings.
uint64_t read_base_distance(Decoder& decoder) {
  auto byte = decoder.read_fixed<uint8_t>();
  uint64_t distance = byte & kValueBits;
  while ((byte & kContinuationBit) != 0) {
    if (distance >> 49 != 0) {
      decoder.fail("the base distance is too large");
    }
    byte = decoder.read_fixed<uint8_t>();
    distance = (distance + 1) << 7 | (byte & kValueBits);
  }
  if (distance == 0) {
    decoder.fail("the delta is its own base");
  }
  return distance;
}

void append_base_distance(Bytes& output, uint64_t distance) {
  std::array<char, 10> buffer{};
  size_t start = buffer.size() - 1;
  buffer[start] = static_cast<char>(distance & kValueBits);
  while ((distance >>= 7) != 0) {
    --distance;
    buffer[--start] = static_cast<char>(kContinuationBit | (distance & kValueBits));
  }
  output.append(&buffer[start], buffer.size() - start);
}

void append_entry(Bytes& output, EntryHeader header, ByteView data, int level) {
  header.inflated_size = data.size();
  append_entry_header(output, header);
  append_deflated(output, data, level);
}

}  // namespace

Bytes encode_pack_header(uint32_t entry_count) {
  Bytes header(kPackSignature);
  Encoder encoder(header);
  encoder.write_fixed(kPackVersion);
  encoder.write_fixed(entry_count);
  return header;
}

uint32_t parse_pack_header(ByteView data) {
  Decoder decoder(data, "pack header");
  if (decoder.read_raw(kPackSignature.size()) != kPackSignature) {
    decoder.fail("the signature is not PACK");
  }
  // Version 3 has the same layout, and Git accepts it.
  if (const auto version = decoder.read_fixed<uint32_t>(); version != 2 && version != 3) {
    decoder.fail(fmt::format("version {} is not supported", version));
  }
  return decoder.read_fixed<uint32_t>();
}

EntryHeader parse_entry_header(HashAlgorithm algorithm, ByteView data) {
  Decoder decoder(data, "pack entry header");
  auto byte = decoder.read_fixed<uint8_t>();
  const int type_number = byte >> 4 & 0x07;
  if (type_number == 0 || type_number == 5) {
    decoder.fail(fmt::format("type {} is not defined", type_number));
  }
  EntryHeader header{.type = static_cast<EntryType>(type_number), .inflated_size = byte & 0x0fU};
  for (int shift = 4; (byte & kContinuationBit) != 0; shift += 7) {
    if (shift + 7 > 64) {
      decoder.fail("the size is too large");
    }
    byte = decoder.read_fixed<uint8_t>();
    header.inflated_size |= static_cast<uint64_t>(byte & kValueBits) << shift;
  }
  if (header.type == EntryType::offset_delta) {
    header.base_distance = read_base_distance(decoder);
  } else if (header.type == EntryType::ref_delta) {
    header.base_id = ObjectId(algorithm, decoder.read_raw(get_hash_size(algorithm)).data());
  }
  header.encoded_size = data.size() - decoder.get_remaining().size();
  return header;
}

void append_entry_header(Bytes& output, const EntryHeader& header) {
  const uint64_t high_bits = header.inflated_size >> 4;
  output.push_back(static_cast<char>((high_bits != 0 ? kContinuationBit : 0) |
                                     static_cast<int>(header.type) << 4 |
                                     (header.inflated_size & 0x0f)));
  if (high_bits != 0) {
    Encoder(output).write_varint(high_bits);
  }
  if (header.type == EntryType::offset_delta) {
    append_base_distance(output, header.base_distance);
  } else if (header.type == EntryType::ref_delta) {
    output.append(header.base_id.get_bytes());
  }
}

void append_object_entry(Bytes& output, ObjectType type, ByteView content, int level) {
  append_entry(output, {.type = to_entry_type(type)}, content, level);
}

void append_offset_delta_entry(Bytes& output, uint64_t base_distance, ByteView delta, int level) {
  append_entry(output, {.type = EntryType::offset_delta, .base_distance = base_distance}, delta,
               level);
}

void append_ref_delta_entry(Bytes& output, const ObjectId& base_id, ByteView delta, int level) {
  append_entry(output, {.type = EntryType::ref_delta, .base_id = base_id}, delta, level);
}

uint32_t compute_entry_crc(ByteView data, uint32_t previous_crc) {
  // libdeflate answers a null pointer with the initial value.
  return data.empty() ? previous_crc : libdeflate_crc32(previous_crc, data.data(), data.size());
}

}  // namespace weir::git
