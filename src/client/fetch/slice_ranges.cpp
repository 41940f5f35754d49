#include "client/fetch/slice_ranges.h"

#include "util/codec.h"

namespace weir::client {
namespace {

constexpr std::string_view kFileName = "slice-ranges";
constexpr uint8_t kVersion = 1;

}  // namespace

void write_slice_ranges(const Path& directory, const std::vector<SliceRange>& ranges) {
  Bytes data;
  Encoder encoder(data);
  encoder.write_fixed(kVersion);
  for (const SliceRange& range : ranges) {
    encoder.write_fixed(range.offset);
    encoder.write_fixed(range.size);
  }
  write_file(directory / kFileName, data);
}

std::optional<std::vector<SliceRange>> read_slice_ranges(const Path& directory, size_t slice_count,
                                                         uint64_t pack_size) {
  const Bytes data = read_file_if_exists(directory / kFileName).value_or("");
  Decoder decoder(data, kFileName);
  if (data.size() != sizeof(kVersion) + (slice_count * 2 * sizeof(uint64_t)) ||
      decoder.read_fixed<uint8_t>() != kVersion) {
    return std::nullopt;
  }
  std::vector<SliceRange> ranges(slice_count);
  for (SliceRange& range : ranges) {
    range.offset = decoder.read_fixed<uint64_t>();
    range.size = decoder.read_fixed<uint64_t>();
    if (range.offset > pack_size || range.size > pack_size - range.offset) {
      return std::nullopt;
    }
  }
  return ranges;
}

}  // namespace weir::client
