#include "replication/state/ordered_map.h"

#include <algorithm>

namespace weir::replication {
namespace {

// Balances the cost of cloning a leaf against the cost of copying the list of leaves.
constexpr size_t kMaxLeafSize = 512;

}  // namespace

uint64_t OrderedMap::Entry::get_memory_bytes() const {
  // The entry, its reference counts, its slot in a leaf and the headers of three allocations.
  constexpr uint64_t kOverheadBytes = 160;
  return kOverheadBytes + key.size() + value.size();
}

class OrderedMap::Cursor {
 public:
  explicit Cursor(const OrderedMap& map) : leaves_(map.leaves_) {}

  // Returns nullptr at the end.
  const Entry* get_entry() const {
    return leaf_index_ < leaves_.size() ? (*leaves_[leaf_index_])[entry_index_].get() : nullptr;
  }
  bool is_in_same_leaf(const Cursor& other) const {
    return leaves_[leaf_index_] == other.leaves_[other.leaf_index_];
  }
  void advance() {
    if (++entry_index_ == leaves_[leaf_index_]->size()) {
      skip_leaf();
    }
  }
  void skip_leaf() {
    ++leaf_index_;
    entry_index_ = 0;
  }

 private:
  const std::vector<std::shared_ptr<Leaf>>& leaves_;
  size_t leaf_index_ = 0;
  size_t entry_index_ = 0;
};

std::optional<ByteView> OrderedMap::find(ByteView key) const {
  if (leaves_.empty()) {
    return std::nullopt;
  }
  const Leaf& leaf = *leaves_[find_leaf_index(key)];
  const size_t index = find_entry_index(leaf, key);
  if (index == leaf.size() || leaf[index]->key != key) {
    return std::nullopt;
  }
  return leaf[index]->value;
}

void OrderedMap::scan(ByteView first_key, Visitor visitor) const {
  if (leaves_.empty()) {
    return;
  }
  size_t leaf_index = find_leaf_index(first_key);
  size_t entry_index = find_entry_index(*leaves_[leaf_index], first_key);
  for (; leaf_index < leaves_.size(); ++leaf_index, entry_index = 0) {
    const Leaf& leaf = *leaves_[leaf_index];
    for (; entry_index < leaf.size(); ++entry_index) {
      if (!visitor(leaf[entry_index]->key, leaf[entry_index]->value)) {
        return;
      }
    }
  }
}

void OrderedMap::visit_changes_since(const OrderedMap& previous, ChangeVisitor visitor) const {
  Cursor old_cursor(previous);
  Cursor new_cursor(*this);
  while (old_cursor.get_entry() != nullptr || new_cursor.get_entry() != nullptr) {
    const Entry* old_entry = old_cursor.get_entry();
    const Entry* new_entry = new_cursor.get_entry();
    if (new_entry == nullptr || (old_entry != nullptr && old_entry->key < new_entry->key)) {
      visitor(old_entry->key, std::nullopt);
      old_cursor.advance();
    } else if (old_entry == nullptr || new_entry->key < old_entry->key) {
      visitor(new_entry->key, new_entry->value);
      new_cursor.advance();
    } else if (old_cursor.is_in_same_leaf(new_cursor)) {
      old_cursor.skip_leaf();
      new_cursor.skip_leaf();
    } else {
      if (old_entry->value != new_entry->value) {
        visitor(new_entry->key, new_entry->value);
      }
      old_cursor.advance();
      new_cursor.advance();
    }
  }
}

OrderedMap OrderedMap::copy_prefix(ByteView prefix) const {
  OrderedMap copy;
  copy.memory_bytes_ = memory_bytes_;
  if (!leaves_.empty()) {
    const auto first = leaves_.begin() + find_leaf_index(prefix);
    copy.leaves_.assign(first,
                        std::partition_point(first + 1, leaves_.end(), [&](const auto& leaf) {
                          return leaf->front()->key.starts_with(prefix);
                        }));
  }
  return copy;
}

void OrderedMap::put(Bytes key, Bytes value) {
  auto entry = std::make_shared<const Entry>(Entry{std::move(key), std::move(value)});
  memory_bytes_ += entry->get_memory_bytes();
  if (leaves_.empty()) {
    leaves_.push_back(std::make_shared<Leaf>(1, std::move(entry)));
    return;
  }
  const size_t leaf_index = find_leaf_index(entry->key);
  Leaf& leaf = get_writable_leaf(leaf_index);
  const size_t index = find_entry_index(leaf, entry->key);
  if (index < leaf.size() && leaf[index]->key == entry->key) {
    memory_bytes_ -= leaf[index]->get_memory_bytes();
    leaf[index] = std::move(entry);
    return;
  }
  leaf.insert(leaf.begin() + index, std::move(entry));
  if (leaf.size() > kMaxLeafSize) {
    const auto middle = leaf.begin() + leaf.size() / 2;
    auto upper_half = std::make_shared<Leaf>(middle, leaf.end());
    leaf.erase(middle, leaf.end());
    leaves_.insert(leaves_.begin() + leaf_index + 1, std::move(upper_half));
  }
}

void OrderedMap::erase(ByteView key) {
  if (!find(key)) {
    return;
  }
  const size_t leaf_index = find_leaf_index(key);
  Leaf& leaf = get_writable_leaf(leaf_index);
  const size_t index = find_entry_index(leaf, key);
  memory_bytes_ -= leaf[index]->get_memory_bytes();
  leaf.erase(leaf.begin() + index);
  if (leaf.empty()) {
    leaves_.erase(leaves_.begin() + leaf_index);
    return;
  }
  // Without merging, scattered erases would leave one leaf per entry and make copies expensive.
  if (leaf_index > 0 && leaves_[leaf_index - 1]->size() + leaf.size() <= kMaxLeafSize / 2) {
    Leaf& predecessor = get_writable_leaf(leaf_index - 1);
    predecessor.insert(predecessor.end(), leaf.begin(), leaf.end());
    leaves_.erase(leaves_.begin() + leaf_index);
  }
}

size_t OrderedMap::find_leaf_index(ByteView key) const {
  const auto successor =
      std::partition_point(leaves_.begin() + 1, leaves_.end(),
                           [&](const auto& leaf) { return leaf->front()->key <= key; });
  return successor - leaves_.begin() - 1;
}

size_t OrderedMap::find_entry_index(const Leaf& leaf, ByteView key) {
  return std::ranges::partition_point(leaf, [&](const auto& entry) { return entry->key < key; }) -
         leaf.begin();
}

OrderedMap::Leaf& OrderedMap::get_writable_leaf(size_t leaf_index) {
  std::shared_ptr<Leaf>& leaf = leaves_[leaf_index];
  if (leaf.use_count() > 1) {
    leaf = std::make_shared<Leaf>(*leaf);
  }
  return *leaf;
}

}  // namespace weir::replication
