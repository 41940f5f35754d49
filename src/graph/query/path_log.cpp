#include "graph/query/path_log.h"

#include <algorithm>

namespace weir::graph {
namespace {

// Each search for a copy reads many files, and generated files can each resemble an earlier one.
constexpr uint32_t kMaxFollowedCopyCount = 8;

}  // namespace

uint64_t PathLogState::get_memory_bytes() const {
  // The key and the next entry have up to three more paths.
  return (4 * query.path.size()) + (queue.size() * sizeof(QueuedCommit)) + (was_queued.size() / 8);
}

PathLog::PathLog(const storage::ObjectReader& reader, const CommitGraph& graph, PathIndex& index,
                 const PathLogQuery& query, SourceFinder find_source)
    : reader_(reader),
      graph_(graph),
      index_(index),
      find_source_(std::move(find_source)),
      state_{.query = query, .was_queued = std::vector<bool>(size_t{query.start} + 1)} {
  queue_commits({&query.start, 1});
}

const PathLogEntry* PathLog::peek_entry() {
  if (!versions_ || versions_->get_path() != state_.query.path) {
    versions_.emplace(reader_, graph_, index_, state_.query.path, state_.query.start);
  }
  while (!state_.next_entry && !state_.queue.empty()) {
    std::ranges::pop_heap(state_.queue, std::less());
    const CommitPosition commit = state_.queue.back().position;
    state_.queue.pop_back();
    const std::span<const CommitPosition> parents = graph_.get_record(commit).parents;
    if (state_.query.path.empty()) {
      queue_commits(parents);
      state_.next_entry = PathLogEntry{.commit = commit};
    } else if (!versions_->may_change(commit)) {
      queue_commits(state_.query.follows_renames || parents.empty() ? parents : parents.first(1));
    } else {
      state_.next_entry =
          state_.query.follows_renames ? visit_following(commit) : visit_simplified(commit);
    }
  }
  return state_.next_entry ? &*state_.next_entry : nullptr;
}

std::optional<PathLogEntry> PathLog::visit_simplified(CommitPosition commit) {
  const std::span<const CommitPosition> parents = graph_.get_record(commit).parents;
  const PathVersions::Entry version = versions_->read_entry(commit);
  if (parents.empty()) {
    return version ? std::optional(make_entry(commit, std::nullopt)) : std::nullopt;
  }
  for (const CommitPosition& parent : parents) {
    if (versions_->read_entry(parent) == version) {
      queue_commits({&parent, 1});
      return std::nullopt;
    }
  }
  queue_commits(parents);
  return make_entry(commit, versions_->read_entry(parents.front()));
}

std::optional<PathLogEntry> PathLog::visit_following(CommitPosition commit) {
  const std::span<const CommitPosition> parents = graph_.get_record(commit).parents;
  queue_commits(parents);
  if (parents.size() > 1) {
    return std::nullopt;
  }
  const auto old_version = parents.empty() ? std::nullopt : versions_->read_entry(parents.front());
  PathLogEntry entry = make_entry(commit, old_version);
  if (entry.version == old_version) {
    return std::nullopt;
  }
  if (entry.change == PathChange::added && !parents.empty()) {
    if (auto source = find_source_(parents.front(), commit, entry.path, *entry.version,
                                   state_.followed_copy_count < kMaxFollowedCopyCount)) {
      entry.change = source->is_copy ? PathChange::copied : PathChange::renamed;
      state_.followed_copy_count += source->is_copy ? 1 : 0;
      entry.old_path = source->path;
      state_.query.path = std::move(source->path);
    }
  }
  return entry;
}

PathLogEntry PathLog::make_entry(CommitPosition commit, const PathVersions::Entry& old_version) {
  const PathVersions::Entry version = versions_->read_entry(commit);
  const bool is_merge = graph_.get_record(commit).parents.size() > 1;
  return {.commit = commit,
          .change = !version      ? PathChange::deleted
                    : is_merge    ? PathChange::merged
                    : old_version ? PathChange::modified
                                  : PathChange::added,
          .path = state_.query.path,
          .version = version};
}

void PathLog::queue_commits(std::span<const CommitPosition> commits) {
  for (const CommitPosition commit : commits) {
    if (!state_.was_queued[commit]) {
      state_.was_queued[commit] = true;
      state_.queue.push_back(
          {graph_.get_record(commit).commit_time, state_.queued_count++, commit});
      std::ranges::push_heap(state_.queue, std::less());
    }
  }
}

}  // namespace weir::graph
