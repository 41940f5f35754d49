// Numbered locks and values that processes share through one empty file. Each belongs to the open
// file that set it, and vanishes when that is closed or its process dies. No call waits or throws.

#pragma once

#include "platform/file.h"

namespace weir {

// Returns false if another open file has locked `key`, of which the low 62 bits count. It returns
// true where the file system has no such locks.
bool try_lock_key(const File& file, uint64_t key);
void unlock_key(const File& file, uint64_t key);
// By another open file.
bool is_key_locked(const File& file, uint64_t key);

// Values are stored modulo this.
inline constexpr uint64_t kPublishedValueCount = uint64_t{1} << 29;

struct ValueSlot {
  uint8_t table = 0;  // 0, 1 or 2.
  uint64_t key = 0;   // The low 30 bits count.
};

// Sets the value of `slot`, unless another open file has set one. A reader sees the old value or
// the new one, even if this process is paused during the call.
void publish_value(const File& file, ValueSlot slot, uint64_t value);
// Returns the value that another open file has set.
std::optional<uint64_t> read_published_value(const File& file, ValueSlot slot);

}  // namespace weir
