#include "graph/query/first_parent_index.h"

#include <algorithm>

#include "graph/query/commit_walk.h"

namespace weir::graph {
namespace {

// A shorter interval is summed again at each query, which bounds the memory of the cached ones.
constexpr uint32_t kMinCachedLength = 32;
// The size of a commit that has too many changes to list, and the limit for an update.
constexpr uint64_t kMaxUpdateSize = 10'000'000;

}  // namespace

uint32_t FirstParentIndex::get_depth(CommitPosition commit) {
  const std::scoped_lock lock(mutex_);
  extend_entries(commit);
  return entries_[commit].depth;
}

CommitPosition FirstParentIndex::find_ancestor(CommitPosition commit, uint32_t depth) {
  const std::scoped_lock lock(mutex_);
  extend_entries(commit);
  return walk_to_depth(commit, depth);
}

std::optional<CommitPosition> FirstParentIndex::find_common_ancestor(CommitPosition left,
                                                                     CommitPosition right) {
  const std::scoped_lock lock(mutex_);
  extend_entries(std::max(left, right));
  const uint32_t depth = std::min(entries_[left].depth, entries_[right].depth);
  left = walk_to_depth(left, depth);
  right = walk_to_depth(right, depth);
  while (left != right) {
    if (entries_[left].depth == 0) {
      return std::nullopt;
    }
    const bool can_jump = entries_[left].jump != entries_[right].jump;
    left = can_jump ? entries_[left].jump : get_first_parent(left);
    right = can_jump ? entries_[right].jump : get_first_parent(right);
  }
  return left;
}

UpdateSizes FirstParentIndex::get_update_sizes(CommitPosition last, uint32_t length) {
  const std::scoped_lock lock(mutex_);
  extend_entries(last);
  return sum_update_sizes(last, length);
}

void FirstParentIndex::extend_entries(CommitPosition commit) {
  for (auto position = static_cast<CommitPosition>(entries_.size()); position <= commit;
       ++position) {
    if (graph_.get_record(position).parents.empty()) {
      entries_.push_back({.jump = position});
      continue;
    }
    const CommitPosition parent_position = get_first_parent(position);
    const Entry parent = entries_[parent_position];
    const Entry next = entries_[parent.jump];
    const bool are_jumps_equal =
        parent.depth - next.depth == next.depth - entries_[next.jump].depth;
    entries_.push_back(
        {.depth = parent.depth + 1, .jump = are_jumps_equal ? next.jump : parent_position});
  }
}

CommitPosition FirstParentIndex::walk_to_depth(CommitPosition commit, uint32_t depth) const {
  while (entries_[commit].depth > depth) {
    const CommitPosition jump = entries_[commit].jump;
    commit = entries_[jump].depth >= depth ? jump : get_first_parent(commit);
  }
  return commit;
}

uint32_t FirstParentIndex::compute_update_size(CommitPosition commit) const {
  uint64_t size = 0;
  for (const CommitPosition position :
       list_commits(graph_, {.included = {commit}, .excluded = {get_first_parent(commit)}})) {
    const CommitRecord& record = graph_.get_record(position);
    size += record.has_changes ? record.changes.count : kMaxUpdateSize;
  }
  return std::min(size, kMaxUpdateSize);
}

UpdateSizes FirstParentIndex::sum_update_sizes(CommitPosition last, uint32_t length) {
  if (length == 1) {
    uint32_t& size = entries_[last].update_size;
    if (size == kUnknownSize) {
      size = compute_update_size(last);
    }
    return {.total = size, .largest = size};
  }
  if (const auto cached = sizes_by_interval_.find(std::pair(last, length));
      cached != sizes_by_interval_.end()) {
    return cached->second;
  }
  const uint32_t half = length / 2;
  const UpdateSizes later = sum_update_sizes(last, half);
  const UpdateSizes earlier =
      sum_update_sizes(walk_to_depth(last, entries_[last].depth - half), half);
  const UpdateSizes sizes{.total = earlier.total + later.total,
                          .largest = std::max(earlier.largest, later.largest)};
  if (length >= kMinCachedLength) {
    sizes_by_interval_.emplace(std::pair(last, length), sizes);
  }
  return sizes;
}

}  // namespace weir::graph
