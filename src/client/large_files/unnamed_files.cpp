#include "client/large_files/unnamed_files.h"

#include <fcntl.h>
#include <unistd.h>

namespace weir::client {
namespace {

// Each holds a descriptor. Further blobs are written from their packs.
constexpr size_t kMaxFileCount = 128;

}  // namespace

class UnnamedFiles::Stream final : public BlobStream {
 public:
  Stream(UnnamedFiles& owner, Key key, File file)
      : owner_(owner), key_(std::move(key)), file_(std::move(file)) {}

  void write(ByteView data) override {
    file_.write(data);
    writeback_.add_written_bytes(file_, data.size());
  }

  void commit() override {
    const std::scoped_lock lock(owner_.mutex_);
    owner_.files_.emplace(key_, std::move(file_));
  }

 private:
  UnnamedFiles& owner_;
  const Key key_;
  File file_;
  Writeback writeback_;
};

std::unique_ptr<BlobStream> UnnamedFiles::open_stream(const Path& directory,
                                                      const git::ObjectId& id, mode_t mode) {
  const std::scoped_lock lock(mutex_);
  if (files_.size() >= kMaxFileCount) {
    return nullptr;
  }
  FileDescriptor descriptor(::open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, mode));
  if (!descriptor.is_open()) {
    return nullptr;
  }
  return std::make_unique<Stream>(*this, Key(id, mode), File(std::move(descriptor), directory));
}

std::optional<File> UnnamedFiles::try_link(const git::ObjectId& id, mode_t mode,
                                           int directory_descriptor, const char* name) {
  std::unique_lock lock(mutex_);
  auto entry = files_.extract(Key(id, mode));
  lock.unlock();
  if (!entry) {
    return std::nullopt;
  }
  const std::string source = fmt::format("/proc/self/fd/{}", entry.mapped().get_descriptor());
  if (::linkat(AT_FDCWD, source.c_str(), directory_descriptor, name, AT_SYMLINK_FOLLOW) != 0) {
    return std::nullopt;
  }
  return std::move(entry.mapped());
}

}  // namespace weir::client
