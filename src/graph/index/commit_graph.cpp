#include "graph/index/commit_graph.h"

#include <algorithm>
#include <mutex>

namespace weir::graph {

CommitPosition CommitGraph::append(CommitRecord record, std::span<const Change> changes) {
  visited_path_count_ += std::ssize(changes);
  auto* const parents = std::pmr::polymorphic_allocator<CommitPosition>(&parent_arena_)
                            .allocate(record.parents.size());
  std::ranges::copy(record.parents, parents);
  record.parents = {parents, record.parents.size()};
  record.changes = changes_.append(changes);
  records_.push_back(record);
  const CommitPosition position = count_++;
  const std::unique_lock lock(positions_mutex_);
  positions_.emplace(record.commit, position);
  return position;
}

std::optional<CommitPosition> CommitGraph::find_position(Ordinal commit) const {
  const std::shared_lock lock(positions_mutex_);
  const auto found = positions_.find(commit);
  return found == positions_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace weir::graph
