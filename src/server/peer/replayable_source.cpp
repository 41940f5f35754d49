#include "server/peer/replayable_source.h"

#include <spdlog/spdlog.h>

#include "util/error.h"

namespace weir::server {

ReplayableSource::ReplayableSource(Source& source, const Path& directory, const DiskSpace& disk)
    : source_(source), disk_(disk) {
  try {
    copy_ = File::create_anonymous(directory);
  } catch (const Error& error) {
    spdlog::debug("keeping no copy of a request: {}", error.what());
  }
}

size_t ReplayableSource::read(MutableByteView buffer) {
  try {
    if (offset_ < copied_bytes_) {
      buffer = buffer.first(std::min<uint64_t>(buffer.size(), copied_bytes_ - offset_));
      copy_.value().read_at(offset_, buffer);
    } else {
      buffer = buffer.first(source_.read(buffer));
      append_to_copy({buffer.data(), buffer.size()});
    }
  } catch (const Error&) {
    copy_.reset();
    throw;
  }
  offset_ += buffer.size();
  return buffer.size();
}

bool ReplayableSource::try_rewind() {
  if (copy_) {
    offset_ = 0;
  }
  return copy_.has_value();
}

void ReplayableSource::append_to_copy(ByteView data) {
  if (!copy_) {
    return;
  }
  try {
    disk_.check_free_space(data.size());
    copy_->write_at(copied_bytes_, data);
    copied_bytes_ += data.size();
  } catch (const Error& error) {
    spdlog::debug("keeping no copy of a request: {}", error.what());
    copy_.reset();
  }
}

}  // namespace weir::server
