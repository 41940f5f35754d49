#include "platform/reserved_memory.h"

#include <sys/mman.h>

namespace weir {

ReservedMemory::ReservedMemory(uint64_t size_bytes) {
  void* address = ::mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address != MAP_FAILED) {
    data_ = {static_cast<char*>(address), size_bytes};
  }
}

ReservedMemory::~ReservedMemory() {
  if (!data_.empty()) {
    ::munmap(data_.data(), data_.size());
  }
}

void ReservedMemory::prefault_pages(uint64_t offset, uint64_t size_bytes) const {
  ::madvise(data_.data() + offset, size_bytes, MADV_POPULATE_WRITE);
}

}  // namespace weir
