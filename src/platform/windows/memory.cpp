// Reserved memory, and the hints about memory and the page cache.

#include <windows.h>

#include "platform/huge_pages.h"
#include "platform/mapped_pages.h"
#include "platform/page_cache.h"
#include "platform/reserved_memory.h"

namespace weir {

// The range counts against the commit limit at once, and uses memory only when it is written.
ReservedMemory::ReservedMemory(uint64_t size_bytes) {
  if (void* address =
          ::VirtualAlloc(nullptr, size_bytes, MEM_RESERVE | MEM_COMMIT, PAGE_READWRITE)) {
    data_ = {static_cast<char*>(address), size_bytes};
  }
}

ReservedMemory::~ReservedMemory() {
  if (!data_.empty()) {
    ::VirtualFree(data_.data(), 0, MEM_RELEASE);
  }
}

void ReservedMemory::prefault_pages(uint64_t /*offset*/, uint64_t /*size_bytes*/) const {}

// Large pages need a privilege that users lack.
void advise_huge_pages(void* /*data*/, size_t /*size_bytes*/) {}

// For pages that are not locked, this call removes them from the working set.
void release_mapped_pages(ByteView mapping) {
  ::VirtualUnlock(const_cast<char*>(mapping.data()), mapping.size());
}

bool is_file_uncached(const File& /*file*/, uint64_t /*offset*/) {
  return false;
}

void start_reading_file(const File& /*file*/) {}

// Only a handle that was opened for it can bypass the cache.
bool try_set_direct_io(const File& /*file*/, bool /*is_direct*/) {
  return false;
}

}  // namespace weir
