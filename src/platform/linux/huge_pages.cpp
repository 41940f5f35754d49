#include "platform/huge_pages.h"

#include <sys/mman.h>

#include <memory>

#include "util/bytes.h"

namespace weir {

void advise_huge_pages(void* data, size_t size_bytes) {
  constexpr size_t kHugePageBytes = 2 * kMebibyte;
  if (std::align(kHugePageBytes, kHugePageBytes, data, size_bytes) != nullptr) {
    ::madvise(data, size_bytes - (size_bytes % kHugePageBytes), MADV_HUGEPAGE);
  }
}

}  // namespace weir
