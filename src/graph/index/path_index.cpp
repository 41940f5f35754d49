#include "graph/index/path_index.h"

#include <spdlog/spdlog.h>

#include "git/tree_diff.h"
#include "platform/threads.h"
#include "storage/stored_objects.h"
#include "util/outage.h"

namespace weir::graph {
namespace {

constexpr std::string_view kFileHeader = "WEIRPATH\x01";
constexpr CommitPosition kAbsentCommit = UINT32_MAX;
// A commit that changes more paths is listed under the empty path, and matches every query.
constexpr size_t kMaxPathsPerCommit = 4096;
// One thread compares this many consecutive commits, which share most of their trees.
constexpr size_t kCommitsPerTask = 128;
// No request waits for this work, so it leaves most cores to requests.
constexpr size_t kCoresPerThread = 4;

// Returns nullopt past kMaxPathsPerCommit, or if a tree cannot be read.
std::optional<std::vector<PathKey>> list_path_keys(const storage::StoredObjects& objects,
                                                   const CommitGraph& graph,
                                                   const CommitRecord& record) {
  const storage::ObjectReader& reader = objects.get_reader();
  const git::ObjectId parent_tree =
      record.parents.empty() ? git::ObjectId(reader.get_algorithm())
                             : reader.get_id(graph.get_record(record.parents.front()).tree);
  std::vector<PathKey> keys;
  try {
    git::diff_trees(objects, parent_tree, reader.get_id(record.tree), [&](const auto& change) {
      if (keys.size() <= kMaxPathsPerCommit) {
        keys.push_back(hash_path(change.path));
      }
      return keys.size() <= kMaxPathsPerCommit;
    });
  } catch (const Error& error) {
    if (is_outage(error)) {
      throw;
    }
    return std::nullopt;
  }
  return keys.size() <= kMaxPathsPerCommit ? std::optional(std::move(keys)) : std::nullopt;
}

Bytes build_block(const storage::ObjectReader& reader, const CommitGraph& graph,
                  std::span<const CommitPosition> positions) {
  const storage::StoredObjects objects(reader);
  std::vector<CommitPathKeys> commits(positions.size());
  const size_t task_count = (positions.size() + kCommitsPerTask - 1) / kCommitsPerTask;
  const size_t thread_count = std::max<size_t>(1, get_core_count() / kCoresPerThread);
  run_on_threads(task_count, thread_count, [&](size_t task_index) {
    const size_t end = std::min(positions.size(), (task_index + 1) * kCommitsPerTask);
    for (size_t index = task_index * kCommitsPerTask; index < end; ++index) {
      const CommitRecord& record = graph.get_record(positions[index]);
      // A commit without a change list has exceeded the budget for comparisons.
      auto keys = record.has_changes ? list_path_keys(objects, graph, record) : std::nullopt;
      commits[index] = {reader.get_id(record.commit),
                        std::move(keys).value_or(std::vector{hash_path("")})};
    }
  });
  return PathBlock::encode(commits);
}

void add_commits(std::span<const uint32_t> indexes, std::span<const CommitPosition> commits,
                 Roaring& result) {
  for (const uint32_t index : indexes) {
    if (index < commits.size() && commits[index] != kAbsentCommit) {
      result.add(commits[index]);
    }
  }
}

Roaring list_other_commits(const Roaring& commits, uint64_t commit_count) {
  Roaring others;
  others.addRange(0, commit_count);
  return others - commits;
}

}  // namespace

PathIndex::PathIndex(const CommitGraph& graph, Path file_path, uint32_t commits_per_block)
    : graph_(graph), file_path_(std::move(file_path)), commits_per_block_(commits_per_block) {}

bool PathIndex::extend(const storage::ObjectReader& reader) {
  const std::shared_ptr<const Snapshot> current = get_snapshot();
  if (graph_.get_count() - current->commits.cardinality() < commits_per_block_) {
    return false;
  }
  if (!current->file) {
    replace_snapshot(*current, load_file(reader));
    return true;
  }
  std::vector<CommitPosition> positions(commits_per_block_);
  list_other_commits(current->commits, graph_.get_count())
      .rangeUint32Array(positions.data(), 0, positions.size());
  const Bytes block = build_block(reader, graph_, positions);
  current->file->truncate(current->get_end_offset());
  current->file->write_at(current->get_end_offset(), block);
  Snapshot extended = *current;
  // Garbage collection may have deleted a commit of `graph_`, so its id cannot be looked up.
  if (!read_next_block(reader, extended, positions)) {
    throw Error(ErrorCode::corruption, "{} lacks the block that was just written",
                file_path_.string());
  }
  replace_snapshot(*current, std::move(extended));
  return true;
}

Roaring PathIndex::find_candidates(std::string_view path, CommitPosition last) {
  const std::shared_ptr<const Snapshot> snapshot = get_snapshot();
  const uint64_t commit_count = uint64_t{last} + 1;
  if (path.empty()) {
    return list_other_commits({}, commit_count);
  }
  Roaring candidates = list_other_commits(snapshot->commits, commit_count);
  const PathKey key = hash_path(path);
  try {
    for (const auto& block : snapshot->blocks) {
      candidates |= block->wide_commits;
      add_commits(block->table.find_commits(*snapshot->file, key), block->commits, candidates);
    }
  } catch (const Error& error) {
    spdlog::warn("path index {} will be rebuilt: {}", file_path_.string(), error.what());
    replace_snapshot(*snapshot, {.file = snapshot->file});
    return list_other_commits({}, commit_count);
  }
  return candidates;
}

uint64_t PathIndex::Snapshot::get_end_offset() const {
  return blocks.empty() ? kFileHeader.size() : blocks.back()->table.get_end_offset();
}

PathIndex::Snapshot PathIndex::load_file(const storage::ObjectReader& reader) const {
  const auto file = std::make_shared<File>(File::open(file_path_, OpenMode::read_write_or_create));
  Snapshot snapshot{.file = file};
  try {
    Bytes header(kFileHeader.size(), '\0');
    file->read_available_at(0, header);
    while (header == kFileHeader && read_next_block(reader, snapshot)) {
    }
  } catch (const Error& error) {
    spdlog::warn("the end of path index {} will be rebuilt: {}", file_path_.string(), error.what());
  }
  // If most of the file describes deleted commits, it is written anew.
  const uint64_t stored_commit_count = uint64_t{commits_per_block_} * snapshot.blocks.size();
  if (snapshot.blocks.empty() || stored_commit_count > 2 * snapshot.commits.cardinality()) {
    file->truncate(0);
    file->write_at(0, kFileHeader);
    return {.file = file};
  }
  return snapshot;
}

bool PathIndex::read_next_block(const storage::ObjectReader& reader, Snapshot& snapshot,
                                std::vector<CommitPosition> positions) const {
  std::vector<git::ObjectId> ids;
  std::optional<PathBlock> table =
      PathBlock::read(*snapshot.file, snapshot.get_end_offset(), reader.get_algorithm(), ids);
  if (!table) {
    return false;
  }
  if (positions.empty()) {
    for (const std::optional<Ordinal>& commit : reader.find_all(ids)) {
      const auto position = commit ? graph_.find_position(*commit) : std::nullopt;
      positions.push_back(position.value_or(kAbsentCommit));
    }
  }
  const auto block = std::make_shared<IndexedBlock>(
      IndexedBlock{.table = std::move(*table), .commits = std::move(positions)});
  add_commits(block->table.find_commits(*snapshot.file, hash_path("")), block->commits,
              block->wide_commits);
  snapshot.blocks.push_back(block);
  snapshot.commits.addMany(block->commits.size(), block->commits.data());
  snapshot.commits.remove(kAbsentCommit);
  return true;
}

std::shared_ptr<const PathIndex::Snapshot> PathIndex::get_snapshot() {
  const std::scoped_lock lock(mutex_);
  return snapshot_;
}

void PathIndex::replace_snapshot(const Snapshot& expected, Snapshot replacement) {
  auto snapshot = std::make_shared<const Snapshot>(std::move(replacement));
  const std::scoped_lock lock(mutex_);
  if (snapshot_.get() == &expected) {
    snapshot_ = std::move(snapshot);
  }
}

}  // namespace weir::graph
