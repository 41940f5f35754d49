#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <vector>

#include "util/bytes.h"

namespace weir::replication {

// A sorted map of byte strings whose copies share memory: a copy costs one pointer per leaf, and a
// write clones only the leaf that it changes.
//
// Const methods are thread-safe. While a copy is being written, the map that it was copied from
// must stay alive if other threads use it. Returned views are valid until the next write.
class OrderedMap {
 public:
  // Returns false to end the scan.
  using Visitor = absl::FunctionRef<bool(ByteView key, ByteView value)>;
  // `value` is nullopt for an erased key.
  using ChangeVisitor = absl::FunctionRef<void(ByteView key, std::optional<ByteView> value)>;

  std::optional<ByteView> find(ByteView key) const;

  // Visits the keys that are not less than `first_key`, in ascending order.
  void scan(ByteView first_key, Visitor visitor) const;

  // Visits the writes that turn `previous` into this map. Shared leaves are skipped unread.
  void visit_changes_since(const OrderedMap& previous, ChangeVisitor visitor) const;

  // Returns a copy with every key that starts with `prefix`, and perhaps some of their neighbours.
  OrderedMap copy_prefix(ByteView prefix) const;

  // An estimate that counts shared entries in full. The result of copy_prefix() overstates it.
  uint64_t get_memory_bytes() const { return memory_bytes_; }

  void put(Bytes key, Bytes value);
  void erase(ByteView key);

 private:
  struct Entry {
    Bytes key;
    Bytes value;

    uint64_t get_memory_bytes() const;
  };
  using Leaf = std::vector<std::shared_ptr<const Entry>>;
  class Cursor;

  // The index of the leaf whose range covers `key`. `leaves_` must not be empty.
  size_t find_leaf_index(ByteView key) const;
  // The index of the first entry of `leaf` that is not less than `key`.
  static size_t find_entry_index(const Leaf& leaf, ByteView key);
  Leaf& get_writable_leaf(size_t leaf_index);

  std::vector<std::shared_ptr<Leaf>> leaves_;  // In key order. No leaf is empty.
  uint64_t memory_bytes_ = 0;
};

}  // namespace weir::replication
