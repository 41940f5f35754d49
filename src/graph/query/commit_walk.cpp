#include "graph/query/commit_walk.h"

#include <algorithm>
#include <queue>
#include <ranges>
#include <tuple>

namespace weir::graph {
namespace {

// The frontier of a walk. A commit is pushed once for each child, and all its copies leave
// together, because every child has a larger position. The walk therefore needs no table of visited
// commits.
class Frontier {
 public:
  struct Item {
    CommitPosition position;
    bool is_excluded;
  };

  void push(CommitPosition position, bool is_excluded) {
    keys_.push((uint64_t{position} << 1) | uint64_t{is_excluded});
    included_count_ += is_excluded ? 0 : 1;
  }

  // Removes the largest position. It is excluded if any of its copies is.
  Item pop() {
    const uint64_t largest = keys_.top();
    while (!keys_.empty() && keys_.top() >> 1 == largest >> 1) {
      included_count_ -= ~keys_.top() & 1;
      keys_.pop();
    }
    return {static_cast<CommitPosition>(largest >> 1), (largest & 1) != 0};
  }

  bool has_included() const { return included_count_ > 0; }

 private:
  std::priority_queue<uint64_t> keys_;  // The position, then one bit that is set if excluded.
  size_t included_count_ = 0;
};

}  // namespace

CommitList list_commits(const CommitGraph& graph, const CommitRange& range) {
  Frontier frontier;
  const auto push_all = [&](std::span<const CommitPosition> positions, bool is_excluded) {
    for (const CommitPosition position : positions) {
      if (position >= range.min_position) {
        frontier.push(position, is_excluded);
      }
    }
  };
  push_all(range.included, false);
  push_all(range.excluded, true);

  CommitList commits;
  while (frontier.has_included()) {
    const auto [position, is_excluded] = frontier.pop();
    const CommitRecord& record = graph.get_record(position);
    if (range.known_commits != nullptr && range.known_commits->contains(record.commit)) {
      continue;
    }
    if (!is_excluded) {
      if (range.min_commit_time && record.commit_time < *range.min_commit_time) {
        continue;
      }
      commits.push_back(position);
    }
    if (range.shallow.empty() || !range.shallow.contains(position)) {
      push_all(record.parents, is_excluded);
    }
  }
  return commits;
}

bool is_ancestor(const CommitGraph& graph, CommitPosition ancestor, CommitPosition descendant) {
  const CommitList commits =
      list_commits(graph, {.included = {descendant}, .min_position = ancestor});
  return !commits.empty() && commits.back() == ancestor;
}

CommitPosition find_nearest_commit(const CommitGraph& graph, CommitPosition target,
                                   const CommitList& candidates) {
  // The first-parent line of a candidate, as far as it has been walked.
  struct Line {
    CommitPosition position;
    uint32_t link_count;
    CommitPosition candidate;

    bool operator<(const Line& other) const {
      return std::tie(position, other.link_count) < std::tie(other.position, link_count);
    }
  };
  std::priority_queue<Line> lines;
  for (const CommitPosition candidate : candidates) {
    lines.push({candidate, 0, candidate});
  }
  CommitPosition nearest = lines.top().candidate;
  uint32_t min_distance = lines.size() == 1 ? 0 : UINT32_MAX;
  for (uint32_t link_count = 0; link_count < min_distance && !lines.empty(); ++link_count) {
    while (!lines.empty() && lines.top().position >= target) {
      const Line line = lines.top();
      while (!lines.empty() && lines.top().position == line.position) {
        lines.pop();
      }
      if (link_count + line.link_count >= min_distance) {
        continue;
      }
      if (line.position == target) {
        min_distance = link_count + line.link_count;
        nearest = line.candidate;
      } else if (const auto parents = graph.get_record(line.position).parents; !parents.empty()) {
        lines.push({parents.front(), line.link_count + 1, line.candidate});
      }
    }
    if (graph.get_record(target).parents.empty()) {
      break;
    }
    target = graph.get_record(target).parents.front();
  }
  return nearest;
}

bool do_all_extend(const CommitGraph& graph, const CommitList& sources, const CommitSet& targets) {
  const CommitList candidates = list_commits(
      graph, {.included = sources,
              .excluded = {targets.begin(), targets.end()},
              .min_position = targets.empty() ? graph.get_count() : std::ranges::min(targets)});
  CommitSet reaching = targets;
  const auto is_reaching = [&](CommitPosition position) { return reaching.contains(position); };
  for (const CommitPosition position : std::views::reverse(candidates)) {
    if (std::ranges::any_of(graph.get_record(position).parents, is_reaching)) {
      reaching.insert(position);
    }
  }
  return std::ranges::all_of(sources, is_reaching);
}

}  // namespace weir::graph
