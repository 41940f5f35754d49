#include "client/workspace/checkout/partial_write.h"

#include <algorithm>
#include <vector>

#include "client/workspace/files/file_comparison.h"

namespace weir::client {
namespace {

bool is_zero(ByteView bytes) {
  return bytes.find_first_not_of('\0') == ByteView::npos;
}

ByteView get_range(ByteView bytes, size_t offset, size_t size) {
  return bytes.substr(std::min(offset, bytes.size()), size);
}

// Reads a file in large pieces for a caller that moves through it in small ones.
class FileWindow {
 public:
  explicit FileWindow(const File& file) : file_(file) {}

  // The result is shorter at the end of the file, and valid until the next call.
  ByteView read(size_t offset, size_t size) {
    constexpr size_t kWindowBytes = 256 * kKibibyte;
    if (!start_ || offset < *start_ || offset + size > *start_ + kWindowBytes) {
      start_ = offset;
      content_ = read_file_range(file_, offset, kWindowBytes, buffer_);
    }
    return get_range(content_, offset - *start_, size);
  }

 private:
  const File& file_;
  std::optional<size_t> start_;
  Bytes buffer_;
  ByteView content_;
};

// Finds the sectors of a file that differ from the written bytes, where the two overlap.
class SectorComparison final : public Sink {
 public:
  SectorComparison(FileWindow& file, size_t file_size)
      : file_(file), differs_(file_size / kSectorBytes + 1) {}

  void write(ByteView data) override {
    while (!data.empty()) {
      const ByteView piece = data.substr(0, kSectorBytes - size_ % kSectorBytes);
      const size_t sector = size_ / kSectorBytes;
      if (sector < differs_.size() && !piece.starts_with(file_.read(size_, piece.size()))) {
        differs_[sector] = true;
      }
      size_ += piece.size();
      data.remove_prefix(piece.size());
    }
  }

  bool differs_at(size_t offset) const { return differs_[offset / kSectorBytes]; }
  size_t get_written_size() const { return size_; }

 private:
  FileWindow& file_;
  std::vector<bool> differs_;
  size_t size_ = 0;
};

}  // namespace

void write_whole_sectors(Sink& output, absl::FunctionRef<void(Sink&)> write_content) {
  Bytes pending;
  CallbackSink aligned_output([&](ByteView data) {
    if (!pending.empty()) {
      data = pending.append(data);
    }
    const size_t aligned_size = data.size() / kSectorBytes * kSectorBytes;
    output.write(data.substr(0, aligned_size));
    pending = Bytes(data.substr(aligned_size));
  });
  write_content(aligned_output);
  output.write(pending);
}

bool is_partial_write(const File& file, ByteView old_content,
                      absl::FunctionRef<void(Sink&)> write_new) {
  FileWindow window(file);
  const size_t file_size = file.get_size();
  SectorComparison comparison(window, file_size);
  write_new(comparison);
  const size_t new_size = comparison.get_written_size();
  if (file_size > std::max(new_size, old_content.size())) {
    return false;
  }
  // Only the user shortens a file to any other size, unless a power loss has left it all zeros.
  const bool may_have_content =
      file_size == old_content.size() || file_size == new_size || file_size % kSectorBytes == 0;
  const auto is_unwritten = [&](size_t begin, size_t end) {
    const ByteView actual = window.read(begin, end - begin);
    const ByteView old = get_range(old_content, begin, actual.size());
    return is_zero(actual) || (actual.starts_with(old) && is_zero(actual.substr(old.size())));
  };
  for (size_t begin = 0; begin < file_size; begin += kSectorBytes) {
    const size_t end = begin + kSectorBytes;
    const bool is_written =
        !comparison.differs_at(begin) && is_unwritten(std::clamp(new_size, begin, end), end);
    if (may_have_content ? !is_written && !is_unwritten(begin, end)
                         : !is_zero(window.read(begin, kSectorBytes))) {
      return false;
    }
  }
  return true;
}

}  // namespace weir::client
