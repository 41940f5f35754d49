#include "client/promises/published_blobs.h"

#include "client/host_store/host_store.h"
#include "client/promises/pins.h"
#include "client/store/pack_writer.h"
#include "client/store/promisor_objects.h"
#include "git/tree.h"
#include "platform/file_system.h"
#include "util/algorithm.h"

namespace weir::client {
namespace {

Path get_loose_path(const ObjectStore& objects, const git::ObjectId& id) {
  const std::string hex = id.to_hex();
  return objects.get_directory() / hex.substr(0, 2) / hex.substr(2);
}

}  // namespace

std::vector<git::ObjectId> list_published_blobs(LocalRepository& repository, ObjectFetcher& fetcher,
                                                bool is_only_large) {
  const ObjectStore& objects = repository.get_objects();
  std::vector<git::ObjectId> blobs;
  for (const PackPointer& pack : objects.get_packs()) {
    if (const auto id = pack->is_promisor() ? std::nullopt : find_sole_large_blob(*pack);
        id && pack->get_path().parent_path() == objects.get_directory() / "pack") {
      blobs.push_back(*id);
    }
  }
  for (const git::ObjectId& id :
       is_only_large ? std::vector<git::ObjectId>() : objects.list_loose_objects()) {
    const auto header =
        exists(get_loose_path(objects, id)) ? objects.try_read_header(id) : std::nullopt;
    if (header && header->type == git::ObjectType::blob) {
      blobs.push_back(id);
    }
  }
  if (blobs.empty()) {
    return blobs;
  }
  sort_and_deduplicate(blobs);
  const std::vector<git::ObjectId> unreachable_ids =
      find_unreachable_objects(objects.get_algorithm(), fetcher.get_remote(), blobs);
  std::vector<git::ObjectId> published_ids;
  std::ranges::set_difference(blobs, unreachable_ids, std::back_inserter(published_ids));
  return published_ids;
}

void promise_blobs(const ObjectStore& objects, std::span<const git::ObjectId> blobs) {
  if (blobs.empty()) {
    return;
  }
  Bytes tree;
  for (const git::ObjectId& id : blobs) {
    git::append_tree_entry(tree, {git::kModeFile, id.to_hex(), id});
  }
  PackWriter writer(objects);
  writer.append_object(git::hash_object(objects.get_algorithm(), git::ObjectType::tree, tree),
                       git::ObjectType::tree, tree);
  // The tree comes first, so that no kill leaves an evictable blob without it.
  writer.commit();
  copy_pushed_objects(objects, blobs);
  const PromisorObjects promisor_objects(objects);
  for (const git::ObjectId& id : blobs) {
    if (promisor_objects.contains(id)) {
      try_remove_file(get_loose_path(objects, id));
    }
  }
  objects.refresh();
}

}  // namespace weir::client
