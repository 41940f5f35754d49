#include "platform/page_cache.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <cerrno>

namespace weir {

bool is_file_uncached(const File& file, uint64_t offset) {
  char byte = 0;
  const iovec buffer{.iov_base = &byte, .iov_len = 1};
  return ::preadv2(file.get_descriptor(), &buffer, 1, static_cast<off_t>(offset), RWF_NOWAIT) < 0 &&
         errno == EAGAIN;
}

void start_reading_file(const File& file) {
  ::posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_WILLNEED);
}

bool try_set_direct_io(const File& file, bool is_direct) {
  const int flags = ::fcntl(file.get_descriptor(), F_GETFL);
  return ::fcntl(file.get_descriptor(), F_SETFL,
                 is_direct ? flags | O_DIRECT : flags & ~O_DIRECT) == 0;
}

}  // namespace weir
