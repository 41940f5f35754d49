#include "server/bundles/bundle_cutter.h"

#include <absl/container/flat_hash_set.h>

#include "git/tree.h"
#include "server/bundles/piece_key.h"
#include "util/path_text.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

class BundleCutter {
 public:
  BundleCutter(TreeDiffer& differ, const git::SparseProfile& profile, bool allows_deltas)
      : differ_(differ), profile_(profile), allows_deltas_(allows_deltas) {}

  wire::BundlePlan cut(const TreePair& trees) {
    add_directory(trees, profile_.is_full() ? std::nullopt : std::optional<std::string>(""), 0);
    finish_piece();
    for (const ChangedBlob& blob : excluded_blobs_) {
      plan_.excluded_blobs.push_back({.id = blob.id, .size = blob.size});
    }
    return std::move(plan_);
  }

  // Valid after cut(). It has the base at the first path of each.
  const std::vector<ChangedBlob>& get_excluded_blobs() const { return excluded_blobs_; }

 private:
  // `partial_path` is unset if the profile has everything below the directory.
  void add_directory(const TreePair& trees, const std::optional<std::string>& partial_path,
                     size_t depth) {
    const std::shared_ptr<const DirectoryDiff> diff = differ_.get_diff(trees, depth);
    uint64_t item = 0;
    for (const ChangedBlob& blob : diff->blobs) {
      add_blob(trees, item++, blob);
    }
    for (const ChangedDirectory& directory : diff->directories) {
      const std::string path = partial_path ? join_path(*partial_path, directory.name) : "";
      const git::Coverage coverage =
          partial_path ? profile_.get_coverage(path) : git::Coverage::full;
      if (coverage == git::Coverage::partial) {
        git::check_directory_path(path);
        add_directory(directory.trees, path, depth + 1);
      } else if (coverage == git::Coverage::full) {
        add_subtree(trees, item, directory.trees, depth + 1);
      }
      ++item;
    }
  }

  // If no piece ends within the subtree, the key names it as one item of its parent.
  void add_subtree(const TreePair& parent, uint64_t item, const TreePair& trees, size_t depth) {
    const uint64_t previous_cut_count = cut_count_;
    const size_t previous_part_count = parts_.size();
    add_directory(trees, std::nullopt, depth);
    const bool has_parts = parts_.size() > previous_part_count;
    if (cut_count_ == previous_cut_count && (has_parts || is_next_item(parent, item))) {
      parts_.resize(previous_part_count);
      add_item(parent, item);
    }
  }

  void add_blob(const TreePair& trees, uint64_t item, ChangedBlob blob) {
    if (!allows_deltas_) {
      blob.base_id = git::ObjectId(blob.id.get_algorithm());
    }
    if (cost_bytes_ >= kPieceCostBytes ||
        (parts_.size() == SliceKey::kMaxPartCount && !is_next_item(trees, item))) {
      finish_piece();
    }
    add_item(trees, item);
    totals_ += ChangeTotals::for_blob(blob);
    cost_bytes_ += estimate_piece_cost(blob);
    if (blob.size <= wire::kMaxBundledBlobBytes) {
      ++piece_.blob_count;
      piece_.content_bytes += blob.size;
    } else if (excluded_ids_.insert(blob.id).second) {
      excluded_blobs_.push_back(blob);
    }
  }

  bool is_next_item(const TreePair& trees, uint64_t item) const {
    return !parts_.empty() && parts_.back().trees == trees && parts_.back().end == item;
  }

  void add_item(const TreePair& trees, uint64_t item) {
    if (is_next_item(trees, item)) {
      ++parts_.back().end;
    } else {
      parts_.push_back({.trees = trees, .begin = item, .end = item + 1});
    }
  }

  void finish_piece() {
    if (piece_.blob_count > 0) {
      piece_.key = PieceKey{SliceKey{allows_deltas_, parts_}}.encode();
      plan_.pieces.push_back(std::exchange(piece_, {}));
    }
    parts_.clear();
    cost_bytes_ = 0;
    ++cut_count_;
  }

  TreeDiffer& differ_;
  const git::SparseProfile& profile_;
  const bool allows_deltas_;
  wire::BundlePlan plan_;
  std::vector<ChangedBlob> excluded_blobs_;
  absl::flat_hash_set<git::ObjectId> excluded_ids_;
  ChangeTotals totals_;  // It throws past the limits of a checkout.
  uint64_t cut_count_ = 0;

  // The piece in progress.
  wire::BundlePiece piece_;
  std::vector<SlicePart> parts_;
  uint64_t cost_bytes_ = 0;
};

}  // namespace

wire::BundlePlan cut_bundle(TreeDiffer& differ, const TreePair& trees,
                            const git::SparseProfile& profile, bool allows_deltas) {
  return BundleCutter(differ, profile, allows_deltas).cut(trees);
}

std::vector<Bytes> list_bundle_keys(TreeDiffer& differ, const TreePair& trees) {
  const git::SparseProfile whole_tree;
  BundleCutter cutter(differ, whole_tree, /*allows_deltas=*/true);
  std::vector<Bytes> keys;
  for (wire::BundlePiece& piece : cutter.cut(trees).pieces) {
    keys.push_back(std::move(piece.key));
  }
  for (const ChangedBlob& blob : cutter.get_excluded_blobs()) {
    if (blob.size < wire::kLargeBlobBytes) {
      keys.push_back(wire::encode_single_blob_key(
          {blob.id, blob.base_id.is_zero() ? std::nullopt : std::optional(blob.base_id)}));
    }
  }
  return keys;
}

}  // namespace weir::server
