#include "client/virtual/fuse/mappable_files.h"

#include "client/virtual/state/state_storage.h"

namespace weir::client {

void MappableFiles::add_handle(NodeId id) {
  const std::scoped_lock lock(mutex_);
  if (is_frozen_) {
    throw_error_number(ENOTCONN);
  }
  ++handle_counts_[id];
}

void MappableFiles::remove_handle(NodeId id) {
  const std::scoped_lock lock(mutex_);
  if (--handle_counts_[id] == 0) {
    handle_counts_.erase(id);
  }
}

std::vector<NodeId> MappableFiles::list_files() const {
  const std::scoped_lock lock(mutex_);
  std::vector<NodeId> ids;
  ids.reserve(handle_counts_.size());
  for (const auto& [id, handle_count] : handle_counts_) {
    ids.push_back(id);
  }
  return ids;
}

std::vector<NodeId> MappableFiles::freeze_files() {
  is_frozen_ = true;
  return list_files();
}

void MappableFiles::check_not_frozen(NodeId id) const {
  if (!is_frozen_) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  if (handle_counts_.contains(id)) {
    throw_error_number(ENOTCONN);
  }
}

}  // namespace weir::client
