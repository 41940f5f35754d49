#include "platform/page_cache.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <cerrno>

namespace weir {

bool is_file_uncached(const File& file) {
  char byte = 0;
  const iovec buffer{.iov_base = &byte, .iov_len = 1};
  return ::preadv2(file.get_descriptor(), &buffer, 1, 0, RWF_NOWAIT) < 0 && errno == EAGAIN;
}

void start_reading_file(const File& file) {
  ::posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_WILLNEED);
}

}  // namespace weir
