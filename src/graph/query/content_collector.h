#pragma once

#include "git/filter.h"
#include "graph/index/commit_graph.h"
#include "graph/index/path_budget.h"
#include "graph/index/sparse_matcher.h"
#include "graph/query/ordinal_collector.h"

namespace weir::graph {

// The PathBudget of one request, for the trees that it reads because the index does not cover them.
inline constexpr int64_t kQueriedPathsPerObject = 64;

// A part of a filter whose result depends on an object's path. At most one field is set.
struct PathRule {
  std::optional<uint64_t> depth_limit;
  std::shared_ptr<const SparseMatcher> sparse;

  bool is_path_independent() const { return !depth_limit && !sparse; }
};

// Gathers the trees and blobs that pass one PathRule, and the type and size limits of a filter.
// The arguments of the constructor must outlive it. Not thread-safe.
class ContentCollector {
 public:
  ContentCollector(const storage::ObjectReader& reader, const PathTable& paths,
                   const git::ObjectFilter& filter, PathRule rule);

  bool keeps_nothing() const { return (!keeps_trees_ && !keeps_blobs_) || !keeps_depth(0); }

  void add_changes(std::span<const Change> changes);

  // Adds what `tree` has and `base_trees` do not. Returns false, and adds nothing, if that is past
  // the limits of compute_tree_changes().
  bool try_add_difference(Ordinal tree, std::span<const Ordinal> base_trees);

  // Reads whole trees. As in Git, the entries of a wanted tree have depth 0 and those of a commit's
  // root tree have depth 1. With a sparse rule it throws limit_exceeded past the PathBudget.
  void add_trees(std::span<const Ordinal> requested_trees, std::span<const Ordinal> root_trees);

  // Call it once.
  storage::ObjectSet finish();

 private:
  struct Directory {
    Ordinal tree;
    std::string prefix;  // Empty, or ends in '/'. It is built only for a sparse rule.
    bool is_selected = false;
  };

  bool keeps_depth(uint64_t depth) const {
    return !rule_.depth_limit || depth < *rule_.depth_limit;
  }
  bool keeps_kind(bool is_tree) const { return is_tree ? keeps_trees_ : keeps_blobs_; }
  void add_object(Ordinal object, bool is_tree) { (is_tree ? trees_ : blobs_).add(object); }
  void add_entries(const Directory& directory, std::vector<Directory>& subdirectories,
                   storage::ObjectSet& queued_trees);
  void charge_sparse_path(std::string_view path, bool is_directory);

  const storage::ObjectReader& reader_;
  const PathTable& paths_;
  const git::ObjectFilter& filter_;
  const PathRule rule_;
  const bool keeps_trees_;
  const bool keeps_blobs_;
  OrdinalCollector trees_;
  OrdinalCollector blobs_;
  PathBudget difference_budget_;
  PathBudget sparse_budget_;
};

}  // namespace weir::graph
