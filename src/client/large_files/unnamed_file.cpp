#include "client/large_files/unnamed_file.h"

#include "platform/direct_writer.h"
#include "platform/links.h"

namespace weir::client {
namespace {

class UnnamedFileStream final : public BlobStream {
 public:
  UnnamedFileStream(File file, std::shared_ptr<const File>& result, bool bypasses_cache)
      : file_(std::move(file)), result_(result), bypasses_cache_(bypasses_cache) {}

  void write(ByteView data) override {
    if (!bypasses_cache_) {
      file_.write(data);
      writeback_.add_written_bytes(file_, data.size());
      return;
    }
    if (!direct_writer_) {
      direct_writer_.emplace(file_);
    }
    direct_writer_->write(data);
  }

  void flush() override {
    if (direct_writer_) {
      direct_writer_->flush();
    }
  }

  const File* get_file() const override { return &file_; }

  void commit() override {
    flush();
    result_ = std::make_shared<File>(std::move(file_));
  }

 private:
  File file_;
  std::shared_ptr<const File>& result_;
  const bool bypasses_cache_;
  Writeback writeback_;
  // Set by the first write, since a caller of get_file() may use ordinary I/O in place of writes.
  std::optional<DirectWriter> direct_writer_;
};

}  // namespace

std::unique_ptr<BlobStream> open_unnamed_file(const Path& directory, Permissions mode,
                                              std::shared_ptr<const File>& result,
                                              bool bypasses_cache) {
  std::optional<File> file = try_create_unnamed_file(directory, mode);
  return file ? std::make_unique<UnnamedFileStream>(std::move(*file), result, bypasses_cache)
              : nullptr;
}

}  // namespace weir::client
