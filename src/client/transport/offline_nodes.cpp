#include "client/transport/offline_nodes.h"

#include <algorithm>

#include "client/transport/proximity.h"

namespace weir::client {
namespace {

constexpr std::chrono::seconds kProbeInterval{10};

}  // namespace

void OfflineNodes::record_response(NodeIndex node, bool is_offline) {
  const std::scoped_lock lock(mutex_);
  if (is_offline) {
    offline_nodes_.insert(node);
  } else {
    offline_nodes_.erase(node);
  }
}

std::vector<NodeIndex> OfflineNodes::list_unreachable_nodes(NodeDirectory& directory) {
  const std::scoped_lock lock(mutex_);
  if (offline_nodes_.empty()) {
    return {};
  }
  if (Clock::now() >= next_probe_time_) {
    const std::vector<NodeIndex> site_nodes = directory.get_site_nodes().get_nodes();
    std::vector<NodeIndex> others;
    std::vector<std::string> urls;
    for (NodeIndex node = 0; node < directory.get_nodes().get_count(); ++node) {
      if (!offline_nodes_.contains(node) && std::ranges::count(site_nodes, node) == 0) {
        others.push_back(node);
        urls.push_back(directory.get_nodes().get_url(node));
      }
    }
    unreachable_nodes_ = find_near_nodes(urls).empty() ? others : std::vector<NodeIndex>();
    next_probe_time_ = get_deadline_after(kProbeInterval);
  }
  return unreachable_nodes_;
}

}  // namespace weir::client
