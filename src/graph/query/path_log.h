// The commits that change a path, as `git log` selects and orders them.

#pragma once

#include <functional>

#include "graph/query/path_versions.h"
#include "util/lru_cache.h"

namespace weir::graph {

struct PathLogQuery {
  CommitPosition start = 0;
  std::string path;  // Empty for all commits.
  // If set, as `git log --follow`: it walks every parent and lists no merge. Otherwise it walks
  // only the first parent that has the same version, and lists a commit that has no such parent.
  bool follows_renames = false;
};

enum class PathChange : uint8_t { added, modified, deleted, renamed, merged, copied };

struct PathLogEntry {
  CommitPosition commit = 0;
  PathChange change = PathChange::modified;
  std::string path;
  std::string old_path;  // Set if the change is `renamed` or `copied`.
  PathVersions::Entry version;
};

// A walk that has been suspended. It is valid for the CommitGraph of its PathLog.
struct PathLogState {
  struct QueuedCommit {
    int64_t commit_time = 0;
    uint32_t sequence = 0;  // Commits of one second leave the queue in the order of their arrival.
    CommitPosition position = 0;

    bool operator<(const QueuedCommit& other) const {
      return std::pair(commit_time, other.sequence) < std::pair(other.commit_time, sequence);
    }
  };

  PathLogQuery query;               // Its path changes at each rename or copy.
  std::vector<QueuedCommit> queue;  // A heap.
  std::vector<bool> was_queued;     // By position.
  uint32_t queued_count = 0;
  uint32_t followed_copy_count = 0;
  std::optional<PathLogEntry> next_entry;

  uint64_t get_memory_bytes() const;
};

// By the fields of the query, and the count of the entries before the state.
using PathLogCheckpoints =
    LruCache<std::tuple<CommitPosition, std::string, bool, uint64_t>, PathLogState>;

struct PathSource {
  std::string path;
  bool is_copy = false;  // The commit keeps that path.
};

// Returns the file of `parent` from which `version`, which `commit` adds, was made.
using SourceFinder = std::function<std::optional<PathSource>(
    CommitPosition parent, CommitPosition commit, std::string_view path,
    const git::PathEntry& version, bool finds_copies)>;

// It serves one request. Not thread-safe.
class PathLog {
 public:
  // The first three must outlive the log. `find_source` is used only to follow renames.
  PathLog(const storage::ObjectReader& reader, const CommitGraph& graph, PathIndex& index,
          const PathLogQuery& query, SourceFinder find_source = {});

  // Returns null at the end. The entry is valid until the next call of another method.
  const PathLogEntry* peek_entry();
  void pop_entry() { state_.next_entry.reset(); }

  const PathLogState& get_state() const { return state_; }
  // `state` must be that of a log with the same query.
  void restore_state(PathLogState state) { state_ = std::move(state); }

 private:
  std::optional<PathLogEntry> visit_simplified(CommitPosition commit);
  std::optional<PathLogEntry> visit_following(CommitPosition commit);
  // `old_version` is that of the first parent.
  PathLogEntry make_entry(CommitPosition commit, const PathVersions::Entry& old_version);
  void queue_commits(std::span<const CommitPosition> commits);

  const storage::ObjectReader& reader_;
  const CommitGraph& graph_;
  PathIndex& index_;
  const SourceFinder find_source_;
  PathLogState state_;
  std::optional<PathVersions> versions_;
};

}  // namespace weir::graph
