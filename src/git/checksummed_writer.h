#pragma once

#include <algorithm>
#include <functional>

#include "git/hasher.h"
#include "util/codec.h"

namespace weir::git {

// Writes a file that ends in the hash of its earlier bytes, as pack indexes and commit-graphs do.
class ChecksummedWriter {
 public:
  // `output` must outlive the writer.
  ChecksummedWriter(Sink& output, HashAlgorithm algorithm) : output_(output), hasher_(algorithm) {}

  void write(ByteView data) {
    buffer_.append(data);
    if (buffer_.size() >= kBufferBytes) {
      write_buffer();
    }
  }

  template <std::unsigned_integral Integer>
  void write_integer(Integer value) {
    std::array<char, sizeof(Integer)> bytes{};
    store_big_endian(bytes.data(), value);
    write({bytes.data(), bytes.size()});
  }

  // For each byte value, writes the number of ids whose first byte is not greater.
  template <typename Records, typename Projection>
  void write_fanout(const Records& sorted_records, Projection get_id) {
    for (int first_byte = 0; first_byte <= 0xff; ++first_byte) {
      const auto end = std::ranges::partition_point(sorted_records, [&](const auto& record) {
        return static_cast<uint8_t>(std::invoke(get_id, record).get_bytes()[0]) <= first_byte;
      });
      write_integer<uint32_t>(end - sorted_records.begin());
    }
  }

  void finish() {
    write_buffer();
    output_.write(hasher_.finish().get_bytes());
  }

 private:
  static constexpr size_t kBufferBytes = 256 * kKibibyte;

  void write_buffer() {
    hasher_.write(buffer_);
    output_.write(buffer_);
    buffer_.clear();
  }

  Sink& output_;
  Hasher hasher_;
  Bytes buffer_;
};

}  // namespace weir::git
