// Local files. Every failure throws io_failure with the path and the cause.

#pragma once

#include <optional>
#include <utility>

#include "platform/path.h"
#include "util/stream.h"

namespace weir {

// Permission bits as Git writes them, in octal. The umask applies to those of a new file. Windows
// keeps only the owner's write bit, as the read-only attribute.
using Permissions = uint32_t;
inline constexpr Permissions kDefaultPermissions = 0666;
inline constexpr Permissions kPrivatePermissions = 0600;

// No mode keeps other processes from reading, writing, renaming or removing the file.
enum class OpenMode : uint8_t {
  read,
  write,
  read_write,
  write_or_create,
  read_write_or_create,
  overwrite,       // Creates or truncates, to write.
  append,          // Creates if absent. Each write goes to the end, atomically.
  create_new,      // Fails if the file exists. To write.
  directory_lock,  // For a directory. Only the methods for locks may be called.
};

enum class LockMode : uint8_t { shared, exclusive };

// Owns a file descriptor, or holds -1. On Windows it is a HANDLE, of which 32 bits are significant.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept : descriptor_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept;
  ~FileDescriptor();

  int get() const { return descriptor_; }
  bool is_open() const { return descriptor_ >= 0; }
  int release() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_ = -1;
};

// An open file. read() and write() use the file position; the const methods are thread-safe.
class File final : public Source, public Sink {
 public:
  File(FileDescriptor descriptor, Path path);

  // Child processes do not inherit the file. `permissions` apply if it is created.
  static File open(const Path& path, OpenMode mode, Permissions permissions = kDefaultPermissions);
  static std::optional<File> open_if_exists(const Path& path, OpenMode mode);
  // Returns nullopt on any failure. A file that it creates has kPrivatePermissions.
  static std::optional<File> try_open(const Path& path, OpenMode mode);
  // Creates an empty read-write file named `prefix` plus a random suffix. The caller removes it.
  static File create_unique(const Path& directory, std::string_view prefix,
                            Permissions permissions = kDefaultPermissions);
  // Creates a read-write file with no name, which vanishes when it is closed or the process dies.
  static File create_anonymous(const Path& directory);
  // The same for a little data, in memory if the system can. Errors name it by `description`.
  static File create_in_memory(std::string_view description);
  // Opens the device that reads as empty and discards what is written.
  static File open_null_device();

  // Returns a File named `path` that shares this one's content, position and lock.
  File duplicate(Path path) const;

  size_t read(MutableByteView buffer) override;
  void write(ByteView data) override;

  // Fills all of `buffer`. Throws corruption if the file ends first.
  void read_at(uint64_t offset, MutableByteView buffer) const;
  // Fills `buffer` unless the file ends first. Returns the number of bytes stored.
  size_t read_available_at(uint64_t offset, MutableByteView buffer) const;
  void write_at(uint64_t offset, ByteView data) const;
  // Makes the content durable. After a failure the content is unknown: discard the file.
  // The file must be open for writing, or Windows refuses: see sync_file().
  void sync() const;
  void truncate(uint64_t size) const;

  // A lock excludes only other locks, never a read or a write. It belongs to this open file, so two
  // in one process exclude each other too. Closing the file or the process's death releases it.
  bool try_lock(LockMode mode = LockMode::exclusive) const;
  void lock(LockMode mode = LockMode::exclusive) const;
  void unlock() const;

  // Hints for `byte_count` bytes at `offset`; zero means all the rest. Neither reports an error.
  void start_writeback(uint64_t offset = 0, uint64_t byte_count = 0) const;
  void drop_cached_pages(uint64_t offset = 0, uint64_t byte_count = 0) const;

  uint64_t get_size() const;
  int get_descriptor() const { return descriptor_.get(); }
  const Path& get_path() const { return path_; }

 private:
  FileDescriptor descriptor_;
  Path path_;
};

// Starts writeback while a file is written from its start, so that the disk works meanwhile and the
// final sync has little left to do. It is only a hint: an error shows in that sync.
class Writeback {
 public:
  void add_written_bytes(const File& file, uint64_t byte_count);

 private:
  uint64_t started_bytes_ = 0;
  uint64_t pending_bytes_ = 0;
};

// A read-only mapping of a whole file. It holds no descriptor, and outlives the File. On Windows no
// process can replace, truncate or remove the file meanwhile.
class MappedFile {
 public:
  MappedFile() = default;
  explicit MappedFile(const File& file);
  explicit MappedFile(const Path& path);
  // For a file that must stay replaceable, such as Git's index. Windows reads it into memory.
  static MappedFile load_replaceable(const File& file);
  MappedFile(MappedFile&& other) noexcept : data_(std::exchange(other.data_, {})) {}
  MappedFile& operator=(MappedFile&& other) noexcept;
  ~MappedFile();

  ByteView get_data() const { return data_; }

 private:
  ByteView data_;
};

// A new directory that is removed, with its content, by the destructor.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const Path& parent = std::filesystem::temp_directory_path());
  TemporaryDirectory(TemporaryDirectory&&) = delete;
  ~TemporaryDirectory();

  const Path& get_path() const { return path_; }

 private:
  Path path_;
};

Bytes read_file(const Path& path);
std::optional<Bytes> read_file_if_exists(const Path& path);

// Creates or truncates `path`. It is neither atomic nor durable.
void write_file(const Path& path, ByteView data, Permissions permissions = kDefaultPermissions);

// Replaces `path` durably. After a crash it has the old content or the new content.
void write_file_atomically(const Path& path, ByteView data,
                           Permissions permissions = kDefaultPermissions);

// Renames a file or a directory atomically, and replaces any file at `destination`. The caller
// syncs the file before, and the directory after.
void publish_file(const Path& source, const Path& destination);

// The same for a file whose name is a digest of its content, such as a pack. Where a mapped file
// cannot be replaced, an existing `destination` is kept and `source` is removed.
void publish_immutable_file(const Path& source, const Path& destination);

// Makes the content of a file durable that the caller does not have open for writing.
void sync_file(const Path& path);

// Makes the creations, renames and removals of the entries of `directory` durable.
void sync_directory(const Path& directory);

// Creates `directory` and its missing ancestors, durably.
void create_directories_durably(const Path& directory);

}  // namespace weir
