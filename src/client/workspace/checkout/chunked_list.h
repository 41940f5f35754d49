#pragma once

#include <algorithm>
#include <list>
#include <vector>

namespace weir::client {

// A sequence that is joined to another in constant time.
template <typename Element>
class ChunkedList {
 public:
  void push_back(Element element) {
    if (chunks_.empty()) {
      chunks_.emplace_back();
    }
    chunks_.back().push_back(std::move(element));
    ++size_;
  }
  void append(ChunkedList&& other) {
    size_ += other.size_;
    chunks_.splice(chunks_.end(), other.chunks_);
  }
  size_t size() const { return size_; }

  std::vector<Element> flatten() && {
    std::vector<Element> elements;
    elements.reserve(size_);
    for (; !chunks_.empty(); chunks_.pop_front()) {
      std::ranges::move(chunks_.front(), std::back_inserter(elements));
    }
    return elements;
  }

 private:
  std::list<std::vector<Element>> chunks_;
  size_t size_ = 0;
};

}  // namespace weir::client
