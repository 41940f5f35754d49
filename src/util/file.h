// Local files. Every failure throws io_failure with the path and the cause.

#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <utility>

#include "util/stream.h"

namespace weir {

using Path = std::filesystem::path;

// Owns a file descriptor, or holds -1.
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

  // `flags` and `mode` are those of open(2); O_CLOEXEC is implied.
  static File open(const Path& path, int flags, mode_t mode = 0666);
  static std::optional<File> open_if_exists(const Path& path, int flags);
  // Creates an empty read-write file named `prefix` plus a random suffix. The caller removes it.
  static File create_unique(const Path& directory, std::string_view prefix, mode_t mode = 0666);
  // Creates a read-write file with no name, which vanishes when it is closed or the process dies.
  static File create_anonymous(const Path& directory);

  size_t read(MutableByteView buffer) override;
  void write(ByteView data) override;

  // Fills all of `buffer`. Throws corruption if the file ends first.
  void read_at(uint64_t offset, MutableByteView buffer) const;
  void write_at(uint64_t offset, ByteView data) const;
  // Makes the content durable. After a failure the content is unknown: discard the file.
  void sync() const;
  void truncate(uint64_t size) const;
  // Takes an exclusive flock(2) without waiting. The kernel releases it when the process dies.
  bool try_lock() const;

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

// A read-only mapping of a whole file. It holds no descriptor, and outlives the File.
class MappedFile {
 public:
  MappedFile() = default;
  explicit MappedFile(const File& file);
  explicit MappedFile(const Path& path);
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
void write_file(const Path& path, ByteView data, mode_t mode = 0666);

// Replaces `path` durably. After a crash it has the old content or the new content.
void write_file_atomically(const Path& path, ByteView data, mode_t mode = 0666);

void rename_file(const Path& source, const Path& destination);

// Makes the creations, renames and removals of the entries of `directory` durable.
void sync_directory(const Path& directory);

// Creates `directory` and its missing ancestors, durably.
void create_directories_durably(const Path& directory);

}  // namespace weir
