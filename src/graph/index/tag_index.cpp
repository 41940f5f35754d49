#include "graph/index/tag_index.h"

#include "git/commit.h"
#include "util/outage.h"

namespace weir::graph {

using storage::Ordinal;

void TagIndex::update(const storage::ObjectReader& reader) {
  const uint64_t revival_count = reader.get_revival_count();
  const Ordinal limit = reader.get_ordinal_limit();
  std::unique_lock lock(mutex_);
  const Ordinal first_ordinal = revival_count == scanned_revival_count_ ? scanned_limit_ : 0;
  lock.unlock();
  storage::ObjectSet unreadable_tags;
  for (const Ordinal tag : reader.list_objects(git::ObjectType::tag, first_ordinal)) {
    if (!run_unless_unreadable([&] { get_target(reader, tag); })) {
      unreadable_tags.add(tag);
    }
  }
  lock.lock();
  unreadable_tags_ |= unreadable_tags;
  scanned_limit_ = limit;
  scanned_revival_count_ = revival_count;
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
  return !unreadable_tags_.isEmpty() || tagged_objects_.intersect(objects);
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
  unreadable_tags_.remove(tag);
  return target;
}

}  // namespace weir::graph
