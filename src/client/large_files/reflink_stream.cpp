#include "client/large_files/reflink_stream.h"

#include "platform/links.h"

namespace weir::client {
namespace {

constexpr size_t kComparedBytes = 256 * kKibibyte;

class ReflinkStream final : public BlobStream {
 public:
  ReflinkStream(std::unique_ptr<BlobStream> stream, StoredChunks& stored,
                const wire::LargeBlob& blob, const std::optional<git::ObjectId>& base_id)
      : stream_(std::move(stream)), file_(*stream_->get_file()), stored_(stored), id_(blob.id) {
    std::optional<File> source = stored.open_reflink(blob.id);
    if (!source && base_id) {
      source = stored.open_reflink(*base_id);
    }
    is_cloned_ = source && try_reflink_file(*source, file_);
    if (is_cloned_) {
      file_.truncate(blob.size);
    }
  }

  void write(ByteView data) override {
    if (!is_cloned_) {
      stream_->write(data);
      return;
    }
    while (!data.empty()) {
      const ByteView expected = data.substr(0, kComparedBytes);
      buffer_.resize(expected.size());
      file_.read_at(offset_, buffer_);
      if (buffer_ != expected) {
        file_.write_at(offset_, expected);
      }
      offset_ += expected.size();
      data.remove_prefix(expected.size());
    }
  }

  void commit() override {
    stream_->flush();
    stored_.add_reflink(id_, file_);
    stream_->commit();
  }

 private:
  const std::unique_ptr<BlobStream> stream_;
  const File& file_;
  StoredChunks& stored_;
  const git::ObjectId id_;
  bool is_cloned_ = false;
  uint64_t offset_ = 0;
  Bytes buffer_;
};

}  // namespace

std::unique_ptr<BlobStream> share_blocks(std::unique_ptr<BlobStream> stream, StoredChunks& stored,
                                         const wire::LargeBlob& blob,
                                         const std::optional<git::ObjectId>& base_id) {
  if (stream->get_file() == nullptr) {
    return stream;
  }
  return std::make_unique<ReflinkStream>(std::move(stream), stored, blob, base_id);
}

}  // namespace weir::client
