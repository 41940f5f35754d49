#include "client/workspace/checkout/partial_write.h"

#include <algorithm>
#include <vector>

namespace weir::client {
namespace {

constexpr size_t kSectorBytes = 512;

bool is_zero(ByteView bytes) {
  return bytes.find_first_not_of('\0') == ByteView::npos;
}

ByteView get_range(ByteView bytes, size_t offset, size_t size) {
  return bytes.substr(std::min(offset, bytes.size()), size);
}

// Finds the sectors of a file that differ from the written bytes, where the two overlap.
class SectorComparison final : public Sink {
 public:
  explicit SectorComparison(ByteView file)
      : file_(file), differs_(file.size() / kSectorBytes + 1) {}

  void write(ByteView data) override {
    while (!data.empty()) {
      const ByteView piece = data.substr(0, kSectorBytes - size_ % kSectorBytes);
      if (!piece.starts_with(get_range(file_, size_, piece.size()))) {
        differs_[size_ / kSectorBytes] = true;
      }
      size_ += piece.size();
      data.remove_prefix(piece.size());
    }
  }

  bool differs_at(size_t offset) const { return differs_[offset / kSectorBytes]; }
  size_t get_written_size() const { return size_; }

 private:
  const ByteView file_;
  std::vector<bool> differs_;
  size_t size_ = 0;
};

}  // namespace

bool is_partial_write(ByteView file, ByteView old_content,
                      absl::FunctionRef<void(Sink&)> write_new) {
  SectorComparison comparison(file);
  write_new(comparison);
  const size_t new_size = comparison.get_written_size();
  if (file.size() > std::max(new_size, old_content.size())) {
    return false;
  }
  // An old file with any other size was shortened by the user.
  if (file.size() != old_content.size() && file.size() != new_size &&
      file.size() % kSectorBytes != 0) {
    old_content = {};
  }
  const auto is_unwritten = [&](size_t begin, size_t end) {
    const ByteView actual = get_range(file, begin, end - begin);
    const ByteView old = get_range(old_content, begin, actual.size());
    return is_zero(actual) || (actual.starts_with(old) && is_zero(actual.substr(old.size())));
  };
  for (size_t begin = 0; begin < file.size(); begin += kSectorBytes) {
    const size_t end = begin + kSectorBytes;
    const bool is_written =
        !comparison.differs_at(begin) && is_unwritten(std::clamp(new_size, begin, end), end);
    if (!is_written && !is_unwritten(begin, end)) {
      return false;
    }
  }
  return true;
}

}  // namespace weir::client
