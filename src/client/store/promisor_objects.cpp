#include "client/store/promisor_objects.h"

#include <absl/container/flat_hash_set.h>
#include <tbb/concurrent_vector.h>
#include <tbb/parallel_for.h>
#include <tbb/parallel_sort.h>

#include <algorithm>

#include "client/store/object_copier.h"
#include "git/object_walk.h"

namespace weir::client {
namespace {

// Positions are in the order of hashes, so the first ones are a random sample.
constexpr uint32_t kSampleSize = 4096;

// Returns false unless `id` is a blob, and the only object of a pack in the store's own directory.
bool try_mark_blob_pack(const ObjectStore& store, const git::ObjectId& id) {
  const std::optional<PackedLocation> location = store.find_packed(id);
  if (!location || location->pack->get_index().get_entry_count() != 1 ||
      location->pack->get_path().parent_path() != store.get_directory() / "pack") {
    return false;
  }
  const ByteView entry = location->pack->get_data_from(location->offset);
  if (git::parse_entry_header(store.get_algorithm(), entry).type != git::EntryType::blob) {
    return false;
  }
  location->pack->mark_as_promisor();
  return true;
}

}  // namespace

PromisorObjects::PromisorObjects(const ObjectStore& store)
    : store_(store), packs_(store.get_packs()) {
  std::erase_if(packs_, std::not_fn(&Pack::is_promisor));
}

bool PromisorObjects::contains(const git::ObjectId& id) const {
  return std::ranges::any_of(packs_, [&](const PackPointer& pack) {
    return pack->get_index().find_position(id).has_value();
  });
}

std::vector<git::ObjectId> list_packed_blobs(const ObjectStore& store, const PackList& packs) {
  tbb::concurrent_vector<git::ObjectId> blobs;
  for (const PackPointer& pack : packs) {
    const git::PackIndex& index = pack->get_index();
    const auto add_if_blob = [&](uint32_t position) {
      const std::optional<git::ObjectHeader> header = store.try_read_header(index.get_id(position));
      if (header && header->type == git::ObjectType::blob) {
        blobs.push_back(index.get_id(position));
      }
    };
    const size_t previous_count = blobs.size();
    const uint32_t sample_size = std::min(kSampleSize, index.get_entry_count());
    tbb::parallel_for(uint32_t{0}, sample_size, add_if_blob);
    if (blobs.size() > previous_count) {
      tbb::parallel_for(sample_size, index.get_entry_count(), add_if_blob);
    }
  }
  tbb::parallel_sort(blobs);
  return {blobs.begin(), std::unique(blobs.begin(), blobs.end())};
}

void copy_pushed_objects(const ObjectStore& store, std::span<const git::ObjectId> pushed_tips) {
  const PromisorObjects promisor_objects(store);
  absl::flat_hash_set<git::ObjectId> visited;
  std::vector<git::ObjectId> pending;
  const auto visit = [&](const git::ObjectId& id) {
    if (!promisor_objects.contains(id) && store.contains(id) && visited.insert(id).second) {
      pending.push_back(id);
    }
  };
  std::ranges::for_each(pushed_tips, visit);
  ObjectCopier copier(store);
  while (!pending.empty()) {
    const git::ObjectId id = pending.back();
    pending.pop_back();
    if (try_mark_blob_pack(store, id)) {
      continue;
    }
    const git::ObjectType type = copier.copy_object(id);
    if (type != git::ObjectType::blob) {
      git::for_each_reference(store.get_algorithm(), type, store.read(id, type),
                              [&](const git::ObjectId& child, git::ObjectType) { visit(child); });
    }
  }
  copier.commit();
}

void copy_referenced_objects(const ObjectStore& store, std::span<const git::ObjectId> ids) {
  const PromisorObjects promisor_objects(store);
  std::vector<git::ObjectId> children;
  for (const git::ObjectId& id : ids) {
    if (const auto object = promisor_objects.contains(id) ? store.try_read(id) : std::nullopt) {
      git::for_each_reference(
          store.get_algorithm(), object->type, object->data,
          [&](const git::ObjectId& child, git::ObjectType) { children.push_back(child); });
    }
  }
  copy_pushed_objects(store, children);
}

}  // namespace weir::client
