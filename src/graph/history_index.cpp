#include "graph/history_index.h"

#include <array>

#include "graph/index/commit_indexer.h"
#include "platform/memory_limit.h"
#include "util/blocking.h"
#include "util/error.h"
#include "util/outage.h"

namespace weir::graph {
namespace {

constexpr uint64_t kSparseMatcherCacheBytes = 256 * kMebibyte;
// At 2 million commits a checkpoint has up to 4 MB.
constexpr uint64_t kCheckpointCacheBytes = 128 * kMebibyte;
// At 2 million commits the state of a path's log has 250 KB.
constexpr uint64_t kPathLogCacheBytes = 32 * kMebibyte;

// A restart indexes fewer unsaved commits than this again, which takes a fraction of a second.
constexpr CommitPosition kMinUnsavedCommitCount = 256;

// Indexing this many commits leaves tens of megabytes free in the arenas of all threads.
constexpr CommitPosition kMinLargeUpdateCommitCount = 100'000;

// Indexing an import holds the lock for a minute. A request that waits for it must not keep its
// admission slot from requests that need no new commit.
std::unique_lock<std::mutex> lock_for_request(std::mutex& mutex) {
  std::unique_lock lock(mutex, std::try_to_lock);
  if (!lock) {
    const BlockingScope blocking;
    lock.lock();
  }
  return lock;
}

}  // namespace

HistoryIndex::HistoryIndex(Path file_path)
    : graph_({.directory = file_path.parent_path()}),
      sparse_matchers_(kSparseMatcherCacheBytes, 1),
      checkpoints_(kCheckpointCacheBytes, 1),
      path_index_(graph_, file_path.parent_path() / PathIndex::kFileName),
      path_log_checkpoints_(kPathLogCacheBytes, 1),
      file_(std::move(file_path)) {}

void HistoryIndex::load(const storage::ObjectReader& reader) {
  const std::scoped_lock lock(write_mutex_);
  load_locked(reader);
}

void HistoryIndex::load_locked(const storage::ObjectReader& reader) {
  if (!std::exchange(is_loaded_, true)) {
    file_.load(reader, paths_, graph_);
  }
}

void HistoryIndex::update(const storage::ObjectReader& reader, const std::stop_token& stop_token) {
  tags_.update(reader);

  const std::scoped_lock lock(write_mutex_);
  const CommitPosition initial_count = scanned_limit_ == 0 ? 0 : graph_.get_count();
  load_locked(reader);
  const Ordinal limit = reader.get_ordinal_limit();
  std::vector<Ordinal> commits;
  for (const Ordinal commit : reader.list_objects(git::ObjectType::commit, scanned_limit_)) {
    if (!graph_.find_position(commit)) {
      commits.push_back(commit);
    }
  }
  run_unless_unreadable(
      [&] { index_commits(reader, std::move(commits), paths_, graph_, stop_token); });
  if (!stop_token.stop_requested()) {
    scanned_limit_ = limit;
  }
  if (graph_.get_count() - file_.get_saved_commit_count() >= kMinUnsavedCommitCount) {
    file_.save(reader, paths_, graph_);
  }
  if (graph_.get_count() - initial_count >= kMinLargeUpdateCommitCount) {
    release_free_memory();
  }
}

CommitList HistoryIndex::get_positions(const storage::ObjectReader& reader,
                                       std::span<const Ordinal> commits) {
  CommitList positions;
  positions.reserve(commits.size());
  for (const Ordinal commit : commits) {
    std::optional<CommitPosition> position = graph_.find_position(commit);
    if (!position) {
      const std::unique_lock lock = lock_for_request(write_mutex_);
      load_locked(reader);
      index_commits(reader, {commits.begin() + std::ssize(positions), commits.end()}, paths_,
                    graph_);
      position = graph_.find_position(commit);
    }
    positions.push_back(position.value());
  }
  return positions;
}

CommitList HistoryIndex::find_positions(const storage::ObjectReader& reader,
                                        std::span<const git::ObjectId> ids) {
  std::vector<Ordinal> commits;
  for (const git::ObjectId& id : ids) {
    const std::optional<Ordinal> object = reader.find(id);
    if (object && reader.get_type(*object) == git::ObjectType::commit) {
      commits.push_back(*object);
    }
  }
  return get_positions(reader, commits);
}

bool HistoryIndex::is_ancestor(const storage::ObjectReader& reader, Ordinal ancestor,
                               Ordinal descendant) {
  const CommitList positions = get_positions(reader, std::array{ancestor, descendant});
  return graph::is_ancestor(graph_, positions[0], positions[1]);
}

std::shared_ptr<const SparseMatcher> HistoryIndex::get_sparse_matcher(
    const storage::ObjectReader& reader, Ordinal blob) {
  auto matcher = sparse_matchers_.find(blob);
  if (matcher && matcher->can_remember_all_paths()) {
    return matcher;
  }
  matcher = matcher ? matcher->make_larger_copy() : SparseMatcher::read(reader, blob, paths_);
  sparse_matchers_.insert(blob, matcher, matcher->get_memory_bytes());
  return matcher;
}

}  // namespace weir::graph
