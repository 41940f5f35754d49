// One block of the path index: the paths that some commits change, as a hash table in a file.
// The format is in docs/internals/history-index.md.

#pragma once

#include <optional>
#include <span>
#include <vector>

#include "git/object_id.h"
#include "platform/file.h"

namespace weir::graph {

using PathKey = uint64_t;

inline PathKey hash_path(std::string_view path) {
  return compute_checksum(path);
}

struct CommitPathKeys {
  git::ObjectId commit;
  std::vector<PathKey> keys;
};

// Only the table's directory is in memory. Immutable.
class PathBlock {
 public:
  static constexpr uint32_t kCommitIndexBits = 10;
  static constexpr uint32_t kMaxCommitCount = 1U << kCommitIndexBits;

  static Bytes encode(std::span<const CommitPathKeys> commits);

  // Reads the block at `offset`, and stores the ids of its commits in `commits`. Returns nullopt if
  // it is incomplete or its directory is damaged.
  static std::optional<PathBlock> read(const File& file, uint64_t offset,
                                       git::HashAlgorithm algorithm,
                                       std::vector<git::ObjectId>& commits);

  // Returns the indexes of the commits that have `key`, and rarely of others. Throws corruption or
  // io_failure.
  std::vector<uint32_t> find_commits(const File& file, PathKey key) const;

  uint64_t get_end_offset() const { return buckets_.back().end_offset; }

 private:
  struct Bucket {
    uint64_t end_offset = 0;
    uint64_t checksum = 0;
  };

  uint64_t first_bucket_offset_ = 0;
  std::vector<Bucket> buckets_;  // Never empty.
};

}  // namespace weir::graph
