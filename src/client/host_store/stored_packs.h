#pragma once

#include <map>
#include <mutex>

#include "client/host_store/store_directory.h"
#include "client/store/object_store.h"

namespace weir::client {

// The host store's packs of small blobs, which are the files that workspaces wrote for themselves.
// Their content is unverified. Thread-safe.
class StoredPacks {
 public:
  // `directory` must outlive this object.
  explicit StoredPacks(StoreDirectory& directory) : directory_(directory) {}

  // Returns the packs that `objects` does not have as well.
  PackList open_other_packs(const ObjectStore& objects);
  // Returns false if the store has the same packs as at the previous call with `detector`.
  bool check_for_change(ChangeDetector& detector) const;
  // `pack` is a workspace's.
  void add_pack(const Pack& pack);
  // Takes a pack of the store, or a workspace's of the same name.
  void mark_pack_used(const Pack& pack) const;
  void remove_pack(const Pack& pack) const;
  void remove_pack_unless_shared(const Pack& pack) const;
  // Bounds the number of packs that a lookup visits.
  void remove_excess_packs() const;

 private:
  StoreDirectory& directory_;

  std::mutex mutex_;
  std::map<Path, PackPointer> open_packs_;  // The result of the last open_other_packs().
};

// Whether `pack` has the file system, mode, owner and group that a new pack of `objects` would get.
bool can_link_pack(const Pack& pack, const ObjectStore& objects);

// Gives `objects` a hard link to `pack`, as a durable promisor pack. The caller has verified it.
// Returns false unless can_link_pack() still holds. It never changes the file.
bool try_link_pack(const Pack& pack, const ObjectStore& objects);

}  // namespace weir::client
