#include "util/stream.h"

#include <algorithm>
#include <memory>

#include "util/error.h"

namespace weir {

size_t MemorySource::read(MutableByteView buffer) {
  const size_t size = data_.copy(buffer.data(), buffer.size());
  data_.remove_prefix(size);
  return size;
}

void BufferedSink::write(ByteView data) {
  const bool is_large = data.size() >= capacity_bytes_ / 2;
  if (is_large || buffer_.size() + data.size() > capacity_bytes_) {
    write_buffer();
  }
  if (is_large) {
    output_.write(data);
  } else {
    buffer_.append(data);
  }
}

void BufferedSink::flush() {
  write_buffer();
  output_.flush();
}

void BufferedSink::write_buffer() {
  if (!buffer_.empty()) {
    output_.write(buffer_);
    buffer_.clear();
  }
}

size_t read_fully(Source& source, MutableByteView buffer) {
  size_t offset = 0;
  while (offset < buffer.size()) {
    const size_t size = source.read(buffer.subspan(offset));
    if (size == 0) {
      break;
    }
    offset += size;
  }
  return offset;
}

Bytes read_all(Source& source, uint64_t limit_bytes, std::string_view subject) {
  Bytes data;
  size_t size = 0;
  while (size == data.size()) {
    const uint64_t step = std::clamp<uint64_t>(size, 4 * kKibibyte, 16 * kMebibyte);
    data.resize(size + std::min(step - 1, limit_bytes - size) + 1);
    size += read_fully(source, MutableByteView(data).subspan(size));
    if (size > limit_bytes) {
      throw Error(ErrorCode::limit_exceeded, "{} exceeds the limit of {} bytes", subject,
                  limit_bytes);
    }
  }
  data.resize(size);
  return data;
}

uint64_t copy_stream(Source& source, Sink& sink) {
  constexpr size_t kBufferBytes = 256 * kKibibyte;
  const auto buffer = std::make_unique_for_overwrite<char[]>(kBufferBytes);
  uint64_t total_size = 0;
  while (const size_t size = source.read({buffer.get(), kBufferBytes})) {
    sink.write({buffer.get(), size});
    total_size += size;
  }
  return total_size;
}

}  // namespace weir
