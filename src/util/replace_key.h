#pragma once

#include <set>

namespace weir {

// Replaces the element of `set` at `position` with `key`, which no other element may equal, and
// updates `position`. It allocates no memory, so it suits code that must not throw.
template <typename Key>
void replace_key(std::set<Key>& set, typename std::set<Key>::iterator& position, const Key& key) {
  auto node = set.extract(position);
  node.value() = key;
  position = set.insert(std::move(node)).position;
}

}  // namespace weir
