#include "client/transport/site_nodes.h"

#include <algorithm>

namespace weir::client {

bool SiteNodes::is_exclusive(int64_t now) const {
  // A time in the future follows a change of the clock.
  const bool is_down =
      failure_time_ != 0 && (now < failure_time_ || now - failure_time_ >= kMaxSiteWait.count());
  return !nodes_.empty() && !is_down;
}

void SiteNodes::record_failure(NodeIndex node, int64_t now) {
  if (std::ranges::count(nodes_, node) == 0) {
    return;
  }
  failed_nodes_.insert(node);
  if (failure_time_ == 0 && failed_nodes_.size() == nodes_.size()) {
    failure_time_ = now;
  }
}

void SiteNodes::record_response(NodeIndex node) {
  if (std::ranges::count(nodes_, node) > 0) {
    failed_nodes_.clear();
    failure_time_ = 0;
  }
}

}  // namespace weir::client
