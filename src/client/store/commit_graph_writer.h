#pragma once

#include <mutex>
#include <vector>

#include "client/store/staged_file.h"
#include "git/object_id.h"

namespace weir::client {

// Collects commits as they are verified and writes Git's commit-graph file, which makes `git log`
// and merge bases fast. It holds about 150 bytes a commit.
class CommitGraphWriter {
 public:
  explicit CommitGraphWriter(git::HashAlgorithm algorithm) : algorithm_(algorithm) {}

  // An optional hint, which saves copying the records as they grow. Call it first.
  void reserve(uint64_t commit_count);

  // Takes ids with their content, in any order; a repeated commit is ignored. Thread-safe.
  void add_commits(std::span<const std::pair<git::ObjectId, Bytes>> commits);

  // Writes the graph to a temporary file. Returns false, and writes nothing, if no commit was added
  // or a parent is not among the added commits. Call it once, after every add_commits() has
  // returned.
  bool stage(const Path& objects_directory);
  // Makes the staged file info/commit-graph, atomically. Every added commit must be stored durably
  // by now.
  void publish();

 private:
  struct CommitRecord {
    git::ObjectId id;
    git::ObjectId tree;
    uint32_t parent_count = 0;
    uint64_t first_parent_index = 0;  // Into `parent_ids_` and `parent_positions_`.
    uint64_t commit_time = 0;
  };
  struct Generation {
    uint32_t level = 0;  // 0 until it is computed.
    uint64_t corrected_time = 0;
  };

  bool resolve_parents();
  std::span<const uint32_t> get_parents(const CommitRecord& commit) const;
  std::vector<Generation> compute_generations() const;
  void write_chunks(Sink& output) const;

  const git::HashAlgorithm algorithm_;
  std::mutex mutex_;
  std::vector<CommitRecord> commits_;
  std::vector<git::ObjectId> parent_ids_;
  std::vector<uint32_t> parent_positions_;  // Indexes into the sorted `commits_`.
  Path objects_directory_;
  std::optional<StagedFile> file_;
};

}  // namespace weir::client
