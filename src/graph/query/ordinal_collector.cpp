#include "graph/query/ordinal_collector.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace weir::graph {
namespace {

// Sorting one ordinal costs about as much as clearing and scanning this many bits.
constexpr size_t kBitsPerListedOrdinal = 2048;

// Ordinals are passed to the bitmap in batches of about this many.
constexpr size_t kBatchSize = 4096;

}  // namespace

void OrdinalCollector::add_to_list(storage::Ordinal ordinal) {
  list_.push_back(ordinal);
  if (list_.size() > ordinal_limit_ / kBitsPerListedOrdinal) {
    words_.resize(ordinal_limit_ / kWordBits + 1);
    for (const storage::Ordinal listed : std::exchange(list_, {})) {
      add(listed);
    }
  }
}

storage::ObjectSet OrdinalCollector::finish() {
  storage::ObjectSet ordinals;
  std::ranges::sort(list_);
  for (size_t index = 0; index < words_.size(); ++index) {
    for (uint64_t word = words_[index]; word != 0; word &= word - 1) {
      list_.push_back(static_cast<storage::Ordinal>(index * kWordBits + std::countr_zero(word)));
    }
    if (list_.size() >= kBatchSize) {
      ordinals.addMany(list_.size(), list_.data());
      list_.clear();
    }
  }
  ordinals.addMany(list_.size(), list_.data());
  return ordinals;
}

}  // namespace weir::graph
