#pragma once

#include <absl/container/flat_hash_map.h>

#include <shared_mutex>
#include <vector>

#include "storage/object_reader.h"

namespace weir::graph {

// The target of each annotated tag, so that listing refs reads no object. Thread-safe.
class TagIndex {
 public:
  // Indexes the tags that were added or revived since the last call, except the unreadable ones.
  void update(const storage::ObjectReader& reader);

  // Follows tags from `object` to the first object that is not a tag. Appends the tags on the way
  // to `tags` unless that is null.
  storage::Ordinal peel(const storage::ObjectReader& reader, storage::Ordinal object,
                        std::vector<storage::Ordinal>* tags = nullptr);

  // Returns whether an indexed tag points at one of `objects`, or an unreadable one may.
  bool is_any_tagged(const storage::ObjectSet& objects) const;

 private:
  storage::Ordinal get_target(const storage::ObjectReader& reader, storage::Ordinal tag);

  mutable std::shared_mutex mutex_;  // Guards the fields below.
  // update() has visited the tags below the limit that were present at this revival count.
  storage::Ordinal scanned_limit_ = 0;
  uint64_t scanned_revival_count_ = 0;
  storage::ObjectSet unreadable_tags_;
  absl::flat_hash_map<storage::Ordinal, storage::Ordinal> targets_;
  storage::ObjectSet tagged_objects_;  // The values of `targets_`.
};

}  // namespace weir::graph
