#include "graph/index/commit_graph.h"

#include <algorithm>
#include <mutex>

#include "util/hash_table_growth.h"

namespace weir::graph {

CommitPosition CommitGraph::append(CommitRecord record, std::span<const Change> changes) {
  auto* const parents = std::pmr::polymorphic_allocator<CommitPosition>(&parent_arena_)
                            .allocate(record.parents.size());
  std::ranges::copy(record.parents, parents);
  record.parents = {parents, record.parents.size()};
  record.changes = changes_.append(changes);
  const std::unique_lock lock(positions_mutex_);
  reserve_next_slot(positions_);
  records_.append(record);
  visited_path_count_ += std::ssize(changes);
  parent_count_ += record.parents.size();
  const CommitPosition position = count_++;
  positions_.emplace(record.commit, position);
  return position;
}

std::optional<CommitPosition> CommitGraph::find_position(Ordinal commit) const {
  const std::shared_lock lock(positions_mutex_);
  const auto found = positions_.find(commit);
  return found == positions_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace weir::graph
