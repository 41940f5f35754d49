#include "platform/file.h"

#include <absl/cleanup/cleanup.h>

#include "platform/file_system.h"
#include "util/error.h"
#include "util/text.h"

namespace weir {
namespace {

Path get_parent_directory(const Path& path) {
  return path.has_parent_path() ? path.parent_path() : Path(".");
}

}  // namespace

FileDescriptor& FileDescriptor::operator=(FileDescriptor&& other) noexcept {
  const FileDescriptor previous(std::exchange(descriptor_, other.release()));
  return *this;
}

File::File(FileDescriptor descriptor, Path path)
    : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

void File::read_at(uint64_t offset, MutableByteView buffer) const {
  if (const size_t size = read_available_at(offset, buffer); size < buffer.size()) {
    throw Error(ErrorCode::corruption, "{} is truncated at offset {}", quote_text(path_.string()),
                offset + size);
  }
}

void Writeback::add_written_bytes(const File& file, uint64_t byte_count) {
  constexpr uint64_t kStepBytes = 8 * kMebibyte;
  pending_bytes_ += byte_count;
  if (pending_bytes_ >= kStepBytes) {
    file.start_writeback(started_bytes_, pending_bytes_);
    started_bytes_ += std::exchange(pending_bytes_, 0);
  }
}

MappedFile::MappedFile(const Path& path) : MappedFile(File::open(path, OpenMode::read)) {}

MappedFile& MappedFile::operator=(MappedFile&& other) noexcept {
  std::swap(data_, other.data_);
  return *this;
}

TemporaryDirectory::~TemporaryDirectory() {
  try_remove_tree(path_);
}

Bytes read_file(const Path& path) {
  File file = File::open(path, OpenMode::read);
  return read_all(file, UINT64_MAX, path.string());
}

std::optional<Bytes> read_file_if_exists(const Path& path) {
  std::optional<File> file = File::open_if_exists(path, OpenMode::read);
  if (!file) {
    return std::nullopt;
  }
  return read_all(*file, UINT64_MAX, path.string());
}

void write_file(const Path& path, ByteView data, Permissions permissions) {
  File::open(path, OpenMode::overwrite, permissions).write(data);
}

void write_file_atomically(const Path& path, ByteView data, Permissions permissions) {
  const Path directory = get_parent_directory(path);
  File file = File::create_unique(directory, "tmp_", permissions);
  absl::Cleanup remove_temporary_file = [&] { try_remove_file(file.get_path()); };
  file.write(data);
  file.sync();
  publish_file(file.get_path(), path);
  std::move(remove_temporary_file).Cancel();
  sync_directory(directory);
}

void create_directories_durably(const Path& directory) {
  if (is_directory(directory)) {
    return;
  }
  const Path parent = get_parent_directory(directory);
  create_directories_durably(parent);
  ensure_directory(directory);
  sync_directory(parent);
}

}  // namespace weir
