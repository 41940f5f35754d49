// A library for LD_PRELOAD that numbers the calls by which a process changes the file system, and
// injects a fault at one of them.
//
//   WEIR_FAULT_LOG=FILE    appends "NAME PATH" for each call
//   WEIR_KILL_AT=N         sends SIGKILL in place of call N, after half the sectors of a write
//   WEIR_TERMINATE_AT=N    sends SIGTERM before call N
//   WEIR_STOP_AT=N         sends SIGSTOP before call N
//   WEIR_DISK_FULL_AT=N    fails call N and all later ones that need space with ENOSPC
//   WEIR_SYNC_FAILS_UNDER=DIRECTORY   fails the sync of each regular file below it with EIO
//   WEIR_MEMINFO=FILE      opens FILE in place of /proc/meminfo
//   WEIR_TLS_FAULT=corrupt|stall      changes a byte in each record of a large TLS write, or
//                                     delays that write by 10 s

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

constexpr size_t kSectorBytes = 512;

// The numbers are those of one process's calls, so the Git commands that it runs get no faults.
[[gnu::constructor]] void unload_from_children() {
  if (std::string_view(program_invocation_short_name) == "weir") {
    ::unsetenv("LD_PRELOAD");
  }
}

long read_call_number(const char* variable) {
  const char* text = std::getenv(variable);
  return text == nullptr ? LONG_MAX : std::strtol(text, nullptr, 10);
}

// `path` is absolute, or relative to `descriptor`; if it is empty, `descriptor` is the file itself.
void log_call(const char* name, int descriptor, const char* path) {
  static const char* const log_path = std::getenv("WEIR_FAULT_LOG");
  if (log_path == nullptr) {
    return;
  }
  static const long log =
      ::syscall(SYS_openat, AT_FDCWD, log_path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666);
  char base[PATH_MAX] = "";
  if (path[0] != '/') {
    const std::string link =
        "/proc/self/" + (descriptor == AT_FDCWD ? "cwd" : "fd/" + std::to_string(descriptor));
    [[maybe_unused]] const ssize_t size = ::readlink(link.c_str(), base, sizeof(base) - 1);
  }
  const char* separator = base[0] != '\0' && path[0] != '\0' ? "/" : "";
  const std::string line = std::string(name) + ' ' + base + separator + path + '\n';
  ::syscall(SYS_write, log, line.data(), line.size());
}

enum class Fault { none, kill, disk_full };

Fault count_call(const char* name, int descriptor, const char* path) {
  static const long kill_number = read_call_number("WEIR_KILL_AT");
  static const long disk_full_number = read_call_number("WEIR_DISK_FULL_AT");
  static const long terminate_number = read_call_number("WEIR_TERMINATE_AT");
  static const long stop_number = read_call_number("WEIR_STOP_AT");
  static std::atomic<long> call_count = 0;
  const long number = call_count++;
  log_call(name, descriptor, path);
  if (number == terminate_number) {
    std::raise(SIGTERM);
  }
  if (number == stop_number) {
    std::raise(SIGSTOP);
  }
  if (number >= kill_number) {
    return Fault::kill;
  }
  return number >= disk_full_number ? Fault::disk_full : Fault::none;
}

enum class Space { needed, not_needed };

// Calls the C library's function `name` with `arguments`, unless a fault is due.
template <typename Result = int, typename... Arguments>
Result run_call(Fault fault, Space space, const char* name, Arguments... arguments) {
  if (fault == Fault::kill) {
    std::raise(SIGKILL);
  }
  if (fault == Fault::disk_full && space == Space::needed) {
    errno = ENOSPC;
    return -1;
  }
  return reinterpret_cast<Result (*)(Arguments...)>(::dlsym(RTLD_NEXT, name))(arguments...);
}

bool is_memory_file(int descriptor) {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error)
      .string()
      .starts_with("/memfd:");
}

// Standard streams, sockets, event descriptors and memory files are left alone.
Fault count_write(int descriptor) {
  struct stat status{};
  const bool is_file =
      descriptor > STDERR_FILENO && ::fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode);
  return is_file && !is_memory_file(descriptor) ? count_call("write", descriptor, "") : Fault::none;
}

bool should_fail_sync(int descriptor) {
  static const char* const directory = std::getenv("WEIR_SYNC_FAILS_UNDER");
  if (directory == nullptr) {
    return false;
  }
  std::error_code error;
  const std::filesystem::path path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
  return path.string().starts_with(directory) && std::filesystem::is_regular_file(path, error);
}

int open_file(int directory, const char* path, int flags, va_list arguments) {
  if (const char* replacement = std::getenv("WEIR_MEMINFO");
      replacement != nullptr && std::string_view(path) == "/proc/meminfo") {
    path = replacement;
  }
  const bool creates = (flags & O_CREAT) != 0;
  const mode_t mode = creates || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(arguments, mode_t) : 0;
  const Fault fault = creates ? count_call("create", directory, path) : Fault::none;
  return run_call(fault, Space::needed, "openat", directory, path, flags, mode);
}

}  // namespace

extern "C" {

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int result = open_file(AT_FDCWD, path, flags, arguments);
  va_end(arguments);
  return result;
}

int openat(int directory, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int result = open_file(directory, path, flags, arguments);
  va_end(arguments);
  return result;
}

ssize_t write(int descriptor, const void* data, size_t size) {
  const Fault fault = count_write(descriptor);
  if (fault == Fault::kill) {
    ::syscall(SYS_write, descriptor, data, size / 2 / kSectorBytes * kSectorBytes);
  }
  return run_call<ssize_t>(fault, Space::needed, "write", descriptor, data, size);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  return run_call<ssize_t>(count_write(descriptor), Space::needed, "pwrite", descriptor, data, size,
                           offset);
}

int ftruncate(int descriptor, off_t size) noexcept {
  return run_call(count_call("truncate", descriptor, ""), Space::not_needed, "ftruncate",
                  descriptor, size);
}

int fsync(int descriptor) {
  if (should_fail_sync(descriptor)) {
    errno = EIO;
    return -1;
  }
  return run_call(count_call("sync", descriptor, ""), Space::needed, "fsync", descriptor);
}

int syncfs(int descriptor) noexcept {
  return run_call(count_call("syncfs", descriptor, ""), Space::needed, "syncfs", descriptor);
}

int rename(const char* source, const char* destination) noexcept {
  log_call("rename-from", AT_FDCWD, source);
  return run_call(count_call("rename", AT_FDCWD, destination), Space::needed, "rename", source,
                  destination);
}

int renameat2(int source_directory, const char* source, int directory, const char* destination,
              unsigned flags) noexcept {
  log_call("rename-from", source_directory, source);
  return run_call(count_call("rename", directory, destination), Space::needed, "renameat2",
                  source_directory, source, directory, destination, flags);
}

int mkdirat(int directory, const char* path, mode_t mode) noexcept {
  return run_call(count_call("create", directory, path), Space::needed, "mkdirat", directory, path,
                  mode);
}

int mkdir(const char* path, mode_t mode) noexcept {
  return mkdirat(AT_FDCWD, path, mode);
}

int symlinkat(const char* target, int directory, const char* path) noexcept {
  return run_call(count_call("create", directory, path), Space::needed, "symlinkat", target,
                  directory, path);
}

int symlink(const char* target, const char* path) noexcept {
  return symlinkat(target, AT_FDCWD, path);
}

int unlinkat(int directory, const char* path, int flags) noexcept {
  return run_call(count_call("remove", directory, path), Space::not_needed, "unlinkat", directory,
                  path, flags);
}

int unlink(const char* path) noexcept {
  return unlinkat(AT_FDCWD, path, 0);
}

int remove(const char* path) noexcept {
  return run_call(count_call("remove", AT_FDCWD, path), Space::not_needed, "remove", path);
}

int SSL_write_ex(void* connection, const char* data, size_t size, size_t* written_size) {
  constexpr size_t kMinFaultyBytes = 8192;
  constexpr size_t kRecordBytes = 16384;
  constexpr unsigned kStallSeconds = 10;
  const char* variable = std::getenv("WEIR_TLS_FAULT");
  const std::string_view fault = variable != nullptr && size >= kMinFaultyBytes ? variable : "";
  // A write that is repeated must have the same address.
  thread_local std::string copy;
  if (fault == "corrupt") {
    copy.assign(data, size);
    for (size_t offset = kMinFaultyBytes - 1; offset < size; offset += kRecordBytes) {
      copy[offset] ^= 1;
    }
    data = copy.data();
  } else if (fault == "stall") {
    ::sleep(kStallSeconds);
  }
  return run_call(Fault::none, Space::not_needed, "SSL_write_ex", connection, data, size,
                  written_size);
}

}  // extern "C"
