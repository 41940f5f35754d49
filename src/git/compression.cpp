#include "git/compression.h"

#define ZLIB_CONST
#include <isa-l/igzip_lib.h>
#include <libdeflate.h>
#include <zlib.h>

#include <array>

#include "util/error.h"

namespace weir::git {
namespace {

constexpr int kMaxCompression = 9;
constexpr uint64_t kMaxInflationRatio = 1032;  // The limit of the deflate format.
constexpr size_t kStreamBufferBytes = 256 * kKibibyte;
constexpr size_t kMaxOneShotBytes = 4 * kMebibyte;
constexpr size_t kMaxZlibPieceBytes = kGibibyte;  // zlib counts bytes in 32 bits.

struct LibdeflateDeleter {
  void operator()(libdeflate_compressor* state) const { libdeflate_free_compressor(state); }
  void operator()(libdeflate_decompressor* state) const { libdeflate_free_decompressor(state); }
};

template <typename State>
State* require_allocation(State* state) {
  if (state == nullptr) {
    throw std::bad_alloc();
  }
  return state;
}

libdeflate_compressor* get_thread_compressor(int level) {
  using Pointer = std::unique_ptr<libdeflate_compressor, LibdeflateDeleter>;
  thread_local std::array<Pointer, kMaxCompression + 1> compressors;
  Pointer& compressor = compressors.at(level);
  if (!compressor) {
    compressor.reset(require_allocation(libdeflate_alloc_compressor(level)));
  }
  return compressor.get();
}

libdeflate_decompressor* get_thread_decompressor() {
  thread_local const std::unique_ptr<libdeflate_decompressor, LibdeflateDeleter> decompressor(
      require_allocation(libdeflate_alloc_decompressor()));
  return decompressor.get();
}

[[noreturn]] void throw_size_mismatch(uint64_t inflated_size) {
  throw Error(ErrorCode::invalid_input, "a zlib stream does not hold the declared {} bytes",
              inflated_size);
}

Bytes allocate_output(ByteView input, uint64_t inflated_size) {
  if (inflated_size / kMaxInflationRatio > input.size()) {
    throw_size_mismatch(inflated_size);
  }
  return Bytes(inflated_size, '\0');
}

}  // namespace

void append_deflated(Bytes& output, ByteView data, int level) {
  libdeflate_compressor* compressor = get_thread_compressor(level);
  const size_t start = output.size();
  const size_t max_size = libdeflate_zlib_compress_bound(compressor, data.size());
  output.resize(start + max_size);
  const char* input = data.empty() ? "" : data.data();
  output.resize(start +
                libdeflate_zlib_compress(compressor, input, data.size(), &output[start], max_size));
}

void append_deflated_quickly(Bytes& output, ByteView data) {
  thread_local Bytes level_buffer(ISAL_DEF_LVL1_DEFAULT, '\0');
  thread_local const auto stream = std::make_unique<isal_zstream>();
  const size_t start = output.size();
  if (!data.empty() && data.size() <= kMaxZlibPieceBytes) {
    output.resize(start + data.size());
    isal_deflate_stateless_init(stream.get());
    stream->level = 1;
    stream->level_buf = to_unsigned(level_buffer.data());
    stream->level_buf_size = level_buffer.size();
    stream->gzip_flag = IGZIP_ZLIB;
    stream->end_of_stream = 1;
    stream->next_in = const_cast<uint8_t*>(to_unsigned(data.data()));
    stream->avail_in = data.size();
    stream->next_out = to_unsigned(output.data() + start);
    stream->avail_out = data.size();
    if (isal_deflate_stateless(stream.get()) == COMP_OK && stream->avail_in == 0) {
      output.resize(start + stream->total_out);
      return;
    }
  }
  output.resize(start);
  append_deflated(output, data, kNoCompression);
}

size_t inflate_into(ByteView input, MutableByteView output) {
  size_t stream_size = 0;
  const libdeflate_result result =
      libdeflate_zlib_decompress_ex(get_thread_decompressor(), input.data(), input.size(),
                                    output.data(), output.size(), &stream_size, nullptr);
  if (result == LIBDEFLATE_BAD_DATA) {
    throw Error(ErrorCode::invalid_input, "a zlib stream is corrupt or truncated");
  }
  if (result != LIBDEFLATE_SUCCESS) {
    throw_size_mismatch(output.size());
  }
  return stream_size;
}

Bytes inflate_bytes(ByteView input, uint64_t inflated_size, size_t* stream_size) {
  Bytes output = allocate_output(input, inflated_size);
  const size_t consumed_size = inflate_into(input, output);
  if (stream_size != nullptr) {
    *stream_size = consumed_size;
  }
  return output;
}

Bytes inflate_bytes_with_zlib(ByteView input, uint64_t inflated_size, size_t* stream_size) {
  thread_local Inflater inflater;
  inflater.reset();
  Bytes output = allocate_output(input, inflated_size);
  ByteView remaining = input;
  MutableByteView unfilled = output;
  while (!inflater.is_finished()) {
    const size_t remaining_size = remaining.size();
    const size_t size = inflater.inflate(remaining, unfilled);
    unfilled = unfilled.subspan(size);
    if (size == 0 && remaining.size() == remaining_size) {
      break;
    }
  }
  if (!inflater.is_finished() || !unfilled.empty()) {
    throw_size_mismatch(inflated_size);
  }
  *stream_size = input.size() - remaining.size();
  return output;
}

size_t inflate_to_sink(ByteView input, uint64_t inflated_size, Sink& output) {
  if (inflated_size <= kMaxOneShotBytes) {
    size_t stream_size = 0;
    output.write(inflate_bytes(input, inflated_size, &stream_size));
    return stream_size;
  }
  Inflater inflater;
  Bytes buffer(kStreamBufferBytes, '\0');
  ByteView remaining = input;
  uint64_t total_size = 0;
  while (!inflater.is_finished()) {
    const size_t size = inflater.inflate(remaining, buffer);
    total_size += size;
    if (total_size > inflated_size || (inflater.is_finished() && total_size != inflated_size)) {
      throw_size_mismatch(inflated_size);
    }
    if (size == 0 && remaining.empty() && !inflater.is_finished()) {
      throw Error(ErrorCode::invalid_input, "a zlib stream is truncated");
    }
    output.write(ByteView(buffer.data(), size));
  }
  return input.size() - remaining.size();
}

Inflater::Inflater() : stream_(std::make_unique<z_stream>()) {
  if (inflateInit(stream_.get()) != Z_OK) {
    throw std::bad_alloc();
  }
  // zlib's own Adler-32 takes most of the time for stored blocks, so inflate() checks it instead.
  inflateValidate(stream_.get(), 0);
}

Inflater::~Inflater() {
  inflateEnd(stream_.get());
}

size_t Inflater::inflate(ByteView& input, MutableByteView output) {
  const size_t input_size = std::min(input.size(), kMaxZlibPieceBytes);
  const size_t output_size = std::min(output.size(), kMaxZlibPieceBytes);
  stream_->next_in = to_unsigned(input.data());
  stream_->avail_in = input_size;
  stream_->next_out = to_unsigned(output.data());
  stream_->avail_out = output_size;
  const int status = ::inflate(stream_.get(), Z_NO_FLUSH);
  if (status != Z_OK && status != Z_STREAM_END && status != Z_BUF_ERROR) {
    throw Error(ErrorCode::invalid_input, "a zlib stream is corrupt: {}",
                stream_->msg != nullptr ? stream_->msg : zError(status));
  }
  is_finished_ = status == Z_STREAM_END;
  const size_t consumed_size = input_size - stream_->avail_in;
  const size_t stored_size = output_size - stream_->avail_out;
  if (stored_size > 0) {
    adler32_ = libdeflate_adler32(adler32_, output.data(), stored_size);
  }
  for (size_t index = consumed_size - std::min<size_t>(consumed_size, 4); index < consumed_size;
       ++index) {
    last_input_word_ = (last_input_word_ << 8) | static_cast<uint8_t>(input[index]);
  }
  if (is_finished_ && last_input_word_ != adler32_) {
    throw Error(ErrorCode::invalid_input, "a zlib stream is corrupt: incorrect data check");
  }
  input.remove_prefix(consumed_size);
  return stored_size;
}

void Inflater::reset() {
  inflateReset(stream_.get());
  adler32_ = 1;
  is_finished_ = false;
}

Deflater::Deflater(Sink& output, int level)
    : output_(output), stream_(std::make_unique<z_stream>()), buffer_(kStreamBufferBytes, '\0') {
  if (deflateInit(stream_.get(), level) != Z_OK) {
    throw Error(ErrorCode::internal, "cannot start a zlib stream at level {}", level);
  }
}

Deflater::~Deflater() {
  deflateEnd(stream_.get());
}

void Deflater::write(ByteView data) {
  for (size_t offset = 0; offset < data.size(); offset += kMaxZlibPieceBytes) {
    deflate_piece(data.substr(offset, kMaxZlibPieceBytes), Z_NO_FLUSH);
  }
}

void Deflater::finish() {
  deflate_piece({}, Z_FINISH);
}

void Deflater::deflate_piece(ByteView data, int flush_mode) {
  stream_->next_in = to_unsigned(data.data());
  stream_->avail_in = data.size();
  do {
    stream_->next_out = to_unsigned(buffer_.data());
    stream_->avail_out = buffer_.size();
    deflate(stream_.get(), flush_mode);
    if (stream_->avail_out < buffer_.size()) {
      output_.write(ByteView(buffer_.data(), buffer_.size() - stream_->avail_out));
    }
  } while (stream_->avail_out == 0);
}

}  // namespace weir::git
