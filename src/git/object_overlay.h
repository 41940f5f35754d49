#pragma once

#include <absl/container/flat_hash_map.h>

#include "git/object.h"

namespace weir::git {

// New objects in memory, in front of those of another reader. For one thread.
class ObjectOverlay final : public ObjectSource {
 public:
  // `base` must outlive it.
  explicit ObjectOverlay(const ObjectSource& base) : base_(base) {}

  HashAlgorithm get_algorithm() const override { return base_.get_algorithm(); }
  std::optional<ObjectType> find_type(const ObjectId& id) const override;
  std::optional<Object> try_read(const ObjectId& id) const override;

  ObjectId add_object(ObjectType type, Bytes content);
  // Takes the new objects of `other`.
  void merge(ObjectOverlay& other);

  bool is_empty() const { return objects_.empty(); }
  uint64_t get_size_bytes() const { return size_bytes_; }
  // A pack of the new objects.
  Bytes encode_pack() const;

 private:
  const ObjectSource& base_;
  absl::flat_hash_map<ObjectId, Object> objects_;
  uint64_t size_bytes_ = 0;
};

}  // namespace weir::git
