// A key is a lock on one byte below 2^62. A value is a named section of shared memory, which the
// kernel removes with its last handle. Only processes of one logon session see it.

#include "platform/key_locks.h"

#include <atomic>

#include "platform/windows/handle_state.h"
#include "platform/windows/system_call.h"

namespace weir {
namespace {

constexpr uint64_t kKeyCount = uint64_t{1} << 62;
constexpr uint64_t kSlotsPerTable = uint64_t{1} << 30;
constexpr int kMaxLockAttemptCount = 100;

bool try_lock_byte(const File& file, uint64_t offset, DWORD flags) {
  OVERLAPPED position{};
  position.Offset = static_cast<DWORD>(offset);
  position.OffsetHigh = static_cast<DWORD>(offset >> 32);
  return ::LockFileEx(get_handle(file), flags | LOCKFILE_FAIL_IMMEDIATELY, 0, 1, 0, &position) ||
         ::GetLastError() != ERROR_LOCK_VIOLATION;
}

void unlock_byte(const File& file, uint64_t offset) {
  ::UnlockFile(get_handle(file), static_cast<DWORD>(offset), static_cast<DWORD>(offset >> 32), 1,
               0);
}

std::string get_section_name(const File& file, ValueSlot slot) {
  const FileId id = try_get_handle_status(get_handle(file)).value_or(FileStatus()).id;
  return fmt::format("weir-value-{:x}-{:x}-{}-{}", id.device, id.inode, slot.table,
                     slot.key % kSlotsPerTable);
}

// The section holds one more than the value, so that a new one holds none.
void use_section(const FileDescriptor& section,
                 absl::FunctionRef<void(std::atomic_ref<uint64_t>)> use) {
  if (void* view = ::MapViewOfFile(to_handle(section.get()), FILE_MAP_WRITE, 0, 0, 0)) {
    use(std::atomic_ref(*static_cast<uint64_t*>(view)));
    ::UnmapViewOfFile(view);
  }
}

}  // namespace

bool try_lock_key(const File& file, uint64_t key) {
  HandleState& state = get_handle_state(file);
  const std::scoped_lock lock(state.mutex);
  key %= kKeyCount;
  // The brief shared lock of is_key_locked() is no owner.
  for (int attempt = 1;
       !state.locked_keys.contains(key) && !try_lock_byte(file, key, LOCKFILE_EXCLUSIVE_LOCK);
       ++attempt) {
    if (attempt == kMaxLockAttemptCount || !try_lock_byte(file, key, 0)) {
      return false;
    }
    unlock_byte(file, key);
    ::SwitchToThread();
  }
  state.locked_keys.insert(key);
  return true;
}

void unlock_key(const File& file, uint64_t key) {
  HandleState& state = get_handle_state(file);
  const std::scoped_lock lock(state.mutex);
  if (state.locked_keys.erase(key % kKeyCount) != 0) {
    unlock_byte(file, key % kKeyCount);
  }
}

bool is_key_locked(const File& file, uint64_t key) {
  HandleState& state = get_handle_state(file);
  const std::scoped_lock lock(state.mutex);
  key %= kKeyCount;
  if (state.locked_keys.contains(key)) {
    return false;
  }
  if (!try_lock_byte(file, key, 0)) {
    return true;
  }
  unlock_byte(file, key);
  return false;
}

void publish_value(const File& file, ValueSlot slot, uint64_t value) {
  const std::string name = get_section_name(file, slot);
  HandleState& state = get_handle_state(file);
  const std::scoped_lock lock(state.mutex);
  if (!state.value_sections.contains(name)) {
    FileDescriptor section = adopt_handle(::CreateFileMappingA(
        INVALID_HANDLE_VALUE, nullptr, PAGE_READWRITE, 0, sizeof(uint64_t), name.c_str()));
    if (!section.is_open() || ::GetLastError() == ERROR_ALREADY_EXISTS) {
      return;
    }
    state.value_sections[name] = std::move(section);
  }
  use_section(state.value_sections[name],
              [&](std::atomic_ref<uint64_t> stored) { stored = 1 + value % kPublishedValueCount; });
}

std::optional<uint64_t> read_published_value(const File& file, ValueSlot slot) {
  const std::string name = get_section_name(file, slot);
  HandleState& state = get_handle_state(file);
  const std::scoped_lock lock(state.mutex);
  const FileDescriptor section =
      adopt_handle(::OpenFileMappingA(FILE_MAP_WRITE, FALSE, name.c_str()));
  uint64_t value = 0;
  if (section.is_open() && !state.value_sections.contains(name)) {
    use_section(section, [&](std::atomic_ref<uint64_t> stored) { value = stored; });
  }
  return value == 0 ? std::nullopt : std::optional(value - 1);
}

}  // namespace weir
