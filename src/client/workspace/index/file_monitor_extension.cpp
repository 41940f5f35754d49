#include "client/workspace/index/file_monitor_extension.h"

#include <algorithm>

#include "util/codec.h"

namespace weir::client {
namespace {

constexpr uint32_t kFileMonitorVersion = 2;
constexpr size_t kWordBits = 64;
// A marker word has one bit to repeat, 32 for the count of words that do so, and then the count of
// the literal words that follow.
constexpr int kLiteralCountShift = 33;

std::vector<bool> decode_bitmap(Decoder& decoder, size_t bit_count) {
  std::vector<bool> bits(bit_count);
  decoder.read_fixed<uint32_t>();  // The number of bits in use.
  uint64_t position = 0;
  uint64_t literal_count = 0;
  for (auto word_count = decoder.read_fixed<uint32_t>(); word_count > 0; --word_count) {
    const auto word = decoder.read_fixed<uint64_t>();
    const bool is_literal = literal_count > 0;
    const uint64_t length = kWordBits * (is_literal ? 1 : static_cast<uint32_t>(word >> 1));
    const uint64_t end = std::min<uint64_t>(position + length, bit_count);
    const uint64_t pattern = is_literal ? word : (word & 1) * UINT64_MAX;
    for (uint64_t index = position; pattern != 0 && index < end; ++index) {
      bits[index] = (pattern >> index % kWordBits & 1) != 0;
    }
    position = end;
    literal_count = is_literal ? literal_count - 1 : word >> kLiteralCountShift;
  }
  return bits;
}

}  // namespace

std::optional<FileMonitorState> decode_file_monitor_extension(ByteView content,
                                                              size_t entry_count) {
  Decoder decoder(content, "Git index", ErrorCode::corruption);
  if (decoder.read_fixed<uint32_t>() != kFileMonitorVersion) {
    return std::nullopt;
  }
  const std::string token(decoder.read_raw(decoder.get_remaining().find('\0')));
  decoder.read_raw(1 + sizeof(uint32_t));  // The token's NUL, and the size of the bitmap.
  return FileMonitorState{token, decode_bitmap(decoder, entry_count)};
}

Bytes encode_file_monitor_extension(std::string_view token, const std::vector<bool>& is_dirty) {
  const Bytes bitmap = encode_bitmap(is_dirty);
  Bytes output;
  Encoder encoder(output);
  encoder.write_fixed(kFileMonitorVersion);
  output.append(token).push_back('\0');
  encoder.write_fixed<uint32_t>(bitmap.size());
  return output + bitmap;
}

Bytes encode_bitmap(const std::vector<bool>& bits) {
  const size_t bit_count = bits.rend() - std::find(bits.rbegin(), bits.rend(), true);
  std::vector<uint64_t> words((bit_count + kWordBits - 1) / kWordBits);
  for (size_t index = 0; index < bit_count; ++index) {
    words[index / kWordBits] |= static_cast<uint64_t>(bits[index]) << index % kWordBits;
  }
  Bytes output;
  Encoder encoder(output);
  encoder.write_fixed<uint32_t>(bit_count);
  encoder.write_fixed<uint32_t>(words.size() + 1);
  encoder.write_fixed<uint64_t>(words.size() << kLiteralCountShift);
  for (const uint64_t word : words) {
    encoder.write_fixed(word);
  }
  encoder.write_fixed<uint32_t>(0);  // The index of the last marker word.
  return output;
}

}  // namespace weir::client
