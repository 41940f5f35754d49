#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/store/pack_writer.h"

namespace weir::client {

// Copies stored objects into two new promisor packs, one for blobs and one for history.
// The caller copies no object twice. Not thread-safe.
class ObjectCopier {
 public:
  // The stores must outlive the copier.
  ObjectCopier(const ObjectStore& source, const ObjectStore& destination)
      : store_(source), destination_(destination) {}
  explicit ObjectCopier(const ObjectStore& store) : ObjectCopier(store, store) {}

  // Compresses the object again, in constant memory. Returns its type.
  git::ObjectType copy_object(const git::ObjectId& id);

  // Copies the objects of `pack` that are not in `excluded`. An entry keeps its compressed bytes
  // unless it is a delta against an excluded object.
  void copy_pack(const Pack& pack, const absl::flat_hash_set<git::ObjectId>& excluded);

  // Makes the packs durable and visible, and returns their paths. Blobs go first, so that a copied
  // tree never refers to a blob that is still to be copied.
  std::vector<Path> commit();

 private:
  git::ObjectHeader read_header(const git::ObjectId& id) const;
  PackWriter& get_writer(git::ObjectType type);

  const ObjectStore& store_;
  const ObjectStore& destination_;
  std::optional<PackWriter> blob_writer_;
  std::optional<PackWriter> history_writer_;
};

}  // namespace weir::client
