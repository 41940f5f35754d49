// Hints for files that will be read soon, and I/O past the page cache. A hint or a direct transfer
// that fails is no error: the caller's ordinary read or write reports the cause.

#pragma once

#include "platform/file.h"

namespace weir {

// Whether a read of `file` at `offset` would wait for the disk. False if the system cannot tell. It
// may start that read.
bool is_file_uncached(const File& file, uint64_t offset = 0);

// Starts to read `file` into the page cache, and does not wait. The file may be closed at once.
void start_reading_file(const File& file);

// Makes the reads and writes of `file` bypass the page cache, or use it again. Returns false if its
// file system has no direct I/O.
bool try_set_direct_io(const File& file, bool is_direct);

// Reads up to `size` bytes from the start of `file`, its whole pages past the page cache. The
// result points into `buffer`. Returns nullopt if those pages cannot be read in that way.
std::optional<ByteView> try_read_directly(const File& file, size_t size, Bytes& buffer);

// Writes the whole pages at the start of `data` past the page cache, by way of `buffer`. `offset`
// is a multiple of the page size. Returns the bytes that are left for an ordinary write.
ByteView write_pages_directly(const File& file, uint64_t offset, ByteView data, Bytes& buffer);

}  // namespace weir
