#include "graph/index/tag_index.h"

#include "git/commit.h"
#include "util/outage.h"

namespace weir::graph {

using storage::Ordinal;

void TagIndex::update(const storage::ObjectReader& reader) {
  const Ordinal limit = reader.get_ordinal_limit();
  for (const Ordinal tag : reader.list_objects(git::ObjectType::tag, scanned_limit_)) {
    run_unless_unreadable([&] { get_target(reader, tag); });
  }
  scanned_limit_ = limit;
}

Ordinal TagIndex::peel(const storage::ObjectReader& reader, Ordinal object,
                       std::vector<Ordinal>* tags) {
  // An id is the hash of content that holds the next id, so the chain has no cycle.
  while (reader.get_type(object) == git::ObjectType::tag) {
    if (tags != nullptr) {
      tags->push_back(object);
    }
    object = get_target(reader, object);
  }
  return object;
}

bool TagIndex::is_any_tagged(const storage::ObjectSet& objects) const {
  const std::shared_lock lock(mutex_);
  return tagged_objects_.intersect(objects);
}

Ordinal TagIndex::get_target(const storage::ObjectReader& reader, Ordinal tag) {
  {
    const std::shared_lock lock(mutex_);
    if (const auto known = targets_.find(tag); known != targets_.end()) {
      return known->second;
    }
  }
  const storage::ContentPointer content = reader.read_content(tag);
  const Ordinal target =
      reader.get_ordinal(git::parse_tag(reader.get_algorithm(), *content).target);
  const std::unique_lock lock(mutex_);
  targets_.emplace(tag, target);
  tagged_objects_.add(target);
  return target;
}

}  // namespace weir::graph
