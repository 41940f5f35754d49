#include "client/large_files/unnamed_file.h"

#include "platform/links.h"

namespace weir::client {
namespace {

class UnnamedFileStream final : public BlobStream {
 public:
  UnnamedFileStream(File file, std::shared_ptr<const File>& result)
      : file_(std::move(file)), result_(result) {}

  void write(ByteView data) override {
    file_.write(data);
    writeback_.add_written_bytes(file_, data.size());
  }

  const File* get_file() const override { return &file_; }

  void commit() override { result_ = std::make_shared<File>(std::move(file_)); }

 private:
  File file_;
  std::shared_ptr<const File>& result_;
  Writeback writeback_;
};

}  // namespace

std::unique_ptr<BlobStream> open_unnamed_file(const Path& directory, Permissions mode,
                                              std::shared_ptr<const File>& result) {
  std::optional<File> file = try_create_unnamed_file(directory, mode);
  return file ? std::make_unique<UnnamedFileStream>(std::move(*file), result) : nullptr;
}

}  // namespace weir::client
