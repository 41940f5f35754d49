// Encoded trees, cached by the pair of a tree and its base. Requests whose commits are near each
// other have most pairs in common, so each pair is read and encoded once (journal/tree-slices.md).

#pragma once

#include <compare>
#include <limits>
#include <string>
#include <vector>

#include "replication/model/repositories.h"
#include "server/metrics/metrics.h"
#include "storage/object_reader.h"
#include "util/lru_cache.h"
#include "util/single_flight.h"
#include "wire/history.h"
#include "wire/tree_edits.h"

namespace weir::server {

inline constexpr storage::Ordinal kNoTree = std::numeric_limits<storage::Ordinal>::max();

struct TreeOrdinals {
  storage::Ordinal base = kNoTree;  // kNoTree if the directory is new.
  storage::Ordinal target = kNoTree;

  auto operator<=>(const TreeOrdinals&) const = default;
};

// Returns kNoTree for a zero id and for the empty tree. Throws expired or not_found for an absent
// object, and invalid_input for another type.
storage::Ordinal get_tree_ordinal(const storage::ObjectReader& reader, const git::ObjectId& id);

// One tree. The order of its children depends only on the content of the pair.
struct EncodedTree {
  struct Child {
    std::string name;
    TreeOrdinals trees;
  };

  // Its bytes are a Git pack entry unless the encoder uses edits.
  wire::TreeEdits encoding;
  // False if a non-canonical mode makes `encoding.subtrees` differ from `children`.
  bool can_nest_children = true;
  uint64_t content_bytes = 0;
  std::vector<Child> children;            // The subtrees that the target adds or changes.
  std::vector<storage::Ordinal> removed;  // The subtrees whose names only the base has.
};

// A tree and all changed trees below it, if they are few and distinct. Otherwise it is empty.
struct EncodedSubtree {
  Bytes encoding;  // As it appears in a slice.
  uint64_t content_bytes = 0;
  std::vector<TreeOrdinals> trees;
  std::vector<storage::Ordinal> removed;

  bool is_split() const { return trees.empty(); }
};

struct TreeSlicePlan {
  // Thin if there is a base, and otherwise of kind history.
  std::vector<wire::HistorySlice> slices;
  // What the slices hold. No tree repeats, or is the base of another.
  std::vector<storage::Ordinal> trees;
};

// Shared by all requests, which use it through a TreeEncoder.
struct TreeCache {
  using Key = std::tuple<replication::RepositoryId, bool, storage::Ordinal, storage::Ordinal>;

  TreeCache(uint64_t capacity_bytes, Metrics& metrics);

  LruCache<Key, EncodedTree> trees;
  LruCache<Key, EncodedSubtree> subtrees;
  SingleFlight<Key, std::shared_ptr<const EncodedSubtree>> subtree_builds;
  LruCache<Key, TreeSlicePlan> plans;
  SingleFlight<Key, std::shared_ptr<const TreeSlicePlan>> plan_builds;
  prometheus::Counter& encoded_count;
  prometheus::Counter& plan_count;
};

// Encodes trees as edits or as Git pack entries. A cached value proves nothing about its trees, so
// the caller checks that the roots of its walk are present. Thread-safe.
class TreeEncoder {
 public:
  // `reader` reads `repository`. It and `cache` must outlive the encoder.
  TreeEncoder(TreeCache& cache, replication::RepositoryId repository,
              const storage::ObjectReader& reader, bool uses_edits)
      : cache_(cache), repository_(repository), reader_(reader), uses_edits_(uses_edits) {}

  const storage::ObjectReader& get_reader() const { return reader_; }
  bool uses_edits() const { return uses_edits_; }
  // Returns an encoder that makes Git pack entries.
  TreeEncoder without_edits() const { return {cache_, repository_, reader_, false}; }
  // Returns a zero id for kNoTree.
  git::ObjectId get_id(storage::Ordinal tree) const;

  std::shared_ptr<const EncodedTree> get_tree(TreeOrdinals trees) const;
  // Concurrent misses share one computation.
  std::shared_ptr<const EncodedSubtree> get_subtree(TreeOrdinals trees) const;
  // Returns null on a miss.
  std::shared_ptr<const EncodedSubtree> find_subtree(TreeOrdinals trees) const;
  // Returns the cached plan of all directories below `roots`, or caches that of `create_plan`.
  // Concurrent misses share one computation, so the caller must not be a oneTBB task.
  std::shared_ptr<const TreeSlicePlan> get_plan(
      TreeOrdinals roots, absl::FunctionRef<TreeSlicePlan()> create_plan) const;

  // The bytes at the start of a slice.
  Bytes encode_header() const;
  // The target without its subtrees, as it appears in a slice.
  Bytes encode_alone(TreeOrdinals trees) const;

 private:
  TreeCache::Key make_key(TreeOrdinals trees) const {
    return {repository_, uses_edits_, trees.base, trees.target};
  }
  Bytes encode_ids(TreeOrdinals trees) const;
  EncodedTree build_tree(TreeOrdinals trees) const;
  bool try_append(TreeOrdinals trees, EncodedSubtree& subtree) const;

  TreeCache& cache_;
  const replication::RepositoryId repository_;
  const storage::ObjectReader& reader_;
  const bool uses_edits_;
};

}  // namespace weir::server
