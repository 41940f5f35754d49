// Hints for files that will be read soon. No function reports an error.

#pragma once

#include "platform/file.h"

namespace weir {

// Whether a read of the start of `file` would wait for the disk. False if the system cannot tell.
bool is_file_uncached(const File& file);

// Starts to read `file` into the page cache, and does not wait. The file may be closed at once.
void start_reading_file(const File& file);

}  // namespace weir
