#include "platform/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "platform/linux/system_call.h"
#include "platform/random.h"
#include "platform/shared_permissions.h"

namespace weir {
namespace {

int get_lock_operation(LockMode mode) {
  return mode == LockMode::shared ? LOCK_SH : LOCK_EX;
}

}  // namespace

FileDescriptor::~FileDescriptor() {
  if (is_open()) {
    ::close(descriptor_);
  }
}

int get_open_flags(OpenMode mode) {
  switch (mode) {
    case OpenMode::read:
      return O_RDONLY;
    case OpenMode::write:
      return O_WRONLY;
    case OpenMode::read_write:
      return O_RDWR;
    case OpenMode::write_or_create:
      return O_WRONLY | O_CREAT;
    case OpenMode::read_write_or_create:
      return O_RDWR | O_CREAT;
    case OpenMode::overwrite:
      return O_WRONLY | O_CREAT | O_TRUNC;
    case OpenMode::append:
      return O_WRONLY | O_CREAT | O_APPEND;
    case OpenMode::create_new:
      return O_WRONLY | O_CREAT | O_EXCL;
    case OpenMode::directory_lock:
      return O_RDONLY | O_DIRECTORY;
  }
  throw Error(ErrorCode::internal, "unknown open mode {}", static_cast<int>(mode));
}

File open_with_flags(const Path& path, int flags, Permissions permissions) {
  const auto descriptor = call_checked(
      "open", path, [&] { return ::open(path.c_str(), flags | O_CLOEXEC, permissions); });
  File file(FileDescriptor(static_cast<int>(descriptor)), path);
  if ((flags & O_CREAT) != 0) {
    apply_shared_permissions(path);
  }
  return file;
}

File File::open(const Path& path, OpenMode mode, Permissions permissions) {
  return open_with_flags(path, get_open_flags(mode), permissions);
}

std::optional<File> File::open_if_exists(const Path& path, OpenMode mode) {
  std::optional<File> file = try_open(path, mode);
  if (!file && errno != ENOENT && errno != ENOTDIR) {
    throw_system_error("open", quote_text(path.string()));
  }
  return file;
}

std::optional<File> File::try_open(const Path& path, OpenMode mode) {
  FileDescriptor descriptor(
      ::open(path.c_str(), get_open_flags(mode) | O_CLOEXEC, kPrivatePermissions));
  return descriptor.is_open() ? std::optional(File(std::move(descriptor), path)) : std::nullopt;
}

File File::create_unique(const Path& directory, std::string_view prefix, Permissions permissions) {
  return open_with_flags(directory / generate_unique_name(prefix), O_RDWR | O_CREAT | O_EXCL,
                         permissions);
}

File File::create_anonymous(const Path& directory) {
  return open_with_flags(directory, O_RDWR | O_TMPFILE, kPrivatePermissions);
}

File File::create_in_memory(std::string_view description) {
  const auto descriptor =
      call_checked("create", description, [] { return ::memfd_create("weir", MFD_CLOEXEC); });
  return {FileDescriptor(static_cast<int>(descriptor)), description};
}

File File::open_null_device() {
  return open("/dev/null", OpenMode::read_write);
}

File File::duplicate(Path path) const {
  const auto descriptor = call_checked("duplicate the descriptor of", path_, [&] {
    return ::fcntl(get_descriptor(), F_DUPFD_CLOEXEC, 0);
  });
  return {FileDescriptor(static_cast<int>(descriptor)), std::move(path)};
}

size_t File::read(MutableByteView buffer) {
  return call_checked("read", path_,
                      [&] { return ::read(get_descriptor(), buffer.data(), buffer.size()); });
}

void File::write(ByteView data) {
  while (!data.empty()) {
    data.remove_prefix(call_checked(
        "write", path_, [&] { return ::write(get_descriptor(), data.data(), data.size()); }));
  }
}

size_t File::read_available_at(uint64_t offset, MutableByteView buffer) const {
  size_t filled_size = 0;
  while (filled_size < buffer.size()) {
    const size_t size = call_checked("read", path_, [&] {
      return ::pread(get_descriptor(), buffer.data() + filled_size, buffer.size() - filled_size,
                     static_cast<off_t>(offset + filled_size));
    });
    if (size == 0) {
      break;
    }
    filled_size += size;
  }
  return filled_size;
}

void File::write_at(uint64_t offset, ByteView data) const {
  while (!data.empty()) {
    const size_t size = call_checked("write", path_, [&] {
      return ::pwrite(get_descriptor(), data.data(), data.size(), static_cast<off_t>(offset));
    });
    offset += size;
    data.remove_prefix(size);
  }
}

void File::sync() const {
  call_checked("sync", path_, [&] { return ::fsync(get_descriptor()); });
}

void File::truncate(uint64_t size) const {
  call_checked("truncate", path_,
               [&] { return ::ftruncate(get_descriptor(), static_cast<off_t>(size)); });
}

bool File::try_lock(LockMode mode) const {
  if (::flock(get_descriptor(), get_lock_operation(mode) | LOCK_NB) == 0) {
    return true;
  }
  if (errno != EWOULDBLOCK && errno != EINTR) {
    throw_system_error("lock", quote_text(path_.string()));
  }
  return false;
}

void File::lock(LockMode mode) const {
  call_checked("lock", path_, [&] { return ::flock(get_descriptor(), get_lock_operation(mode)); });
}

void File::unlock() const {
  ::flock(get_descriptor(), LOCK_UN);
}

void File::start_writeback(uint64_t offset, uint64_t byte_count) const {
  ::sync_file_range(get_descriptor(), static_cast<off_t>(offset), static_cast<off_t>(byte_count),
                    SYNC_FILE_RANGE_WRITE);
}

void File::drop_cached_pages(uint64_t offset, uint64_t byte_count) const {
  ::posix_fadvise(get_descriptor(), static_cast<off_t>(offset), static_cast<off_t>(byte_count),
                  POSIX_FADV_DONTNEED);
}

uint64_t File::get_size() const {
  struct stat status{};
  call_checked("stat", path_, [&] { return ::fstat(get_descriptor(), &status); });
  return static_cast<uint64_t>(status.st_size);
}

MappedFile::MappedFile(const File& file) {
  const uint64_t size = file.get_size();
  if (size == 0) {
    return;
  }
  const void* address = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get_descriptor(), 0);
  if (address == MAP_FAILED) {
    throw_system_error("map", quote_text(file.get_path().string()));
  }
  data_ = {static_cast<const char*>(address), size};
}

MappedFile MappedFile::load_replaceable(const File& file) {
  return MappedFile(file);
}

MappedFile::~MappedFile() {
  if (!data_.empty()) {
    ::munmap(const_cast<char*>(data_.data()), data_.size());
  }
}

TemporaryDirectory::TemporaryDirectory(const Path& parent)
    : path_(parent / generate_unique_name("weir-")) {
  call_checked("create", path_, [&] { return ::mkdir(path_.c_str(), 0700); });
}

void publish_file(const Path& source, const Path& destination) {
  call_checked("rename a file to", destination,
               [&] { return ::rename(source.c_str(), destination.c_str()); });
}

void publish_immutable_file(const Path& source, const Path& destination) {
  publish_file(source, destination);
}

void sync_file(const Path& path) {
  File::open(path, OpenMode::read).sync();
}

void sync_directory(const Path& directory) {
  open_with_flags(directory, O_RDONLY | O_DIRECTORY).sync();
}

}  // namespace weir
