// Keeps packs in place while a running Git needs them.
//
// Git survives the removal of a pack by looking again and then fetching the object, except in two
// cases. After a lazy fetch it looks only once: a lease covers that. And it does not write an
// object that it has found in a pack, or runs with lazy fetches turned off: it then has the pack
// mapped.

#pragma once

#include <span>

#include "client/store/object_store.h"

namespace weir::client {

// Called by the remote helper before a lazy fetch of `ids` looks at `store`. Packs that hold them
// then stay until the Git process that asked ends or fetches again.
void lease_objects_for_git(const ObjectStore& store, std::span<const git::ObjectId> ids);

// The objects under lease. No lease is granted while an instance exists.
class LeasedObjects {
 public:
  explicit LeasedObjects(const ObjectStore& store);

  bool is_pack_leased(const Pack& pack) const;

 private:
  std::optional<File> lock_;
  std::vector<git::ObjectId> ids_;
};

// Each system implements the rest.

// For the Git process that has started this lazy fetch, if there is one.
std::optional<std::string> find_new_lease_name();
bool is_lease_live(const Path& path);

// Whether a Git process has the pack or its index mapped.
bool is_pack_mapped_by_git(const Pack& pack);

}  // namespace weir::client
