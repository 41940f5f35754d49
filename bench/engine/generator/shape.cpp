#include "bench/engine/generator/shape.h"

#include "util/bytes.h"

namespace weir::bench {
namespace {

constexpr SizeDistribution kSourceSizes{
    .median_bytes = 4750, .sigma = 1.2, .max_bytes = 1 * kMebibyte};

constexpr Shape kSmall{
    .commit_count = 300,
    .file_count = 600,
    .ref_count = 40,
    .text_sizes = {.median_bytes = 2000, .sigma = 1.0, .max_bytes = 64 * kKibibyte},
    .art_sizes = {.median_bytes = 30'000, .sigma = 1.2, .max_bytes = 1 * kMebibyte},
    .art_file_fraction = 0.03,
    .art_commit_fraction = 0.03,
    .final_merge_fraction = 0.4,
};

// 1/500 of a studio with 2 million commits, 2 million files, 200,000 refs and 40 TB of history.
constexpr Shape kStandin{
    .commit_count = 4000,
    .file_count = 4000,
    .ref_count = 400,
    .module_depth = 3,
    .text_sizes = kSourceSizes,
    .art_sizes = {.median_bytes = 2'000'000, .sigma = 1.8, .max_bytes = 256 * kMebibyte},
    .art_file_fraction = 0.3,
    .art_commit_fraction = 0.5,
    .final_merge_fraction = 0.02,
    .blob_bytes = 80'000'000'000,
};

// 1.25 GB at the tip, a quarter of it incompressible.
constexpr Shape kStorm{
    .commit_count = 20'000,
    .file_count = 100'000,
    .ref_count = 2000,
    .text_sizes = kSourceSizes,
    .art_sizes = {.median_bytes = 60'000, .sigma = 1.4, .max_bytes = 8 * kMebibyte},
    .art_file_fraction = 0.02,
    .art_commit_fraction = 0.01,
    .final_merge_fraction = 0.4,
};

// The last merge changes 40,000 files, which are 90% of the tree.
constexpr Shape kFull{
    .commit_count = 2000,
    .file_count = 44'444,
    .ref_count = 200,
    .text_sizes = kSourceSizes,
    .art_sizes = kStorm.art_sizes,
    .art_file_fraction = 0.02,
    .art_commit_fraction = 0.01,
    .final_merge_fraction = 0.9,
};

// Like kFull, but most bytes of the merge are in large, incompressible files.
constexpr Shape make_art_shape(uint64_t large_file_bytes) {
  Shape shape = kFull;
  shape.commit_count = 1000;
  shape.art_sizes = {.median_bytes = 500'000, .sigma = 1.8, .max_bytes = 512 * kMebibyte};
  shape.large_file_bytes = large_file_bytes;
  return shape;
}

constexpr Shape kDeep{
    .commit_count = 2'000'000,
    .file_count = 100'000,
    .ref_count = 2000,
    .text_sizes = {.median_bytes = 700, .sigma = 0.7, .max_bytes = 16 * kKibibyte},
    .art_sizes = {},
};

// Long and wide at once: 120,000 directories, and about 30 files in 8 directories a commit.
constexpr Shape kStudio{
    .commit_count = 200'000,
    .file_count = 2'000'000,
    .ref_count = 200'000,
    .files_per_leaf = 17,
    .another_file_probability = 0.972,
    .neighbour_probability = 0.8,
    .directory_move_probability = 0.005,
    .release_branch_count = 8,
    .text_sizes = {.median_bytes = 300, .sigma = 0.7, .max_bytes = 16 * kKibibyte},
    .art_sizes = {.median_bytes = 8000, .sigma = 1.4, .max_bytes = 16 * kMebibyte},
    .art_file_fraction = 0.002,
    .art_commit_fraction = 0.005,
    .final_merge_fraction = 0.02,
    .commits_before_extra_merge = 1000,
};

}  // namespace

const std::map<std::string, Shape>& get_presets() {
  static const std::map<std::string, Shape> kPresets{
      {"small", kSmall}, {"standin", kStandin},      {"storm", kStorm},
      {"full", kFull},   {"art", make_art_shape(0)}, {"art-4gb", make_art_shape(4'000'000'000)},
      {"deep", kDeep},   {"studio", kStudio}};
  return kPresets;
}

}  // namespace weir::bench
