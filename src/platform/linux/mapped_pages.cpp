#include "platform/mapped_pages.h"

#include <sys/mman.h>

namespace weir {

void release_mapped_pages(ByteView mapping) {
  ::madvise(const_cast<char*>(mapping.data()), mapping.size(), MADV_DONTNEED);
}

}  // namespace weir
