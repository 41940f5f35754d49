// A key is a lock on one byte below 2^62. A value is the length of a lock in a slot above that.

#include "platform/key_locks.h"

#include <fcntl.h>

#include <cerrno>

namespace weir {
namespace {

constexpr uint64_t kFirstSlotOffset = uint64_t{1} << 62;
// Twice the longest range, so the ranges of two slots never merge.
constexpr uint64_t kSlotBytes = 2 * kPublishedValueCount;
constexpr uint64_t kSlotsPerTable = uint64_t{1} << 30;

uint64_t get_key_offset(uint64_t key) {
  return key % kFirstSlotOffset;
}

uint64_t get_slot_offset(ValueSlot slot) {
  return kFirstSlotOffset + (slot.table * kSlotsPerTable + slot.key % kSlotsPerTable) * kSlotBytes;
}

struct flock make_range(int16_t type, uint64_t offset, uint64_t length) {
  return {.l_type = type,
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>(offset),
          .l_len = static_cast<off_t>(length)};
}

bool try_set_lock(const File& file, struct flock range) {
  return ::fcntl(file.get_descriptor(), F_OFD_SETLK, &range) == 0 || errno != EAGAIN;
}

std::optional<uint64_t> find_lock_length(const File& file, uint64_t offset) {
  struct flock range = make_range(F_RDLCK, offset, 1);
  return ::fcntl(file.get_descriptor(), F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK
             ? std::optional<uint64_t>(range.l_len)
             : std::nullopt;
}

}  // namespace

bool try_lock_key(const File& file, uint64_t key) {
  return try_set_lock(file, make_range(F_WRLCK, get_key_offset(key), 1));
}

void unlock_key(const File& file, uint64_t key) {
  try_set_lock(file, make_range(F_UNLCK, get_key_offset(key), 1));
}

bool is_key_locked(const File& file, uint64_t key) {
  return find_lock_length(file, get_key_offset(key)).has_value();
}

void publish_value(const File& file, ValueSlot slot, uint64_t value) {
  const uint64_t offset = get_slot_offset(slot);
  const uint64_t length = 1 + value % kPublishedValueCount;
  try_set_lock(file, make_range(F_WRLCK, offset, length));
  try_set_lock(file, make_range(F_UNLCK, offset + length, kSlotBytes - length));
}

std::optional<uint64_t> read_published_value(const File& file, ValueSlot slot) {
  const std::optional<uint64_t> length = find_lock_length(file, get_slot_offset(slot));
  return length ? std::optional(*length - 1) : std::nullopt;
}

}  // namespace weir
