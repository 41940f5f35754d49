#include "client/fetch/requested_blobs.h"

#include <algorithm>

namespace weir::client {

RequestedBlobs::RequestedBlobs(const std::vector<RequestedObject>& blobs)
    : blobs_(blobs), indexes_(0, {{&blobs}}, {{&blobs}}), states_(blobs.size()) {
  indexes_.reserve(blobs.size());
  for (size_t index = 0; index < blobs.size(); ++index) {
    if (!indexes_.insert(index).second) {
      states_[index] = State::resolved;
    }
  }
}

std::optional<size_t> RequestedBlobs::find_pending(const git::ObjectId& id) const {
  const auto position = indexes_.find(id);
  if (position == indexes_.end() || !is_pending(*position)) {
    return std::nullopt;
  }
  return *position;
}

std::vector<size_t> RequestedBlobs::list_pending() const {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < states_.size(); ++index) {
    if (is_pending(index)) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

bool RequestedBlobs::has_pending() const {
  return std::ranges::any_of(states_, [](State state) { return state != State::resolved; });
}

bool RequestedBlobs::try_resolve_without_pack(size_t index) {
  const bool was_pending = try_resolve(index);
  unpacked_count_ += was_pending ? 1 : 0;
  return was_pending;
}

void RequestedBlobs::resolve_as_missing(size_t index, bool is_expired) {
  if (try_resolve_without_pack(index)) {
    add_missing({.id = blobs_[index].id, .is_expired = is_expired});
  }
}

void RequestedBlobs::resolve_as_large(size_t index, uint64_t size) {
  if (try_resolve_without_pack(index)) {
    const std::scoped_lock lock(mutex_);
    large_blobs_.push_back({.index = index, .size = size});
  }
}

void RequestedBlobs::reject_delta(size_t index) {
  State expected = State::pending;
  states_[index].compare_exchange_strong(expected, State::delta_rejected);
}

std::vector<RequestedBlobs::LargeBlob> RequestedBlobs::take_large_blobs() {
  const std::scoped_lock lock(mutex_);
  std::ranges::sort(large_blobs_, std::greater(), &LargeBlob::size);
  return std::exchange(large_blobs_, {});
}

void RequestedBlobs::add_missing(const MissingObject& object) {
  const std::scoped_lock lock(mutex_);
  missing_.push_back(object);
}

std::vector<MissingObject> RequestedBlobs::take_missing() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(missing_, {});
}

}  // namespace weir::client
