#pragma once

#include <functional>

#include "platform/file.h"

namespace weir::storage {

// Temporary bytes: in memory while they are few, then in a file with no name. Not thread-safe.
class Spool final : public Sink {
 public:
  // `check_free_space`, if set, is called before each write to the file, and may throw.
  Spool(Path directory, std::function<void()> check_free_space)
      : directory_(std::move(directory)), check_free_space_(std::move(check_free_space)) {}

  void write(ByteView data) override {
    buffer_.append(data);
    size_ += data.size();
    if (buffer_.size() >= kMaxBufferedBytes) {
      write_buffer();
    }
  }

  uint64_t get_size() const { return size_; }

  // Ends writing. The result is valid while the spool lives.
  ByteView finish() {
    if (!file_) {
      return buffer_;
    }
    write_buffer();
    mapping_ = MappedFile(*file_);
    return mapping_.get_data();
  }

 private:
  static constexpr size_t kMaxBufferedBytes = 4 * kMebibyte;

  void write_buffer() {
    if (check_free_space_) {
      check_free_space_();
    }
    if (!file_) {
      file_ = File::create_anonymous(directory_);
    }
    file_->write(buffer_);
    buffer_.clear();
  }

  const Path directory_;
  const std::function<void()> check_free_space_;
  Bytes buffer_;
  uint64_t size_ = 0;
  std::optional<File> file_;
  MappedFile mapping_;
};

}  // namespace weir::storage
