#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace weir::server {

// A set of ordinals for random insertions and lookups, which take a fraction of the time of a hash
// set or of a compressed bitmap (journal/studio-storm.md). It has a bit for each value in the pages
// that are used, and 4 bytes for each page up to the largest value.
class SparseBitset {
 public:
  bool contains(uint32_t value) const {
    const size_t index = value / kPageBits;
    return index < page_numbers_.size() &&
           (pages_[page_numbers_[index]][value % kPageBits / kWordBits] & get_mask(value)) != 0;
  }

  // Returns false if `value` was in the set.
  bool insert(uint32_t value) {
    const size_t index = value / kPageBits;
    if (index >= page_numbers_.size()) {
      page_numbers_.resize(index + 1);
    }
    if (page_numbers_[index] == 0) {
      page_numbers_[index] = static_cast<uint32_t>(pages_.size());
      pages_.emplace_back();
    }
    uint64_t& word = pages_[page_numbers_[index]][value % kPageBits / kWordBits];
    const bool is_new = (word & get_mask(value)) == 0;
    word |= get_mask(value);
    return is_new;
  }

 private:
  static constexpr uint32_t kWordBits = 64;
  static constexpr uint32_t kPageBits = 512;  // A cache line.
  using Page = std::array<uint64_t, kPageBits / kWordBits>;

  static uint64_t get_mask(uint32_t value) { return uint64_t{1} << (value % kWordBits); }

  std::vector<uint32_t> page_numbers_;
  std::vector<Page> pages_ = {Page()};  // The first stays empty, and stands for each unused page.
};

}  // namespace weir::server
