#include "graph/index/commit_graph.h"

#include <memory>
#include <mutex>

namespace weir::graph {
namespace {

template <typename Element>
std::span<const Element> copy_to_arena(std::span<const Element> elements,
                                       std::pmr::memory_resource& arena) {
  if (elements.empty()) {
    return {};
  }
  auto* const copy = static_cast<Element*>(arena.allocate(elements.size_bytes(), alignof(Element)));
  std::uninitialized_copy(elements.begin(), elements.end(), copy);
  return {copy, elements.size()};
}

}  // namespace

CommitPosition CommitGraph::append(CommitRecord record) {
  visited_path_count_ += std::ssize(record.changes);
  record.parents = copy_to_arena(record.parents, parent_arena_);
  record.changes = copy_to_arena(record.changes, change_arena_);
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
