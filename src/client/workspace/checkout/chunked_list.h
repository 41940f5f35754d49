#pragma once

#include <algorithm>
#include <list>
#include <span>
#include <vector>

#include "util/threads.h"

namespace weir::client {

// A sequence that is joined to another, or extended by a range, in constant time.
template <typename Element>
class ChunkedList {
 public:
  void push_back(Element element) {
    if (chunks_.empty()) {
      chunks_.emplace_back();
    }
    chunks_.back().owned.push_back(std::move(element));
    ++size_;
  }

  // `elements` must stay valid until flatten() returns.
  void append_borrowed(std::span<const Element> elements) {
    chunks_.push_back({.borrowed = elements});
    size_ += elements.size();
  }

  void append(ChunkedList&& other) {
    size_ += other.size_;
    chunks_.splice(chunks_.end(), other.chunks_);
  }

  size_t size() const { return size_; }

  std::vector<Element> flatten() && {
    std::vector<Element> elements(size_);
    std::vector<std::pair<Chunk*, Element*>> destinations;
    Element* destination = elements.data();
    for (Chunk& chunk : chunks_) {
      destinations.emplace_back(&chunk, destination);
      destination += chunk.borrowed.size() + chunk.owned.size();
    }
    const size_t thread_count = choose_thread_count(size_, kElementsPerThread);
    run_on_threads(destinations.size(), thread_count, [&](size_t index) {
      const auto& [chunk, start] = destinations[index];
      std::ranges::move(chunk->owned, std::ranges::copy(chunk->borrowed, start).out);
    });
    return elements;
  }

 private:
  static constexpr size_t kElementsPerThread = 8192;

  // The borrowed elements come first.
  struct Chunk {
    std::span<const Element> borrowed;
    std::vector<Element> owned;
  };

  std::list<Chunk> chunks_;
  size_t size_ = 0;
};

}  // namespace weir::client
