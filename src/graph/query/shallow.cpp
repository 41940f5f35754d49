#include "graph/query/shallow.h"

#include <algorithm>

#include "util/algorithm.h"
#include "util/error.h"

namespace weir::graph {
namespace {

// A few commits are cheaper than a new boundary: their trees are stored deltas that the whole fleet
// shares, and the client's list of shallow commits does not grow.
constexpr size_t kMaxConnectionCommitCount = 256;
constexpr CommitPosition kMaxConnectionSearchCount = 16384;

struct Cut {
  CommitSet interior;  // Selected together with all their parents.
  CommitList boundary;
};

// A breadth-first search, so that each commit counts at its smallest depth.
Cut cut_at_depth(const CommitGraph& graph, const CommitList& tips, uint32_t depth) {
  CommitSet visited(tips.begin(), tips.end());
  CommitList level(visited.begin(), visited.end());
  for (uint32_t level_depth = 1; level_depth < depth && !level.empty(); ++level_depth) {
    CommitList next_level;
    for (const CommitPosition position : level) {
      for (const CommitPosition parent : graph.get_record(position).parents) {
        if (visited.insert(parent).second) {
          next_level.push_back(parent);
        }
      }
    }
    level = std::move(next_level);
  }
  for (const CommitPosition position : level) {
    visited.erase(position);
  }
  return {std::move(visited), std::move(level)};
}

Cut cut_at_range(const CommitGraph& graph, const CommitList& wants, const CommitSet& client_shallow,
                 const DepthLimit& limit) {
  const CommitList commits = list_commits(
      graph, {.included = wants, .excluded = limit.excluded, .min_commit_time = limit.since});
  if (commits.empty()) {
    throw Error(ErrorCode::invalid_input, "no commits selected for shallow requests");
  }
  const CommitSet selected(commits.begin(), commits.end());
  const auto is_selected = [&](CommitPosition position) { return selected.contains(position); };
  Cut cut;
  for (const CommitPosition position : commits) {
    if (std::ranges::all_of(graph.get_record(position).parents, is_selected)) {
      cut.interior.insert(position);
    } else {
      cut.boundary.push_back(position);
    }
  }
  // A boundary commit hides all of its parents, also selected ones. A commit that is not sent must
  // not become shallow, because Git cannot unshallow a commit that it lacks.
  CommitList tips = wants;
  std::ranges::copy_if(client_shallow, std::back_inserter(tips),
                       [&](CommitPosition position) { return cut.interior.contains(position); });
  std::erase_if(tips, std::not_fn(is_selected));
  const CommitList sent = list_commits(
      graph, {.included = tips, .shallow = {cut.boundary.begin(), cut.boundary.end()}});
  std::erase_if(cut.boundary, [&](CommitPosition position) {
    return !std::ranges::binary_search(sent, position, std::greater());
  });
  return cut;
}

CommitList list_reachable(const CommitGraph& graph, const CommitList& tips,
                          const CommitSet& targets) {
  if (targets.empty()) {
    return {};
  }
  CommitList commits =
      list_commits(graph, {.included = tips, .min_position = std::ranges::min(targets)});
  std::erase_if(commits, [&](CommitPosition position) { return !targets.contains(position); });
  return commits;
}

// With merges, an ancestor of one shallow commit may be in the client together with its parents.
// Making it shallow would take history away.
Cut deepen_boundary(const CommitGraph& graph, const CommitList& wants,
                    const CommitSet& client_shallow, uint32_t added_depth) {
  Cut cut = cut_at_depth(graph, list_reachable(graph, wants, client_shallow), added_depth + 1);
  if (cut.boundary.empty()) {
    return cut;
  }
  const CommitList commits = list_commits(graph, {.included = wants,
                                                  .shallow = client_shallow,
                                                  .min_position = std::ranges::min(cut.boundary)});
  std::erase_if(cut.boundary, [&](CommitPosition position) {
    return std::ranges::binary_search(commits, position, std::greater());
  });
  return cut;
}

Cut compute_cut(const CommitGraph& graph, const CommitList& wants, const CommitSet& client_shallow,
                const DepthLimit& limit) {
  if (limit.depth == 0) {
    return cut_at_range(graph, wants, client_shallow, limit);
  }
  if (limit.since || !limit.excluded.empty()) {
    throw Error(ErrorCode::invalid_input,
                "deepen cannot be used together with deepen-since or deepen-not");
  }
  if (limit.depth >= kInfiniteDepth) {
    return {.interior = client_shallow};
  }
  if (limit.is_relative) {
    return deepen_boundary(graph, wants, client_shallow, limit.depth);
  }
  return cut_at_depth(graph, wants, limit.depth);
}

// Commits below `min_position` end up in the boundary.
Cut cut_at_bases(const CommitGraph& graph, const CommitList& wants, const CommitList& bases,
                 CommitPosition min_position) {
  const CommitList commits =
      list_commits(graph, {.included = wants, .excluded = bases, .min_position = min_position});
  Cut cut{.interior = {commits.begin(), commits.end()}, .boundary = wants};
  for (const CommitPosition position : commits) {
    std::ranges::copy(graph.get_record(position).parents, std::back_inserter(cut.boundary));
  }
  std::erase_if(cut.boundary,
                [&](CommitPosition position) { return cut.interior.contains(position); });
  sort_and_deduplicate(cut.boundary);
  return cut;
}

// A commit at the edge of `cut` becomes shallow only if the client would lack one of its parents.
ShallowUpdate apply_cut(const CommitGraph& graph, const ShallowExtension& extension,
                        const Cut& cut) {
  CommitPosition min_position = graph.get_count();
  for (const CommitPosition position : cut.boundary) {
    min_position = std::min(min_position, position);
    for (const CommitPosition parent : graph.get_record(position).parents) {
      min_position = std::min(min_position, parent);
    }
  }
  const CommitList held = list_commits(graph, {.included = extension.haves,
                                               .shallow = extension.client_shallow,
                                               .min_position = min_position});
  const auto is_held = [&](CommitPosition position) {
    return std::ranges::binary_search(held, position, std::greater());
  };
  const CommitSet boundary(cut.boundary.begin(), cut.boundary.end());
  const auto is_available = [&](CommitPosition position) {
    return is_held(position) || cut.interior.contains(position) || boundary.contains(position);
  };
  ShallowUpdate update;
  std::ranges::copy_if(
      cut.boundary, std::back_inserter(update.shallow), [&](CommitPosition position) {
        return !is_held(position) && !extension.client_shallow.contains(position) &&
               !std::ranges::all_of(graph.get_record(position).parents, is_available);
      });
  std::ranges::copy_if(extension.client_shallow, std::back_inserter(update.unshallow),
                       [&](CommitPosition position) { return cut.interior.contains(position); });
  std::ranges::sort(update.shallow);
  std::ranges::sort(update.unshallow);
  return update;
}

}  // namespace

ShallowUpdate extend_shallow_history(const CommitGraph& graph, const ShallowExtension& extension) {
  const CommitList& wants = extension.wants;
  if (wants.empty()) {
    return {};
  }
  if (extension.depth == 0 && !extension.bases.empty()) {
    return apply_cut(graph, extension, cut_at_bases(graph, wants, extension.bases, 0));
  }
  if (extension.prefers_connection && !extension.haves.empty()) {
    const CommitPosition newest = std::ranges::max(wants);
    const Cut cut = cut_at_bases(graph, wants, extension.haves,
                                 newest - std::min(newest, kMaxConnectionSearchCount));
    if (cut.interior.size() <= kMaxConnectionCommitCount) {
      if (ShallowUpdate update = apply_cut(graph, extension, cut); update.shallow.empty()) {
        return update;
      }
    }
  }
  return apply_cut(graph, extension, cut_at_depth(graph, wants, std::max(extension.depth, 1U)));
}

ShallowUpdate compute_shallow_update(const CommitGraph& graph, const CommitList& wants,
                                     const CommitSet& client_shallow, const DepthLimit& limit) {
  const Cut cut = compute_cut(graph, wants, client_shallow, limit);
  ShallowUpdate update;
  std::ranges::copy_if(cut.boundary, std::back_inserter(update.shallow),
                       [&](CommitPosition position) { return !client_shallow.contains(position); });
  std::ranges::copy_if(client_shallow, std::back_inserter(update.unshallow),
                       [&](CommitPosition position) { return cut.interior.contains(position); });
  std::ranges::sort(update.shallow);
  std::ranges::sort(update.unshallow);
  return update;
}

}  // namespace weir::graph
