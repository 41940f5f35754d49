#pragma once

#include <absl/hash/hash.h>

#include "git/object.h"
#include "storage/index/ordinal_table.h"

namespace weir::storage {

// How an object of a push is written to a segment.
enum class StoredForm : uint8_t {
  spooled_full,   // Its entry, as it arrived.
  spooled_delta,  // Its entry, with a new header.
  recompressed,   // A new full entry, because its base cannot be in its family.
  chunked,
  batched,  // A BlobPipeline has written it.
};

struct PackObject {
  git::ObjectId id;
  git::ObjectType type = git::ObjectType::blob;
  StoredForm form = StoredForm::spooled_full;
  bool is_new = false;  // False if the repository, or another entry of the pack, has the object.
  uint32_t depth = 0;   // In its stored family.
  uint32_t root_index = 0;
  uint32_t base_index = 0;  // Only for spooled_delta.
  uint64_t size = 0;
  // With a secret seed. It tells a repeated entry from a hash collision within the pack.
  uint64_t content_checksum = 0;
};

// The objects of a push: one for each spooled entry, then for each large or batched blob. Threads
// may fill and publish different elements at once, and read published ones.
class PackObjects {
 public:
  explicit PackObjects(size_t count) : objects_(count), table_(count) {}

  uint32_t get_count() const { return objects_.size(); }
  PackObject& operator[](uint32_t index) { return objects_[index]; }
  const PackObject& operator[](uint32_t index) const { return objects_[index]; }

  // Makes element `index` visible to find(). Returns the index of the first one with its id.
  uint32_t publish(uint32_t index) {
    const git::ObjectId& id = objects_[index].id;
    return table_.insert(absl::HashOf(id), index,
                         [&](uint32_t other) { return objects_[other].id == id; });
  }

  const PackObject* find(const git::ObjectId& id) const {
    const std::optional<uint32_t> index =
        table_.find(absl::HashOf(id), [&](uint32_t other) { return objects_[other].id == id; });
    return index ? &objects_[*index] : nullptr;
  }

 private:
  std::vector<PackObject> objects_;
  OrdinalTable table_;
};

}  // namespace weir::storage
