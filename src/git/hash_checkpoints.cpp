#include "git/hash_checkpoints.h"

namespace weir::git {
namespace {

// A state is an eighth of this, and copying it takes a few percent of the time to hash a stride.
constexpr size_t kStrideBytes = kKibibyte;

}  // namespace

ObjectId HashCheckpoints::hash_tree(HashAlgorithm algorithm, ByteView content,
                                    const HashCheckpoints& base, ByteView base_content) {
  const auto get_stride = [](ByteView data, size_t index) {
    return data.substr(index * kStrideBytes, kStrideBytes);
  };
  const size_t stride_count = content.size() / kStrideBytes;
  states_.clear();
  states_.reserve(stride_count);
  size_t index = 0;
  if (content.size() == base_content.size()) {
    while (index < base.states_.size() &&
           get_stride(content, index) == get_stride(base_content, index)) {
      states_.push_back(base.states_[index++]);
    }
  }
  Hasher hasher = index > 0 ? states_.back() : Hasher(algorithm, ObjectType::tree, content.size());
  for (; index < stride_count; ++index) {
    hasher.write(get_stride(content, index));
    states_.push_back(hasher);
  }
  hasher.write(content.substr(stride_count * kStrideBytes));
  return hasher.finish();
}

}  // namespace weir::git
