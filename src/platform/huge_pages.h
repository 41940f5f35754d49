#pragma once

#include <cstddef>

namespace weir {

// Asks the kernel for transparent huge pages in a large allocation that has not been written yet.
// Random access to it then misses the TLB far less often. It does nothing where they are disabled.
void advise_huge_pages(void* data, size_t size_bytes);

}  // namespace weir
