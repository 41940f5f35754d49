#include "client/virtual/fuse/move_guard.h"

#include <csignal>

#include "client/store/git_workarounds.h"
#include "client/virtual/state/state_storage.h"

namespace weir::client {

void MoveGuard::record_lookup(pid_t pid) {
  Path location = locate_();
  const std::scoped_lock lock(mutex_);
  locations_[pid] = std::move(location);
  if (locations_.size() >= pruning_size_) {
    absl::erase_if(locations_, [](const auto& entry) { return ::kill(entry.first, 0) != 0; });
    pruning_size_ = 2 * locations_.size();
  }
}

void MoveGuard::check_removal(pid_t pid) {
  const std::scoped_lock lock(mutex_);
  const auto entry = locations_.find(pid);
  if (entry != locations_.end() && entry->second != locate_() && is_git_process(pid)) {
    throw_error_number(ESTALE);
  }
}

}  // namespace weir::client
