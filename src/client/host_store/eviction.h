// Keeps the host store within its bound. Other processes may use the store meanwhile: a file that
// they have opened stays readable.

#pragma once

#include "platform/file.h"

namespace weir::client {

// Small files count for more than their size, which bounds their number and so the time of a scan.
uint64_t get_charged_bytes(uint64_t file_size, uint64_t max_bytes);

// When the added bytes call for a scan of the store, as a divisor of its bound.
enum class EvictionTrigger : uint8_t {
  foreground = 8,  // A user may be waiting.
  background = 16,
};

// Adds to a total that all processes share. Each time that reaches its part of `max_bytes`, it
// removes the least recently used files of all repositories until an eighth of the bound is free,
// and the files that killed commands left. The bound is lower while the file system lacks the
// space for it. A file that a workspace shares counts as empty. It ignores failures.
void report_added_bytes(const Path& user_directory, uint64_t added_bytes, uint64_t max_bytes,
                        EvictionTrigger urgency = EvictionTrigger::foreground) noexcept;

// Whether report_added_bytes() would evict in the background.
bool is_background_eviction_due(const Path& user_directory, uint64_t added_bytes,
                                uint64_t max_bytes) noexcept;

}  // namespace weir::client
