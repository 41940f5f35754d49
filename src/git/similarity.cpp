#include "git/similarity.h"

#include <algorithm>

namespace weir::git {
namespace {

constexpr size_t kBinaryProbeBytes = 8000;
constexpr size_t kMaxFragmentBytes = 64;

}  // namespace

bool is_binary_content(ByteView content) {
  return content.substr(0, kBinaryProbeBytes).find('\0') != ByteView::npos;
}

ContentSignature::ContentSignature(ByteView content) : size_(content.size()) {
  const bool is_text = !is_binary_content(content);
  Bytes fragment;
  for (size_t index = 0; index < content.size(); ++index) {
    if (is_text && content.substr(index, 2) == "\r\n") {
      continue;
    }
    fragment += content[index];
    if (content[index] == '\n' || fragment.size() == kMaxFragmentBytes ||
        index + 1 == content.size()) {
      byte_counts_[compute_checksum(fragment)] += fragment.size();
      fragment.clear();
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
