// The change lists of all commits, in bounded memory (journal/history-memory.md).
//
// The newest blocks are in memory. Older ones are in an unnamed file, which the kernel caches, and
// are checked against a checksum at each read: garbage collection depends on them. They hold
// ordinals, so the file does not outlive the process.

#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <shared_mutex>
#include <span>

#include "graph/index/path_table.h"
#include "platform/file.h"
#include "storage/index/object_set.h"

namespace weir::graph {

// A tree or blob that a commit has at a path where none of its parents has it.
struct Change {
  storage::Ordinal object;
  PathId path : kPathIdBits;
  uint32_t is_tree : 1;
  uint32_t is_moved : 1;  // A parent has the same object at another path.
};

struct ChangeListLocation {
  uint32_t block_index = 0;
  uint32_t offset = 0;
  uint32_t count = 0;
};

struct ChangeStoreOptions {
  // For the unnamed file. If it is empty, or while it cannot be written, blocks stay in memory.
  Path directory;
  // Holds the last 60,000 commits of 30 files each.
  uint64_t max_resident_bytes = 32 * kMebibyte;
};

// One thread at a time may call append(). Any thread may use a ChangeReader at the same time.
class ChangeStore {
 public:
  explicit ChangeStore(ChangeStoreOptions options) : options_(std::move(options)) {}

  ChangeListLocation append(std::span<const Change> changes);

 private:
  friend class ChangeReader;
  using ChangeArray = std::shared_ptr<Change[]>;

  struct Block {
    ChangeArray resident;  // Null once the block is in the file.
    uint32_t capacity = 0;
    uint64_t file_offset = 0;
    uint64_t checksum = 0;
  };

  void spill_oldest_blocks();
  // Returns null if the file is damaged.
  ChangeArray read_block(uint32_t index) const;

  const ChangeStoreOptions options_;

  // Used by append() only.
  uint32_t last_block_used_count_ = 0;
  size_t spilled_block_count_ = 0;
  uint64_t resident_bytes_ = 0;
  uint64_t file_bytes_ = 0;
  bool has_write_failed_ = false;

  std::optional<File> file_;         // Set before a block refers to it, and constant from then on.
  mutable std::shared_mutex mutex_;  // Guards `blocks_` against threads other than the writer.
  std::deque<Block> blocks_;
};

// Keeps the block that it has read last, so lists should be read in order of their commits, in
// either direction. Not thread-safe.
class ChangeReader {
 public:
  // `store` must outlive the reader.
  explicit ChangeReader(const ChangeStore& store) : store_(store) {}

  // The result is valid until the next call. It is nullopt if the list cannot be read, and the
  // caller then treats its commit like one that has no list.
  std::optional<std::span<const Change>> try_read(ChangeListLocation location);
  // For a search that may miss results: returns no changes in place of nullopt.
  std::span<const Change> read_or_skip(ChangeListLocation location) {
    return try_read(location).value_or(std::span<const Change>());
  }

 private:
  const ChangeStore& store_;
  std::optional<uint32_t> block_index_;
  ChangeStore::ChangeArray block_;
};

}  // namespace weir::graph
