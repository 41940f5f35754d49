// The lock of a file is a lock of one byte far beyond its end, so it hinders no I/O.
//
// Windows cannot lock a directory, and a lock file inside would appear in its listing and prevent
// its rename. So that lock is an instance of a named pipe, which nothing connects to. The name has
// the directory's id. All instances of a pipe must have one direction, so a shared lock, which is
// outbound, and an exclusive lock, which is inbound and the only instance, exclude each other. The
// kernel removes an instance with its handle.

#include "platform/windows/file_locks.h"

#include <thread>

#include "platform/environment.h"
#include "platform/process.h"
#include "platform/windows/entry.h"
#include "platform/windows/handle_state.h"

namespace weir {
namespace {

constexpr DWORD kLockOffsetHigh = 0x7ffffffe;  // Above all keys of key_locks.h.
constexpr std::chrono::milliseconds kPollInterval{5};

std::string get_pipe_name(const File& directory) {
  return R"(\\.\pipe\weir-lock-)" + format_file_id(directory);
}

bool try_lock_directory(const File& directory, LockMode mode) {
  const std::string name = get_pipe_name(directory);
  const bool is_shared = mode == LockMode::shared;
  FileDescriptor instance = adopt_handle(::CreateNamedPipeA(
      name.c_str(),
      is_shared ? PIPE_ACCESS_OUTBOUND : PIPE_ACCESS_INBOUND | FILE_FLAG_FIRST_PIPE_INSTANCE,
      PIPE_REJECT_REMOTE_CLIENTS, is_shared ? PIPE_UNLIMITED_INSTANCES : 1, 0, 0, 0, nullptr));
  if (!instance.is_open()) {
    check_call(::GetLastError() == ERROR_ACCESS_DENIED || ::GetLastError() == ERROR_PIPE_BUSY,
               "lock", directory.get_path());
    return false;
  }
  set_directory_lock(directory, {name, std::move(instance)});
  return true;
}

bool try_lock_file(const File& file, LockMode mode) {
  OVERLAPPED offset{};
  offset.OffsetHigh = kLockOffsetHigh;
  const DWORD flags = mode == LockMode::shared ? 0 : LOCKFILE_EXCLUSIVE_LOCK;
  const bool is_locked =
      ::LockFileEx(get_handle(file), flags | LOCKFILE_FAIL_IMMEDIATELY, 0, 1, 0, &offset);
  check_call(is_locked || ::GetLastError() == ERROR_LOCK_VIOLATION, "lock", file.get_path());
  return is_locked;
}

bool is_directory_handle(const File& file) {
  return read_entry_type(get_handle(file)) == FileType::directory;
}

}  // namespace

// As with flock(2), a change of the mode is not atomic.
bool File::try_lock(LockMode mode) const {
  unlock();
  return is_directory_handle(*this) ? try_lock_directory(*this, mode) : try_lock_file(*this, mode);
}

void File::lock(LockMode mode) const {
  while (!try_lock(mode)) {
    std::this_thread::sleep_for(kPollInterval);
  }
}

void File::unlock() const {
  if (is_directory_handle(*this)) {
    set_directory_lock(*this, {});
  } else {
    ::UnlockFile(get_handle(*this), 0, kLockOffsetHigh, 1, 0);
  }
}

std::string format_ancestor_locks() {
  std::string names = find_environment_variable(kAncestorLocksVariable).value_or("");
  for (const std::string& name : list_directory_locks()) {
    names += name + ';';
  }
  return names;
}

bool is_locked_by_ancestor(const File& file) {
  return find_environment_variable(kAncestorLocksVariable)
             .value_or("")
             .find(get_pipe_name(file) + ';') != std::string::npos;
}

}  // namespace weir
