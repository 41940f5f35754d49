#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <shared_mutex>
#include <span>

#include "graph/index/change_store.h"

namespace weir::graph {

using storage::Ordinal;

// A commit's index in the graph. Every parent has a smaller position than its children, so the
// position is also a generation number.
using CommitPosition = uint32_t;

struct CommitRecord {
  Ordinal commit;
  Ordinal tree;
  int64_t commit_time = 0;                  // Seconds since 1970.
  std::span<const CommitPosition> parents;  // A repeated parent may be listed only once.
  // Includes the root tree unless a parent has the same one. It is empty if `has_changes` is false.
  ChangeListLocation changes;
  // False if the commit has too many changes to list: a query reads its tree instead.
  bool has_changes = true;
};

// The append-only table of the indexed commits of one repository.
//
// One thread at a time may call append(). Any thread may call the const methods at the same time.
// A record, and its array of parents, stay in place until the graph is destroyed.
class CommitGraph {
 public:
  explicit CommitGraph(ChangeStoreOptions options = {}) : changes_(std::move(options)) {}

  // Copies `record` with `changes`. Its parents must be in the graph and its commit must not.
  // After an exception the graph lacks the commit, and is otherwise unchanged.
  CommitPosition append(CommitRecord record, std::span<const Change> changes = {});

  std::optional<CommitPosition> find_position(Ordinal commit) const;
  const CommitRecord& get_record(CommitPosition position) const { return records_[position]; }
  ChangeReader open_change_reader() const { return ChangeReader(changes_); }
  CommitPosition get_count() const { return count_; }

  // Of all records. Only the thread that may call append() may call it.
  uint64_t get_parent_count() const { return parent_count_; }

  // The changes of all records, and the paths that were visited without a change for records
  // without any. Only the thread that may call append() may call these.
  int64_t get_visited_path_count() const { return visited_path_count_; }
  void set_visited_path_count(int64_t count) { visited_path_count_ = count; }

 private:
  std::pmr::monotonic_buffer_resource parent_arena_;
  ChangeStore changes_;
  AppendOnlyArray<CommitRecord> records_;
  std::atomic<CommitPosition> count_ = 0;  // The records below it are complete.
  int64_t visited_path_count_ = 0;
  uint64_t parent_count_ = 0;
  mutable std::shared_mutex positions_mutex_;
  absl::flat_hash_map<Ordinal, CommitPosition> positions_;
};

}  // namespace weir::graph
