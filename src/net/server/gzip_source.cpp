#include "net/server/gzip_source.h"

#include "util/error.h"

namespace weir::net {

GzipSource::GzipSource(Source& input) : input_(input), input_buffer_(32 * kKibibyte, '\0') {
  constexpr int kGzipWindowBits = 16 + MAX_WBITS;
  if (inflateInit2(&stream_, kGzipWindowBits) != Z_OK) {
    throw std::bad_alloc();
  }
}

GzipSource::~GzipSource() {
  inflateEnd(&stream_);
}

size_t GzipSource::read(MutableByteView buffer) {
  if (buffer.empty()) {
    return 0;
  }
  const auto capacity = static_cast<uInt>(std::min<size_t>(buffer.size(), UINT_MAX));
  stream_.next_out = to_unsigned(buffer.data());
  stream_.avail_out = capacity;
  while (!is_finished_ && stream_.avail_out == capacity) {
    if (stream_.avail_in == 0) {
      stream_.next_in = to_unsigned(input_buffer_.data());
      stream_.avail_in = static_cast<uInt>(input_.read(input_buffer_));
    }
    const int result = inflate(&stream_, Z_NO_FLUSH);
    if (result != Z_OK && result != Z_STREAM_END) {
      throw Error(ErrorCode::invalid_input, "the gzip request body is invalid: {}",
                  stream_.msg == nullptr ? "it is truncated" : stream_.msg);
    }
    is_finished_ = result == Z_STREAM_END;
  }
  // The end of the HTTP body follows, and the request counts as received only once that is parsed.
  if (stream_.avail_out == capacity) {
    input_.read(input_buffer_);
  }
  return capacity - stream_.avail_out;
}

}  // namespace weir::net
