// Proves that received history is complete: whatever it refers to, and the filter keeps, is stored.

#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/store/object_store.h"
#include "git/delta_resolver.h"
#include "wire/history.h"

namespace weir::client {

// Which types of referenced objects must be present after a fetch.
struct RequiredTypes {
  bool commits = false;  // And tags.
  bool trees = false;
  bool blobs = false;

  // Blobs are required of a first, unfiltered fetch only: later, older ones may have been evicted.
  static RequiredTypes for_request(const wire::HistoryRequest& request);
  bool includes(git::ObjectType type) const;
};

// Collects the references of the objects of one slice. Not thread-safe.
class ReferenceCollector {
 public:
  explicit ReferenceCollector(RequiredTypes required) : required_(required) {}

  // The base of a delta must be added too. Throws invalid_input for a malformed object.
  void add_object(const git::ResolvedObject& object);

  // Returns the concatenated raw ids that are referred to but were not added.
  Bytes take_unresolved(std::span<const git::PackIndexEntry> added_objects);

 private:
  void add_reference(const git::ObjectId& id, git::ObjectType type);

  const RequiredTypes required_;
  absl::flat_hash_set<git::ObjectId> references_;
};

// Returns an id of `id_lists` that is neither in `packs` nor in `store`. Uses all cores.
std::optional<git::ObjectId> find_absent_reference(const std::vector<Bytes>& id_lists,
                                                   const std::vector<const Pack*>& packs,
                                                   const ObjectStore& store);

}  // namespace weir::client
