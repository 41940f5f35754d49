#include "platform/direct_writer.h"

#include "platform/page_cache.h"

namespace weir {

DirectWriter::DirectWriter(File& file) : file_(file) {
  try_set_direct_io(file_, true);
}

void DirectWriter::write(ByteView data) {
  auto& bytes = buffer_->bytes;
  while (!data.empty()) {
    const size_t size = data.copy(bytes.data() + buffered_size_, bytes.size() - buffered_size_);
    data.remove_prefix(size);
    buffered_size_ += size;
    if (buffered_size_ == bytes.size()) {
      file_.write({bytes.data(), std::exchange(buffered_size_, 0)});
    }
  }
}

void DirectWriter::flush() {
  constexpr size_t kMaxSectorBytes = 64 * kKibibyte;
  const ByteView rest(buffer_->bytes.data(), std::exchange(buffered_size_, 0));
  const size_t direct_size = rest.size() / kMaxSectorBytes * kMaxSectorBytes;
  file_.write(rest.substr(0, direct_size));
  try_set_direct_io(file_, false);
  file_.write(rest.substr(direct_size));
}

}  // namespace weir
