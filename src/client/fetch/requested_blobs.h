#pragma once

#include <atomic>
#include <mutex>

#include "client/fetch/blob_fetch.h"
#include "client/fetch/handle_set.h"

namespace weir::client {

// What has become of each distinct blob of a request. A blob is pending until one thread resolves
// it, so retried and overlapping responses deliver it once. Thread-safe.
class RequestedBlobs {
 public:
  struct LargeBlob {
    size_t index;
    uint64_t size;
  };

  // `blobs` must outlive this object. An index is the first position of an id in `blobs`.
  explicit RequestedBlobs(const std::vector<RequestedObject>& blobs);

  size_t get_distinct_count() const { return indexes_.size(); }
  // Without those that are known to need no entry in a pack of small blobs.
  size_t count_small_blobs() const { return indexes_.size() - unpacked_count_; }
  const RequestedObject& get_blob(size_t index) const { return blobs_[index]; }
  bool contains(const git::ObjectId& id) const { return indexes_.contains(id); }

  bool is_pending(size_t index) const { return states_[index] != State::resolved; }
  std::optional<size_t> find_pending(const git::ObjectId& id) const;
  std::vector<size_t> list_pending() const;
  bool has_pending() const;

  // Returns false if the blob was resolved already.
  bool try_resolve(size_t index) {
    return states_[index].exchange(State::resolved) != State::resolved;
  }
  // The same, for a blob that count_small_blobs() is not to include.
  bool try_resolve_without_pack(size_t index);
  // Makes a resolved blob pending again.
  void reopen(size_t index) { states_[index] = State::pending; }
  void resolve_as_missing(size_t index, bool is_expired);
  // Leaves the blob to be streamed by the caller of take_large_blobs().
  void resolve_as_large(size_t index, uint64_t size);

  // Records that a delta for the blob could not be used, so that it is requested whole.
  void reject_delta(size_t index);
  bool is_delta_rejected(size_t index) const { return states_[index] == State::delta_rejected; }

  // Largest first.
  std::vector<LargeBlob> take_large_blobs();
  void add_missing(const MissingObject& object);
  std::vector<MissingObject> take_missing();

 private:
  enum class State : uint8_t { pending, delta_rejected, resolved };

  struct GetBlobId {
    const git::ObjectId& operator()(size_t index) const { return (*blobs)[index].id; }

    const std::vector<RequestedObject>* blobs;
  };

  const std::vector<RequestedObject>& blobs_;
  HandleSet<size_t, GetBlobId> indexes_;
  std::vector<std::atomic<State>> states_;  // A repeated id is resolved from the start.
  std::atomic<size_t> unpacked_count_ = 0;

  std::mutex mutex_;
  std::vector<LargeBlob> large_blobs_;
  std::vector<MissingObject> missing_;
};

}  // namespace weir::client
