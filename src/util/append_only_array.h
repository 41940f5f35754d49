#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <vector>

namespace weir {

// An array whose elements never move. Unlike tbb::concurrent_vector, it stays usable after a failed
// allocation. One thread at a time may call append(). Any thread may read, at the same
// time, the elements that the writer has published to it.
template <typename Element>
class AppendOnlyArray {
 public:
  // An exception leaves the array unchanged.
  void append(const Element& element) {
    const size_t block_index = get_block_index(size_);
    blocks_[block_index].reserve(kFirstBlockSize << block_index);
    blocks_[block_index].push_back(element);
    ++size_;
  }

  const Element& operator[](size_t index) const {
    const size_t block_index = get_block_index(index);
    // The vector's operator[] may read its size, which the writer changes.
    const Element* const block = blocks_[block_index].data();
    return block[index + kFirstBlockSize - (kFirstBlockSize << block_index)];
  }

 private:
  static constexpr size_t kFirstBlockSize = 16;

  // Each block is twice as large as the previous one.
  static size_t get_block_index(size_t index) {
    return std::bit_width((index / kFirstBlockSize) + 1) - 1;
  }

  std::array<std::vector<Element>, 32> blocks_;
  size_t size_ = 0;
};

}  // namespace weir
