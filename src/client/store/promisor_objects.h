// Git tells objects that came from the remote from local ones by the pack that holds them: a
// promisor pack has a .promisor file.

#pragma once

#include <span>

#include "client/store/object_store.h"

namespace weir::client {

// Sorted and distinct. A large pack in which a sample finds no blob is skipped.
std::vector<git::ObjectId> list_packed_blobs(const ObjectStore& store, const PackList& packs);

// A snapshot of the store's promisor packs. The store must outlive it. Thread-safe.
class PromisorObjects {
 public:
  explicit PromisorObjects(const ObjectStore& store);

  bool contains(const git::ObjectId& id) const;

  std::vector<git::ObjectId> list_blobs() const { return list_packed_blobs(store_, packs_); }

 private:
  const ObjectStore& store_;
  PackList packs_;
};

// Copies the local objects that `pushed_tips` reach into promisor packs. Call it before a fetch
// that offers these tips as haves, since the fetched objects may then refer to the local ones.
// A blob that has a pack of its own, as after `weir add`, is not copied: that pack is marked.
//
// `git gc` of Git 2.39 treats an object that a promisor object refers to as the remote's. It
// leaves it out of the pack of local objects, does not add it to the promisor pack, and so deletes
// it.
void copy_pushed_objects(const ObjectStore& store, std::span<const git::ObjectId> pushed_tips);

// The same for the local objects that those of `ids` refer to which are in promisor packs. No Git
// version traverses a promisor object, so `git prune` takes such local objects for unreachable.
void copy_referenced_objects(const ObjectStore& store, std::span<const git::ObjectId> ids);

}  // namespace weir::client
