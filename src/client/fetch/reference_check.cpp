#include "client/fetch/reference_check.h"

#include <tbb/parallel_for_each.h>

#include <algorithm>

#include "git/filter.h"
#include "git/object_walk.h"
#include "git/tree_diff.h"

namespace weir::client {

RequiredTypes RequiredTypes::for_request(const wire::HistoryRequest& request) {
  const git::ObjectFilter filter =
      request.filter.empty() ? git::ObjectFilter() : git::ObjectFilter::parse(request.filter);
  return {.commits = filter.keeps_type(git::ObjectType::commit),
          .trees = filter.keeps_type(git::ObjectType::tree) && !filter.tree_depth_limit,
          .blobs = filter.keeps_everything() && request.haves.empty()};
}

bool RequiredTypes::includes(git::ObjectType type) const {
  if (type == git::ObjectType::blob) {
    return blobs;
  }
  return type == git::ObjectType::tree ? trees : commits;
}

void ReferenceCollector::add_object(const git::ResolvedObject& object) {
  const git::HashAlgorithm algorithm = object.id.get_algorithm();
  if (object.type == git::ObjectType::tree && object.header.is_delta()) {
    // The entries that it shares with its base are collected from the base.
    git::diff_tree_entries(algorithm, object.base_content, object.content,
                           [&](const git::TreeEntry*, const git::TreeEntry* entry) {
                             if (entry != nullptr && !entry->is_gitlink()) {
                               add_reference(entry->id, entry->is_tree() ? git::ObjectType::tree
                                                                         : git::ObjectType::blob);
                             }
                           });
  } else if (object.type != git::ObjectType::blob) {
    git::for_each_reference(
        algorithm, object.type, object.content,
        [&](const git::ObjectId& id, git::ObjectType type) { add_reference(id, type); });
  }
}

void ReferenceCollector::add_reference(const git::ObjectId& id, git::ObjectType type) {
  if (required_.includes(type)) {
    references_.insert(id);
  }
}

Bytes ReferenceCollector::take_unresolved(std::span<const git::PackIndexEntry> added_objects) {
  for (const git::PackIndexEntry& object : added_objects) {
    references_.erase(object.id);
  }
  Bytes ids;
  if (!references_.empty()) {
    ids.reserve(references_.size() * references_.begin()->get_bytes().size());
  }
  for (const git::ObjectId& id : references_) {
    ids.append(id.get_bytes());
  }
  references_.clear();
  return ids;
}

std::optional<git::ObjectId> find_absent_reference(const std::vector<Bytes>& id_lists,
                                                   const std::vector<const Pack*>& packs,
                                                   const ObjectStore& store) {
  const git::HashAlgorithm algorithm = store.get_algorithm();
  const git::ObjectId empty_tree = git::get_empty_tree_id(algorithm);
  std::mutex mutex;
  std::optional<git::ObjectId> absent_id;
  tbb::parallel_for_each(id_lists, [&](const Bytes& ids) {
    // The references of one slice are mostly in a few packs, so the last hit is tried first.
    std::vector<const Pack*> order = packs;
    for (size_t offset = 0; offset < ids.size(); offset += git::get_hash_size(algorithm)) {
      const git::ObjectId id(algorithm, ids.data() + offset);
      const auto holder = std::ranges::find_if(
          order, [&](const Pack* pack) { return pack->get_index().find_position(id).has_value(); });
      if (holder != order.end()) {
        std::rotate(order.begin(), holder, holder + 1);
      } else if (id != empty_tree && !store.contains(id) && !store.try_read_header(id)) {
        const std::scoped_lock lock(mutex);
        absent_id = id;
        return;
      }
    }
  });
  return absent_id;
}

}  // namespace weir::client
