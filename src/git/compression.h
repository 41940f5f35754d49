// zlib streams. The one-shot functions use libdeflate with per-thread state and are thread-safe.

#pragma once

#include <memory>

#include "util/stream.h"

struct z_stream_s;  // NOLINT(readability-identifier-naming): zlib's name.

namespace weir::git {

inline constexpr int kNoCompression = 0;
inline constexpr int kFastCompression = 1;
inline constexpr int kDefaultCompression = 6;

// Appends the zlib stream of `data` to `output`. `level` is from 0 to 9.
void append_deflated(Bytes& output, ByteView data, int level = kDefaultCompression);

// As append_deflated(), with ISA-L. It is 1.6 times faster than level 1, for 5% more bytes.
void append_deflated_quickly(Bytes& output, ByteView data);

// Inflates the zlib stream at the start of `input` and returns the stream's length.
// Throws invalid_input unless the stream is valid and fills `output` exactly.
size_t inflate_into(ByteView input, MutableByteView output);

// As inflate_into(). An `inflated_size` that `input` cannot hold throws before any allocation.
// The stream's length is stored in `stream_size` unless that is null.
Bytes inflate_bytes(ByteView input, uint64_t inflated_size, size_t* stream_size = nullptr);

// As inflate_bytes(), at less than half its speed. It accepts exactly the streams that Git accepts.
Bytes inflate_bytes_with_zlib(ByteView input, uint64_t inflated_size, size_t* stream_size);

// Inflates the zlib stream at the start of `input` in constant memory and returns the stream's
// length. Throws invalid_input unless the stream is valid and holds `inflated_size` bytes.
size_t inflate_to_sink(ByteView input, uint64_t inflated_size, Sink& output);

// Inflates a zlib stream that arrives in pieces. It accepts exactly the streams that Git accepts.
class Inflater {
 public:
  Inflater();
  Inflater(Inflater&&) = delete;
  ~Inflater();

  // Removes the bytes that it consumes from `input`, never any past the end of the stream, and
  // returns the number of bytes stored in `output`. Throws invalid_input.
  size_t inflate(ByteView& input, MutableByteView output);
  bool is_finished() const { return is_finished_; }
  // Starts the next stream.
  void reset();

 private:
  std::unique_ptr<z_stream_s> stream_;
  bool is_finished_ = false;
  uint32_t adler32_ = 1;
  uint32_t last_input_word_ = 0;  // At the end of the stream, its trailer.
};

// Writes one zlib stream to `output`, which must outlive it, in constant memory.
class Deflater final : public Sink {
 public:
  explicit Deflater(Sink& output, int level = kDefaultCompression);
  Deflater(Deflater&&) = delete;
  ~Deflater() override;

  void write(ByteView data) override;
  // Ends the stream.
  void finish();

 private:
  void deflate_piece(ByteView data, int flush_mode);

  Sink& output_;
  std::unique_ptr<z_stream_s> stream_;
  Bytes buffer_;
};

}  // namespace weir::git
