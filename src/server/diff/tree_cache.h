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
#include "wire/bundles.h"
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

  wire::TreeEdits encoding;
  // False if a non-canonical mode makes `encoding.subtrees` differ from `children`.
  bool can_nest_children = true;
  uint64_t content_bytes = 0;
  std::vector<Child> children;            // The subtrees that the target adds or changes.
  std::vector<storage::Ordinal> removed;  // The subtrees whose names only the base has.
};

// A tree and all changed trees below it, if they are few and distinct. Otherwise it is empty.
struct EncodedSubtree {
  Bytes encoding;  // The nested edits.
  uint64_t content_bytes = 0;
  std::vector<TreeOrdinals> trees;
  std::vector<storage::Ordinal> removed;

  bool is_split() const { return trees.empty(); }
};

// The trees of one bundle.
struct TreeCut {
  std::vector<wire::BundlePiece> pieces;
  // What the pieces hold. No tree repeats, or is the base of another.
  std::vector<storage::Ordinal> trees;
};

// Shared by all requests, which use it through a TreeEncoder.
struct TreeCache {
  using Key = std::tuple<replication::RepositoryId, storage::Ordinal, storage::Ordinal>;

  TreeCache(uint64_t capacity_bytes, Metrics& metrics);

  LruCache<Key, EncodedTree> trees;
  LruCache<Key, EncodedSubtree> subtrees;
  SingleFlight<Key, std::shared_ptr<const EncodedSubtree>> subtree_builds;
  LruCache<Key, TreeCut> cuts;
  SingleFlight<Key, std::shared_ptr<const TreeCut>> cut_builds;
  prometheus::Counter& encoded_count;
  prometheus::Counter& cut_count;
};

// Encodes trees as edits. A cached value proves nothing about its trees, so
// the caller checks that the roots of its walk are present. Thread-safe.
class TreeEncoder {
 public:
  // `reader` reads `repository`. It and `cache` must outlive the encoder.
  TreeEncoder(TreeCache& cache, replication::RepositoryId repository,
              const storage::ObjectReader& reader)
      : cache_(cache), repository_(repository), reader_(reader) {}

  const storage::ObjectReader& get_reader() const { return reader_; }
  // Returns a zero id for kNoTree.
  git::ObjectId get_id(storage::Ordinal tree) const;

  std::shared_ptr<const EncodedTree> get_tree(TreeOrdinals trees) const;
  // Concurrent misses share one computation.
  std::shared_ptr<const EncodedSubtree> get_subtree(TreeOrdinals trees) const;
  // Returns null on a miss.
  std::shared_ptr<const EncodedSubtree> find_subtree(TreeOrdinals trees) const;
  // Returns the cached cut of all directories below `roots`, or caches that of `create_cut`.
  // Concurrent misses share one computation, so the caller must not be a oneTBB task.
  std::shared_ptr<const TreeCut> get_cut(TreeOrdinals roots,
                                         absl::FunctionRef<TreeCut()> create_cut) const;

  // What precedes the edits of a tree that is not nested.
  Bytes encode_ids(TreeOrdinals trees) const;

 private:
  TreeCache::Key make_key(TreeOrdinals trees) const {
    return {repository_, trees.base, trees.target};
  }
  EncodedTree build_tree(TreeOrdinals trees) const;
  bool try_append(TreeOrdinals trees, EncodedSubtree& subtree) const;

  TreeCache& cache_;
  const replication::RepositoryId repository_;
  const storage::ObjectReader& reader_;
};

}  // namespace weir::server
