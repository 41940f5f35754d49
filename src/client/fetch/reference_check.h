// Proves that received history is complete: whatever it refers to, and the filter keeps, is stored.

#pragma once

#include "client/store/object_store.h"
#include "git/delta_resolver.h"
#include "util/c_pointer.h"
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

// Appends the raw ids of the required objects that `object` refers to. For a delta it leaves out
// those that its base has too. Throws invalid_input for a malformed object.
void append_references(Bytes& ids, const git::ResolvedObject& object, RequiredTypes required);

// Matches references against received objects, at about one cache miss each. Thread-safe.
//
// An object is known by a 64-bit hash of its id, under a random seed, so even with a billion
// objects a missing one is overlooked with a probability below 1e-10.
class ReferenceCheck {
 public:
  // Throws limit_exceeded if `max_object_count` is above 2^32.
  ReferenceCheck(git::HashAlgorithm algorithm, uint64_t max_object_count);

  // Records verified objects, at most `max_object_count` in all, and the raw ids that they refer
  // to.
  void add_objects(std::span<const git::PackIndexEntry> objects, ByteView references);

  // Returns a referenced id that was not added and is not in `store`. Call it after every
  // add_objects() has returned.
  std::optional<git::ObjectId> find_absent(const ObjectStore& store) const;
  // The same for every referenced id that was not added. An id may repeat.
  std::vector<git::ObjectId> list_unmatched() const;

 private:
  // Calls visit(index, fingerprint of get_id(index)) for each index, with its slot prefetched.
  template <typename GetId, typename Visit>
  void visit_fingerprints(size_t count, GetId get_id, Visit visit) const;
  size_t get_first_slot(uint64_t fingerprint) const;
  // Returns the slot that holds `fingerprint`, or else the empty one that ends its probe sequence.
  std::atomic_ref<uint64_t> find_slot(uint64_t fingerprint) const;
  // Calls `visit` for each of the raw `ids` that has not been added.
  void visit_unmatched(ByteView ids, absl::FunctionRef<void(ByteView)> visit) const;

  const git::HashAlgorithm algorithm_;
  const uint64_t seed_;
  const size_t slot_count_;
  // Open addressing with linear probing; 0 is an empty slot.
  const CPointer<uint64_t, std::free> slots_;

  std::mutex mutex_;
  std::vector<Bytes> unmatched_;  // References to objects that had not arrived yet.
};

}  // namespace weir::client
