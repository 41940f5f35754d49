// Computes the objects of a fetch from the history index, in time proportional to the result.

#pragma once

#include "git/filter.h"
#include "graph/history_index.h"

namespace weir::graph {

// All ordinals must be present in the reader. They may repeat.
struct SelectionRequest {
  // Objects of any type. They are always selected, with the objects that wanted tags point to.
  std::vector<Ordinal> wants;
  // Objects that the receiver has, with whatever they reach and `filter` keeps.
  std::vector<Ordinal> haves;
  // Commits that count as having no parents, for both `wants` and `haves`.
  std::vector<Ordinal> shallow_commits;
  // One of `shallow_commits`, whose trees and blobs the receiver gets by other means.
  std::optional<Ordinal> commit_without_content;
  git::ObjectFilter filter;
  // The blob that each of filter.sparse_expressions names.
  std::vector<Ordinal> sparse_blobs;
};

// Returns the positions of the commits among `objects` and behind its tags.
CommitList peel_to_commits(const storage::ObjectReader& reader, HistoryIndex& index,
                           std::span<const Ordinal> objects);

// Returns the objects that `wants` reach and `filter` keeps, with stock Git's meaning of each
// filter.
//
// With haves, the result leaves out every commit that they reach, and everything that the selected
// commits inherit from those. It may still hold an object that the receiver has, for instance a
// file that a new commit copies or reverts.
storage::ObjectSet select_objects(const storage::ObjectReader& reader, HistoryIndex& index,
                                  const SelectionRequest& request);

}  // namespace weir::graph
