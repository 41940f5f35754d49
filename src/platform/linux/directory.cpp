#include "platform/directory.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <climits>

#include "platform/file_system.h"
#include "platform/linux/lease.h"
#include "platform/linux/system_call.h"
#include "platform/permissions.h"
#include "util/error.h"
#include "util/path_text.h"
#include "util/text.h"

namespace weir {
namespace {

constexpr int kDirectoryFlags = O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;

// Opening each component by itself takes seconds for a deep tree. This fails for a symbolic link, a
// path above PATH_MAX and a kernel without openat2(), so the caller must still be able to do that.
FileDescriptor try_open_in_one_call(int parent, std::string_view prefix) {
  const open_how how{.flags = kDirectoryFlags, .resolve = RESOLVE_NO_SYMLINKS | RESOLVE_BENEATH};
  const std::string path(prefix.empty() ? "." : prefix);
  return FileDescriptor(
      static_cast<int>(::syscall(SYS_openat2, parent, path.c_str(), &how, sizeof(how))));
}

// Updating the access time costs as much as reading a small file. Only the owner may skip it.
FileDescriptor try_open_without_access_time(int parent, const char* path, int flags) {
  FileDescriptor descriptor(::openat(parent, path, flags | O_NOATIME));
  if (!descriptor.is_open() && errno == EPERM) {
    descriptor = FileDescriptor(::openat(parent, path, flags));
  }
  return descriptor;
}

}  // namespace

Directory Directory::open_root(const Path& path) {
  FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_open()) {
    throw_system_error("open", quote_text(path.string()));
  }
  return {std::move(descriptor), ""};
}

std::optional<Directory> Directory::descend(std::string_view prefix, bool creates_missing) const {
  FileDescriptor current = try_open_in_one_call(get_descriptor(), prefix);
  if (current.is_open()) {
    return Directory(std::move(current), std::string(prefix_).append(prefix));
  }
  if (errno == ENOENT && !creates_missing) {
    return std::nullopt;
  }
  std::string_view remaining = prefix.empty() ? "./" : prefix;
  // Usually only the last component is missing.
  current = try_open_in_one_call(get_descriptor(), get_parent_prefix(prefix));
  remaining.remove_prefix(current.is_open() ? get_parent_prefix(prefix).size() : 0);
  while (!remaining.empty()) {
    const int parent = current.is_open() ? current.get() : get_descriptor();
    const std::string name(remaining.substr(0, remaining.find('/')));
    remaining.remove_prefix(std::min(name.size() + 1, remaining.size()));
    int child = ::openat(parent, name.c_str(), kDirectoryFlags);
    if (child < 0 && errno == ENOENT && creates_missing) {
      if (::mkdirat(parent, name.c_str(), 0777) != 0 && errno != EEXIST) {
        fail("create directory", prefix);
      }
      child = ::openat(parent, name.c_str(), kDirectoryFlags);
    }
    if (child < 0) {
      if (errno == ENOENT || errno == ENOTDIR || errno == ELOOP) {
        return std::nullopt;
      }
      fail("open directory", prefix);
    }
    current = FileDescriptor(child);
  }
  return Directory(std::move(current), std::string(prefix_).append(prefix));
}

std::optional<FileStatus> Directory::get_status(const char* name) const {
  struct stat status{};
  if (::fstatat(get_descriptor(), name, &status, AT_SYMLINK_NOFOLLOW) == 0) {
    return to_file_status(status);
  }
  if (errno != ENOENT && errno != ENAMETOOLONG) {
    fail("stat", name);
  }
  return std::nullopt;
}

std::optional<File> Directory::open_file(const char* name, OpenMode mode) const {
  // O_NONBLOCK keeps a FIFO from blocking the call.
  FileDescriptor descriptor(
      ::openat(get_descriptor(), name, get_open_flags(mode) | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (descriptor.is_open()) {
    return File(std::move(descriptor), prefix_ + name);
  }
  if (errno != ENOENT) {
    fail("open", name);
  }
  return std::nullopt;
}

std::optional<File> Directory::try_open_for_reading(const char* path) const {
  constexpr int kFlags = O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_NOCTTY | O_CLOEXEC;
  FileDescriptor descriptor = try_open_without_access_time(get_descriptor(), path, kFlags);
  return descriptor.is_open() ? std::optional(File(std::move(descriptor), Path())) : std::nullopt;
}

bool Directory::may_have_entry(const char* path) const {
  return ::faccessat(get_descriptor(), path, F_OK, AT_EACCESS) == 0 || errno != ENOENT;
}

bool Directory::is_readable(const char* name) const {
  return ::faccessat(get_descriptor(), name, R_OK, 0) == 0;
}

std::string Directory::read_link(const char* name) const {
  char target[PATH_MAX];
  const ssize_t size = ::readlinkat(get_descriptor(), name, target, sizeof(target));
  if (size < 0) {
    fail("read link", name);
  }
  return {target, static_cast<size_t>(size)};
}

std::vector<std::string> Directory::list_names() const {
  const FileDescriptor stream =
      try_open_without_access_time(get_descriptor(), ".", kDirectoryFlags);
  alignas(dirent64) char buffer[16 * kKibibyte];
  std::vector<std::string> names;
  while (true) {
    const ssize_t size = stream.is_open() ? ::getdents64(stream.get(), buffer, sizeof(buffer)) : -1;
    // A directory that has been removed gives ENOENT.
    if (size == 0 || (size < 0 && errno == ENOENT)) {
      return names;
    }
    if (size < 0) {
      fail("list", ".");
    }
    for (ssize_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer + offset);
      offset += entry->d_reclen;
      if (const std::string_view name = entry->d_name; name != "." && name != "..") {
        names.emplace_back(name);
      }
    }
  }
}

LeaseSupport Directory::get_lease_support() const {
  struct statfs status{};
  switch (::fstatfs(get_descriptor(), &status) == 0 ? status.f_type : 0) {
    case EXT4_SUPER_MAGIC:
    case XFS_SUPER_MAGIC:
    case TMPFS_MAGIC:
      return LeaseSupport::full;
    case BTRFS_SUPER_MAGIC:
    case OVERLAYFS_SUPER_MAGIC:
      return LeaseSupport::partial;
    default:
      return LeaseSupport::none;
  }
}

std::optional<File> Directory::open_if_unused(const char* name) const {
  FileDescriptor descriptor(
      ::openat(get_descriptor(), name, O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_NOATIME | O_CLOEXEC));
  if (!descriptor.is_open()) {
    return std::nullopt;
  }
  File file(std::move(descriptor), prefix_ + name);
  return try_lease_file(file, F_WRLCK) ? std::optional(std::move(file)) : std::nullopt;
}

std::optional<File> Directory::try_create_file(const char* name, Permissions permissions) const {
  FileDescriptor descriptor(
      ::openat(get_descriptor(), name, O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, permissions));
  if (descriptor.is_open()) {
    return File(std::move(descriptor), prefix_ + name);
  }
  if (errno != EEXIST) {
    fail("create", name);
  }
  return std::nullopt;
}

bool Directory::try_create_link(const char* name, const std::string& target) const {
  if (::symlinkat(target.c_str(), get_descriptor(), name) == 0) {
    return true;
  }
  if (errno != EEXIST) {
    fail("create link", name);
  }
  return false;
}

bool Directory::try_link_file(const File& file, const char* name) const {
  return ::linkat(AT_FDCWD, get_descriptor_path(file.get_descriptor()).c_str(), get_descriptor(),
                  name, AT_SYMLINK_FOLLOW) == 0;
}

// Under a default ACL, the umask does not define the permissions of a new entry.
bool Directory::reset_permissions(const char* name, const FileStatus& status,
                                  Permissions permissions) const {
  const Permissions inherited_bits = status.is_directory() ? status.permissions & S_ISGID : 0;
  const Permissions mode = apply_umask(permissions) | inherited_bits;
  return status.permissions != mode && is_owned_by_user(status) &&
         ::fgetxattr(get_descriptor(), "system.posix_acl_default", nullptr, 0) <= 0 &&
         ::fchmodat(get_descriptor(), name, mode, AT_SYMLINK_NOFOLLOW) == 0;
}

RenameResult Directory::rename_entry(const char* source, const char* destination) const {
  const int descriptor = get_descriptor();
  int result = ::renameat2(descriptor, source, descriptor, destination, RENAME_NOREPLACE);
  // NFS and many FUSE file systems reject the flag, after the kernel has found no `destination`.
  if (result != 0 && errno == EINVAL) {
    result = ::renameat(descriptor, source, descriptor, destination);
  }
  if (result == 0) {
    return RenameResult::renamed;
  }
  if (errno != ENOENT && errno != EEXIST) {
    fail(fmt::format("rename {} to", quote_text(prefix_ + source)), destination);
  }
  return errno == ENOENT ? RenameResult::source_missing : RenameResult::destination_exists;
}

RenameResult Directory::rename_open_file(const File& /*file*/, const char* source,
                                         const char* destination) const {
  return rename_entry(source, destination);
}

void Directory::remove_file(const char* name) const {
  if (::unlinkat(get_descriptor(), name, 0) != 0 && errno != ENOENT) {
    fail("remove", name);
  }
}

void Directory::try_remove_file(const char* name) const {
  ::unlinkat(get_descriptor(), name, 0);
}

bool Directory::remove_empty_directory(const char* name) const {
  return ::unlinkat(get_descriptor(), name, AT_REMOVEDIR) == 0;
}

void Directory::remove_recursively(const char* name) const {
  // Build tools leave read-only directories, and an unreadable one cannot be opened.
  if (const std::optional<FileStatus> status = get_status(name);
      status && status->is_directory() && (status->permissions & S_IRWXU) != S_IRWXU) {
    ::fchmodat(get_descriptor(), name, S_IRWXU, 0);
  }
  const std::optional<Directory> directory = open_below(std::string(name) + '/');
  if (!directory) {
    remove_file(name);
    return;
  }
  for (const std::string& child : directory->list_names()) {
    directory->remove_recursively(child.c_str());
  }
  if (!remove_empty_directory(name)) {
    fail("remove", name);
  }
}

void Directory::sync() const {
  if (::fsync(get_descriptor()) != 0) {
    fail("sync", ".");
  }
}

void Directory::sync_file(const char* name) const {
  constexpr int kFlags = O_RDONLY | O_NOFOLLOW | O_CLOEXEC;
  FileDescriptor descriptor(::openat(get_descriptor(), name, kFlags | O_NONBLOCK));
  // A child process keeps the lease of a rewritten file from its fork until its exec.
  if (!descriptor.is_open() && errno == EWOULDBLOCK) {
    descriptor = FileDescriptor(TEMP_FAILURE_RETRY(::openat(get_descriptor(), name, kFlags)));
  }
  if (descriptor.is_open() ? ::fsync(descriptor.get()) != 0 : errno != ENOENT && errno != ELOOP) {
    fail("sync", name);
  }
}

void Directory::sync_file_system() const {
  if (::syncfs(get_descriptor()) != 0) {
    fail("sync the file system of", ".");
  }
}

void Directory::write_back() const {
  // syncfs(2) reports an error once to each open file, so this uses another one.
  const FileDescriptor descriptor(::openat(get_descriptor(), ".", kDirectoryFlags));
  ::syncfs(descriptor.get());
}

uint64_t Directory::get_free_bytes() const {
  struct statvfs status{};
  if (::fstatvfs(get_descriptor(), &status) != 0) {
    fail("get the free space of", ".");
  }
  // Some virtual file systems report no size at all.
  return status.f_blocks == 0 ? UINT64_MAX : status.f_bavail * status.f_frsize;
}

bool Directory::is_in_memory() const {
  struct statfs status{};
  return ::fstatfs(get_descriptor(), &status) == 0 && status.f_type == TMPFS_MAGIC;
}

Path Directory::get_short_path() const {
  return get_descriptor_path(get_descriptor());
}

void Directory::fail(std::string_view action, std::string_view name) const {
  const int error_number = errno;
  const std::string subject = quote_text(std::string(prefix_).append(name));
  errno = error_number;
  throw_system_error(action, subject);
}

}  // namespace weir
