#include "client/transport/node_set.h"

#include <algorithm>
#include <limits>
#include <random>

#include "wire/protocol.h"

namespace weir::client {
namespace {

// A node takes requests by affinity until it has twice the mean in flight, plus this many.
constexpr size_t kInFlightSlack = 2;
constexpr Milliseconds kBusyPeriod = std::chrono::seconds(5);
// While every node has a queue, a client waits at this many. A faster node then serves more of it.
constexpr size_t kMaxQueueCount = 3;

}  // namespace

void NodeSet::add_nodes(const std::vector<std::string>& urls) {
  const std::scoped_lock lock(mutex_);
  for (const std::string& url : urls) {
    if (const auto node = std::ranges::find(nodes_, url, &Node::url); node != nodes_.end()) {
      node->is_retired = false;
    } else {
      order_.push_back(nodes_.size());
      nodes_.push_back({.url = url});
    }
  }
}

void NodeSet::retire_other_nodes(const std::vector<std::string>& kept_urls) {
  const std::scoped_lock lock(mutex_);
  for (Node& node : nodes_) {
    node.is_retired = std::ranges::count(kept_urls, node.url) == 0;
  }
}

std::vector<std::string> NodeSet::get_urls() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> urls;
  urls.reserve(nodes_.size());
  for (const Node& node : nodes_) {
    urls.push_back(node.url);
  }
  return urls;
}

std::string NodeSet::get_url(NodeIndex node) const {
  const std::scoped_lock lock(mutex_);
  return nodes_[node].url;
}

size_t NodeSet::get_count() const {
  const std::scoped_lock lock(mutex_);
  return nodes_.size();
}

void NodeSet::set_near_nodes(const std::vector<NodeIndex>& near_nodes) {
  const std::scoped_lock lock(mutex_);
  for (Node& node : nodes_) {
    node.is_far = true;
  }
  for (const NodeIndex node : near_nodes) {
    nodes_[node].is_far = false;
  }
}

void NodeSet::shuffle() {
  const std::scoped_lock lock(mutex_);
  std::ranges::shuffle(order_, std::random_device());
}

void NodeSet::move_to_front(NodeIndex node) {
  const std::scoped_lock lock(mutex_);
  std::ranges::stable_partition(order_, [&](NodeIndex index) { return index == node; });
}

std::optional<NodeIndex> NodeSet::acquire(std::optional<uint64_t> affinity,
                                          const std::vector<NodeIndex>& excluded) {
  const std::scoped_lock lock(mutex_);
  const std::vector<NodeIndex> candidates = list_best_nodes(excluded);
  if (candidates.empty()) {
    return std::nullopt;
  }
  const NodeIndex node = affinity ? select_by_affinity(*affinity, candidates) : candidates.front();
  ++nodes_[node].in_flight_count;
  return node;
}

std::optional<NodeIndex> NodeSet::acquire_bulk(std::optional<uint64_t> affinity,
                                               const std::vector<NodeIndex>& excluded,
                                               const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  std::vector<NodeIndex> candidates;
  const auto has_choice = [&] {
    const std::vector<NodeIndex> best_nodes = list_best_nodes(excluded);
    candidates = list_bulk_nodes(best_nodes);
    return best_nodes.empty() || !candidates.empty();
  };
  if (!bulk_capacity_changed_.wait(lock, stop_token, has_choice)) {
    candidates = list_best_nodes(excluded);
  }
  if (candidates.empty()) {
    return std::nullopt;
  }
  const NodeIndex node = affinity ? select_by_affinity(*affinity, candidates) : candidates.front();
  ++nodes_[node].in_flight_count;
  ++nodes_[node].bulk_count;
  return node;
}

void NodeSet::release_bulk(NodeIndex node) {
  const std::scoped_lock lock(mutex_);
  --nodes_[node].bulk_count;
  bulk_capacity_changed_.notify_all();
}

void NodeSet::record_queue_length(NodeIndex node, size_t length) {
  const std::scoped_lock lock(mutex_);
  size_t& limit = nodes_[node].bulk_limit;
  if (length > nodes_[node].bulk_count) {
    limit = 1;
    for (Node& other : nodes_) {
      other.bulk_limit = other.bulk_limit == SIZE_MAX ? 1 : other.bulk_limit;
    }
  } else if (length == 0 && limit != SIZE_MAX) {
    ++limit;
    bulk_capacity_changed_.notify_all();
  }
}

void NodeSet::remove_bulk_limit(NodeIndex node) {
  const std::scoped_lock lock(mutex_);
  nodes_[node].bulk_limit = SIZE_MAX;
  bulk_capacity_changed_.notify_all();
}

std::optional<NodeIndex> NodeSet::acquire_owner(uint64_t affinity,
                                                const std::vector<NodeIndex>& excluded) {
  const std::scoped_lock lock(mutex_);
  const std::vector<NodeIndex> candidates = list_best_nodes(excluded, &Node::failed_until);
  if (candidates.empty()) {
    return std::nullopt;
  }
  const NodeIndex node = std::ranges::max(candidates, {}, [&](NodeIndex index) {
    return wire::compute_affinity_score(nodes_[index].url, affinity);
  });
  ++nodes_[node].in_flight_count;
  return node;
}

std::optional<NodeIndex> NodeSet::acquire_idle(std::optional<uint64_t> affinity,
                                               std::vector<NodeIndex> excluded) {
  {
    const std::scoped_lock lock(mutex_);
    const auto now = Clock::now();
    const bool is_site_busy = std::ranges::any_of(
        nodes_, [&](const Node& node) { return !node.is_far && node.busy_until > now; });
    for (NodeIndex index = 0; index < nodes_.size(); ++index) {
      const Node& node = nodes_[index];
      if (std::max(node.busy_until, node.unhealthy_until) > now ||
          node.bulk_count >= node.bulk_limit || (node.is_far && is_site_busy)) {
        excluded.push_back(index);
      }
    }
  }
  return acquire(affinity, excluded);
}

void NodeSet::mark_busy(NodeIndex node) {
  const std::scoped_lock lock(mutex_);
  nodes_[node].busy_until = get_deadline_after(kBusyPeriod);
}

bool NodeSet::is_busy(NodeIndex node) const {
  const std::scoped_lock lock(mutex_);
  return nodes_[node].busy_until > Clock::now();
}

bool NodeSet::has_busy_node() const {
  const std::scoped_lock lock(mutex_);
  const auto now = Clock::now();
  return std::ranges::any_of(nodes_, [&](const Node& node) { return node.busy_until > now; });
}

void NodeSet::release(NodeIndex node) {
  const std::scoped_lock lock(mutex_);
  --nodes_[node].in_flight_count;
}

void NodeSet::mark_unhealthy(NodeIndex node, Clock::duration duration) {
  const std::scoped_lock lock(mutex_);
  Node& entry = nodes_[node];
  entry.failed_until = std::max(entry.failed_until, get_deadline_after(duration));
  entry.unhealthy_until = std::max(entry.unhealthy_until, entry.failed_until);
}

void NodeSet::mark_overloaded(NodeIndex node, Clock::duration duration) {
  const std::scoped_lock lock(mutex_);
  nodes_[node].unhealthy_until =
      std::max(nodes_[node].unhealthy_until, get_deadline_after(duration));
}

bool NodeSet::is_healthy(NodeIndex node) const {
  const std::scoped_lock lock(mutex_);
  return nodes_[node].unhealthy_until <= Clock::now();
}

bool NodeSet::has_healthy_node() const {
  const std::scoped_lock lock(mutex_);
  const auto now = Clock::now();
  return std::ranges::any_of(
      nodes_, [&](const Node& node) { return !node.is_retired && node.unhealthy_until <= now; });
}

std::vector<NodeIndex> NodeSet::list_best_nodes(const std::vector<NodeIndex>& excluded,
                                                Deadline Node::* penalty_end) const {
  const auto now = Clock::now();
  std::vector<NodeIndex> best_nodes;
  int best_rank = std::numeric_limits<int>::max();
  for (const NodeIndex index : order_) {
    const int rank = (nodes_[index].*penalty_end > now ? 2 : 0) + (nodes_[index].is_far ? 1 : 0);
    if (rank > best_rank || nodes_[index].is_retired ||
        std::ranges::find(excluded, index) != excluded.end()) {
      continue;
    }
    if (rank < best_rank) {
      best_nodes.clear();
      best_rank = rank;
    }
    best_nodes.push_back(index);
  }
  return best_nodes;
}

std::vector<NodeIndex> NodeSet::list_bulk_nodes(const std::vector<NodeIndex>& candidates) const {
  size_t queue_count = 0;
  std::vector<NodeIndex> free_nodes;
  for (const NodeIndex index : candidates) {
    const Node& node = nodes_[index];
    queue_count += node.bulk_limit == 1 ? 1 : 0;
    if (node.bulk_count < node.bulk_limit &&
        (node.bulk_limit > 1 || queue_count <= kMaxQueueCount)) {
      free_nodes.push_back(index);
    }
  }
  return free_nodes;
}

NodeIndex NodeSet::select_by_affinity(uint64_t affinity,
                                      const std::vector<NodeIndex>& candidates) const {
  size_t total_in_flight = 0;
  for (const NodeIndex index : candidates) {
    total_in_flight += nodes_[index].in_flight_count;
  }
  const size_t max_in_flight = 2 * total_in_flight / candidates.size() + kInFlightSlack;
  return std::ranges::max(candidates, {}, [&](NodeIndex index) {
    const Node& node = nodes_[index];
    return std::pair(node.in_flight_count < max_in_flight,
                     wire::compute_affinity_score(node.url, affinity));
  });
}

}  // namespace weir::client
