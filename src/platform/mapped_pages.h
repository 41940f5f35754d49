#pragma once

#include "util/bytes.h"

namespace weir {

// Removes the pages of `mapping`, which is all the data of a MappedFile, from this process's
// resident memory. They stay readable, and usually stay in the page cache. It reports no error.
void release_mapped_pages(ByteView mapping);

}  // namespace weir
