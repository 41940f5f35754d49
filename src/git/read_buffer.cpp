#include "git/read_buffer.h"

#include <algorithm>

namespace weir::git {

bool ReadBuffer::fill_to(size_t size) {
  if (available_.size() >= size) {
    return true;
  }
  std::ranges::copy(available_, buffer_.begin());
  buffer_.resize(std::max(buffer_.size(), size));
  available_ = ByteView(buffer_.data(), available_.size());
  while (available_.size() < size) {
    const size_t read_size = source_.read(MutableByteView(buffer_).subspan(available_.size()));
    if (read_size == 0) {
      return false;
    }
    available_ = ByteView(buffer_.data(), available_.size() + read_size);
  }
  return true;
}

size_t ReadBuffer::read(MutableByteView output) {
  if (available_.empty()) {
    return source_.read(output);
  }
  const size_t size = available_.copy(output.data(), output.size());
  consume(size);
  return size;
}

}  // namespace weir::git
