#pragma once

#include "client/store/pack_writer.h"

namespace weir::client {

// The directory in which the packs of a history fetch wait, invisible to Git, until the history is
// known to be complete. It outlives an interrupted fetch, so the next one finds its finished packs.
// Each pack has an objects directory of its own, under a name that identifies its content.
class IncomingPacks {
 public:
  // `store` must outlive this object. While another process uses the store's directory, this one
  // uses a private directory, which cannot be resumed. It removes those that killed fetches left.
  explicit IncomingPacks(const ObjectStore& store);
  // Removes the directory unless it holds a finished pack.
  ~IncomingPacks();

  Path get_objects_directory(const std::string& name) const { return directory_ / name; }

  // Removes every pack whose name is not in `names`.
  void keep_only(const std::vector<std::string>& names) const;

  // Moves `packs` into the store, durably and in this order, and removes all others.
  void publish(const PackList& packs) const;

 private:
  const ObjectStore& store_;
  Path directory_;
  std::optional<File> lock_;
  std::optional<TemporaryDirectory> private_directory_;
};

// Starts a pack in `store`, which is at a path from get_objects_directory(). Its content becomes
// durable, but its name only by publish().
std::unique_ptr<PackWriter> create_incoming_pack(const ObjectStore& store, uint64_t entry_count);

}  // namespace weir::client
