#include "server/push/read_ahead_source.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "util/error.h"

namespace weir::server {
namespace {

constexpr uint64_t kMaxFileBytes = kGibibyte;
constexpr size_t kBufferBytes = 64 * kKibibyte;

}  // namespace

size_t ReadAheadSource::read(MutableByteView buffer) {
  if (file_offset_ < file_bytes_) {
    buffer = buffer.first(std::min<uint64_t>(buffer.size(), file_bytes_ - file_offset_));
    file_.value().read_at(file_offset_, buffer);
    file_offset_ += buffer.size();
    // The ingest needs the space. If the file system cannot free it, it is freed at the end.
    if (file_offset_ % kMebibyte < buffer.size()) {
      ::fallocate(file_.value().get_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0,
                  static_cast<off_t>(file_offset_));
    }
    return buffer.size();
  }
  file_.reset();
  if (unwritten_bytes_.empty()) {
    return source_.read(buffer);
  }
  const size_t length = unwritten_bytes_.copy(buffer.data(), buffer.size());
  unwritten_bytes_.erase(0, length);
  return length;
}

void ReadAheadSource::read_ahead() {
  if (std::exchange(has_read_ahead_, true)) {
    return;
  }
  Bytes buffer(kBufferBytes, '\0');
  while (file_bytes_ < kMaxFileBytes) {
    const ByteView data(buffer.data(), source_.read(buffer));
    if (data.empty() || !try_append(data)) {
      unwritten_bytes_ = data;
      return;
    }
  }
}

bool ReadAheadSource::try_append(ByteView data) {
  try {
    disk_.check_free_space(file_bytes_ + data.size());  // It leaves half of the usable space.
    if (!file_) {
      file_ = File::create_anonymous(directory_);
    }
    file_->write(data);
  } catch (const Error& error) {
    spdlog::debug("cannot spool the rest of a request: {}", error.what());
    return false;
  }
  file_bytes_ += data.size();
  return true;
}

}  // namespace weir::server
