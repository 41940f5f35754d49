// The differences between two trees, one directory at a time.

#pragma once

#include "git/ancestor_memory.h"
#include "git/sparse_profile.h"
#include "replication/model/repositories.h"
#include "storage/object_reader.h"
#include "util/lru_cache.h"

namespace weir::server {

struct TreePair {
  git::ObjectId base;  // Zero if the directory is new.
  git::ObjectId target;

  static auto get_fields(auto& self) { return std::tie(self.base, self.target); }
  bool operator==(const TreePair&) const = default;
};

struct ChangedBlob {
  git::ObjectId id;
  git::ObjectId base_id;  // Zero if no blob was at the path.
  uint64_t size = 0;
};

struct ChangedDirectory {
  std::string name;
  TreePair trees;
};

// The entries that the target of a pair adds or changes, in tree order. It is a pure function of
// the pair, so every node gives its *items* the same indexes: the blobs, then the directories.
struct DirectoryDiff {
  std::vector<ChangedBlob> blobs;
  std::vector<ChangedDirectory> directories;

  size_t get_item_count() const { return blobs.size() + directories.size(); }
};

// Diffs, shared by all requests. Bases that are a few commits apart have most of their
// subtrees in common, so a request computes only the directories that no earlier one had.
// Thread-safe. Concurrent misses each compute the value, which costs less than waiting for it.
struct DiffCache {
  struct Key {
    replication::RepositoryId repository;
    TreePair trees;

    bool operator==(const Key&) const = default;
    template <typename HashState>
    friend HashState AbslHashValue(HashState state, const Key& key) {
      return HashState::combine(std::move(state), key.repository, key.trees.base, key.trees.target);
    }
  };

  explicit DiffCache(uint64_t capacity_bytes)
      : max_prefetched_bytes(capacity_bytes / 4), diffs(capacity_bytes) {}

  // A prefetch of more would risk evicting its own results.
  const uint64_t max_prefetched_bytes;
  LruCache<Key, DirectoryDiff> diffs;
};

// Serves one request, and bounds its work: a tree that repeats a subtree can have exponentially
// many paths. Methods throw limit_exceeded past the bounds, and not_found or expired for an absent
// tree. Not thread-safe.
class TreeDiffer {
 public:
  // `reader` reads `repository`. It and `cache` must outlive the differ. A cached diff proves
  // nothing about the trees, so the caller checks that the roots of its walk are still present.
  TreeDiffer(replication::RepositoryId repository, const storage::ObjectReader& reader,
             DiffCache& cache)
      : repository_(repository), reader_(reader), cache_(cache) {}

  // `depth` is the nesting of the directory below the start of the walk, which is depth-first.
  std::shared_ptr<const DirectoryDiff> get_diff(const TreePair& trees, size_t depth);
  // Caches the diffs that a walk of `profile` below `trees` needs, level by level and on all cores,
  // until it has visited DiffCache::max_prefetched_bytes.
  void prefetch_diffs(const TreePair& trees, const git::SparseProfile& profile) const;

 private:
  std::shared_ptr<const DirectoryDiff> load_diff(const TreePair& trees) const;
  DirectoryDiff compute_diff(const TreePair& trees) const;
  storage::ContentPointer read_tree(const git::ObjectId& id) const;

  const replication::RepositoryId repository_;
  const storage::ObjectReader& reader_;
  DiffCache& cache_;
  uint64_t visited_count_ = 0;
  git::AncestorMemory ancestor_memory_;
};

}  // namespace weir::server
