#include "git/similarity.h"

#include <algorithm>
#include <bit>

namespace weir::git {
namespace {

constexpr size_t kBinaryProbeBytes = 8000;
constexpr size_t kMaxFragmentBytes = 64;

// Git's hash of a fragment. Its collisions count as common bytes, and so decide between files that
// are about equally similar.
class FragmentHasher {
 public:
  void add_byte(uint8_t byte) {
    constexpr uint64_t kLowHalf = UINT32_MAX;
    state_ = std::rotl(state_, 7);
    state_ = (state_ & ~kLowHalf) | ((state_ + byte) & kLowHalf);
    ++size_;
  }

  size_t get_size() const { return size_; }

  uint32_t get_hash() const {
    constexpr uint32_t kHighFactor = 97;
    constexpr uint32_t kModulus = 107'927;
    return static_cast<uint32_t>(state_ + ((state_ >> 32) * kHighFactor)) % kModulus;
  }

 private:
  uint64_t state_ = 0;
  size_t size_ = 0;
};

}  // namespace

bool is_binary_content(ByteView content) {
  return content.substr(0, kBinaryProbeBytes).find('\0') != ByteView::npos;
}

ContentSignature::ContentSignature(ByteView content) : size_(content.size()) {
  const bool is_text = !is_binary_content(content);
  FragmentHasher fragment;
  for (size_t index = 0; index < content.size(); ++index) {
    if (is_text && content[index] == '\r' && content.substr(index + 1).starts_with('\n')) {
      continue;
    }
    fragment.add_byte(static_cast<uint8_t>(content[index]));
    if (content[index] == '\n' || fragment.get_size() == kMaxFragmentBytes ||
        index + 1 == content.size()) {
      byte_counts_[fragment.get_hash()] += fragment.get_size();
      fragment = {};
    }
  }
}

double ContentSignature::compute_similarity(const ContentSignature& other) const {
  uint64_t common_bytes = 0;
  for (const auto& [hash, byte_count] : other.byte_counts_) {
    if (const auto match = byte_counts_.find(hash); match != byte_counts_.end()) {
      common_bytes += std::min(byte_count, match->second);
    }
  }
  const uint64_t larger_size = std::max({size_, other.size_, uint64_t{1}});
  return static_cast<double>(common_bytes) / static_cast<double>(larger_size);
}

}  // namespace weir::git
