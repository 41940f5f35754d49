#include "client/virtual/state/state_storage.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#include "client/store/staged_file.h"
#include "platform/file_system.h"
#include "platform/linux/system_call.h"

namespace weir::client {
namespace {

class DiskStateFile final : public StateFile {
 public:
  explicit DiskStateFile(int descriptor) : descriptor_(descriptor) {}

  Bytes read_at(uint64_t offset, size_t size) const override {
    Bytes data(size, '\0');
    size_t read_size = 0;
    while (const ssize_t count = check_system_call(TEMP_FAILURE_RETRY(
               ::pread(descriptor_.get(), data.data() + read_size, size - read_size,
                       static_cast<off_t>(offset + read_size))))) {
      read_size += count;
    }
    data.resize(read_size);
    return data;
  }

  void write_at(uint64_t offset, ByteView data) override {
    while (!data.empty()) {
      const ssize_t size = check_system_call(TEMP_FAILURE_RETRY(
          ::pwrite(descriptor_.get(), data.data(), data.size(), static_cast<off_t>(offset))));
      data.remove_prefix(size);
      offset += size;
    }
  }

  void truncate(uint64_t size) override {
    check_system_call(::ftruncate(descriptor_.get(), static_cast<off_t>(size)));
  }

  void allocate_range(int mode, uint64_t offset, uint64_t size) override {
    check_system_call(
        ::fallocate(descriptor_.get(), mode, static_cast<off_t>(offset), static_cast<off_t>(size)));
  }

  void set_times(const timespec& access_time, const timespec& modification_time) override {
    const std::array times = {access_time, modification_time};
    check_system_call(::futimens(descriptor_.get(), times.data()));
  }

  void sync() override { check_system_call(::fsync(descriptor_.get())); }

 private:
  const FileDescriptor descriptor_;
};

class DiskStateStorage final : public StateStorage {
 public:
  explicit DiskStateStorage(const Path& directory)
      : directory_(open_with_flags(directory, O_RDONLY | O_DIRECTORY)) {}

  std::unique_ptr<StateFile> create_file(const std::string& name) override {
    return std::make_unique<DiskStateFile>(
        check_system_call(open_descriptor(name, O_RDWR | O_CREAT | O_TRUNC)));
  }

  std::unique_ptr<StateFile> try_open_file(const std::string& name) override {
    const int descriptor = open_descriptor(name, O_RDWR);
    if (descriptor < 0 && errno == ENOENT) {
      return nullptr;
    }
    return std::make_unique<DiskStateFile>(check_system_call(descriptor));
  }

  std::optional<struct stat> find_status(const std::string& name) const override {
    struct stat status{};
    const int result = ::fstatat(root_, name.c_str(), &status, 0);
    if (result < 0 && errno == ENOENT) {
      return std::nullopt;
    }
    check_system_call(result);
    return status;
  }

  void rename_file(const std::string& old_name, const std::string& new_name) override {
    check_system_call(::renameat(root_, old_name.c_str(), root_, new_name.c_str()));
  }

  void link_file(const std::string& old_name, const std::string& new_name) override {
    create_directory(Path(new_name).parent_path());
    check_system_call(::linkat(root_, old_name.c_str(), root_, new_name.c_str(), 0));
  }

  void remove_file(const std::string& name) override { ::unlinkat(root_, name.c_str(), 0); }

  void create_directory(const std::string& name) override {
    if (name.empty() || find_status(name)) {
      return;
    }
    const std::string parent = Path(name).parent_path();
    create_directory(parent);
    if (::mkdirat(root_, name.c_str(), ACCESSPERMS) != 0 && errno != EEXIST) {
      throw_error_number(errno);
    }
    sync_directory(parent.empty() ? "." : parent);
  }

  std::vector<std::string> list_directory(const std::string& name) const override {
    std::vector<std::string> names;
    for (const Path& path : weir::list_directory(directory_.get_path() / name)) {
      names.push_back(path.filename());
    }
    return names;
  }

  void sync_directory(const std::string& name) override {
    DiskStateFile(check_system_call(open_descriptor(name, O_RDONLY | O_DIRECTORY))).sync();
  }

  struct statvfs get_space() const override {
    struct statvfs space{};
    check_system_call(::fstatvfs(root_, &space));
    return space;
  }

 private:
  int open_descriptor(const std::string& name, int flags) const {
    return ::openat(root_, name.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  }

  const File directory_;
  const int root_ = directory_.get_descriptor();
};

}  // namespace

std::unique_ptr<StateStorage> open_disk_storage(const Path& directory) {
  create_directories_durably(directory);
  return std::make_unique<DiskStateStorage>(directory);
}

}  // namespace weir::client
