#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace weir::bench {

// A log-normal distribution of file sizes, cut at `max_bytes`.
struct SizeDistribution {
  double median_bytes = 0;
  double sigma = 0;
  uint64_t max_bytes = 0;
};

// The parameters of a generated repository. Equal shapes give equal repositories.
struct Shape {
  uint64_t seed = 1;
  uint32_t commit_count = 0;
  // Files in the first commit, without the profiles. Later additions and deletions balance.
  uint32_t file_count = 0;
  // Refs other than `main` and the unmerged topic branches.
  uint32_t ref_count = 0;
  // Profiles select directories of this depth, at least two each.
  uint32_t module_depth = 2;
  double files_per_leaf = 20;
  // The number of files that a commit draws is geometric: 0.7 gives a mean of 3.3.
  double another_file_probability = 0.7;
  // The probability that a commit's next file is in the directory of the previous one.
  double neighbour_probability = 0.4;
  // The probability that a commit on main also moves a directory.
  double directory_move_probability = 0;
  // Branches that fork at even intervals and are never merged. Each has 1% of the commits.
  uint32_t release_branch_count = 0;
  SizeDistribution text_sizes;
  SizeDistribution art_sizes;
  double art_file_fraction = 0;
  double art_commit_fraction = 0;
  // If positive, the last commit is a merge that changes this fraction of `file_count`.
  double final_merge_fraction = 0;
  // If positive, art sizes are scaled so that all blob versions total about this many bytes.
  uint64_t blob_bytes = 0;
  // If positive, one art file has this size, and each final merge changes it.
  uint64_t large_file_bytes = 0;
  // Further merges like the last commit, each after 300 small commits. They add to `commit_count`.
  uint32_t extra_merge_count = 0;
  uint32_t commits_before_extra_merge = 300;
  // Omits the final merge and the two commits that it joins. All other objects keep their ids.
  bool ends_before_merge = false;
};

// Returns the presets by name. docs/benchmarks.md lists them.
const std::map<std::string, Shape>& get_presets();

}  // namespace weir::bench
