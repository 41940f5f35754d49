#include "server/bundles/bundle_cutter.h"

#include <absl/container/flat_hash_set.h>

#include "git/tree.h"
#include "server/bundles/piece_key.h"
#include "util/path_text.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

constexpr uint64_t kMaxBlobCount = 50'000'000;
// A plan lists each of these.
constexpr uint64_t kMaxExcludedBlobCount = 1'000'000;
// A directory with less than this leaves its items to its parent. A smaller value lets profiles
// share more pieces, and makes more requests (journal/bundles.md).
constexpr uint64_t kMinPieceCostBytes = 512 * kKibibyte;

// Items that are in no piece yet.
struct OpenPiece {
  std::vector<SlicePart> parts;
  uint64_t cost_bytes = 0;
  uint64_t blob_count = 0;
  uint64_t content_bytes = 0;
};

// Each directory makes pieces of its own blobs and of what its subdirectories leave open. So the
// pieces within a subtree are the same for every profile, base and target that has that subtree.
class BundleCutter {
 public:
  BundleCutter(TreeDiffer& differ, const git::SparseProfile& profile, bool allows_deltas)
      : differ_(differ), profile_(profile), allows_deltas_(allows_deltas) {}

  wire::BundlePlan cut(const TreePair& trees) {
    OpenPiece rest =
        cut_directory(trees, profile_.is_full() ? std::nullopt : std::optional<std::string>(""), 0);
    finish_piece(rest);
    for (const ChangedBlob& blob : excluded_blobs_) {
      plan_.excluded_blobs.push_back({.id = blob.id, .size = blob.size});
    }
    return std::move(plan_);
  }

  // Valid after cut(). Each has the base at its first path.
  const std::vector<ChangedBlob>& get_excluded_blobs() const { return excluded_blobs_; }

 private:
  // Returns the items that are too few for a piece. `partial_path` is unset if the profile has
  // everything below the directory.
  OpenPiece cut_directory(const TreePair& trees, const std::optional<std::string>& partial_path,
                          size_t depth) {
    const std::shared_ptr<const DirectoryDiff> diff = differ_.get_diff(trees, depth);
    OpenPiece open;
    uint64_t item = 0;
    for (const ChangedBlob& blob : diff->blobs) {
      const SlicePart part{trees, item, item + 1};
      append_items(open, count_blob(blob), {&part, 1});
      ++item;
    }
    for (const ChangedDirectory& directory : diff->directories) {
      const std::string path = partial_path ? join_path(*partial_path, directory.name) : "";
      const git::Coverage coverage =
          partial_path ? profile_.get_coverage(path) : git::Coverage::full;
      if (coverage == git::Coverage::partial) {
        git::check_directory_path(path);
        const OpenPiece rest = cut_directory(directory.trees, path, depth + 1);
        append_items(open, rest, rest.parts);
      } else if (coverage == git::Coverage::full) {
        const uint64_t previous_cut_count = cut_count_;
        const OpenPiece rest = cut_directory(directory.trees, std::nullopt, depth + 1);
        // If no piece has ended within the subtree, a key names it as one item.
        const SlicePart whole{trees, item, item + 1};
        append_items(
            open, rest,
            cut_count_ == previous_cut_count ? std::span(&whole, 1) : std::span(rest.parts));
      }
      ++item;
    }
    if (open.cost_bytes >= kMinPieceCostBytes) {
      finish_piece(open);
    }
    return open;
  }

  // Returns the totals of `blob`, with no parts.
  OpenPiece count_blob(const ChangedBlob& blob) {
    if (++visited_blob_count_ > kMaxBlobCount || excluded_blobs_.size() > kMaxExcludedBlobCount) {
      throw Error(ErrorCode::limit_exceeded,
                  "the bundle exceeds the limit of {} changed files, or of {} above {} bytes",
                  kMaxBlobCount, kMaxExcludedBlobCount, wire::kMaxBundledBlobBytes);
    }
    OpenPiece totals{.cost_bytes = estimate_piece_cost(blob)};
    if (blob.size <= wire::kMaxBundledBlobBytes) {
      totals.blob_count = 1;
      totals.content_bytes = blob.size;
    } else if (excluded_ids_.insert(blob.id).second) {
      excluded_blobs_.push_back(blob);
    }
    return totals;
  }

  void append_items(OpenPiece& open, const OpenPiece& totals, std::span<const SlicePart> parts) {
    const bool is_adjacent = parts.size() == 1 && !open.parts.empty() &&
                             open.parts.back().trees == parts.front().trees &&
                             open.parts.back().end == parts.front().begin;
    if (totals.cost_bytes == 0 && !is_adjacent) {
      return;
    }
    if (open.cost_bytes + totals.cost_bytes > kMaxPieceCostBytes ||
        (!is_adjacent && open.parts.size() + parts.size() > SliceKey::kMaxPartCount)) {
      finish_piece(open);
    }
    if (is_adjacent && !open.parts.empty()) {
      open.parts.back().end = parts.front().end;
    } else {
      open.parts.insert(open.parts.end(), parts.begin(), parts.end());
    }
    open.cost_bytes += totals.cost_bytes;
    open.blob_count += totals.blob_count;
    open.content_bytes += totals.content_bytes;
  }

  // Leaves `open` empty.
  void finish_piece(OpenPiece& open) {
    if (open.blob_count > 0) {
      plan_.pieces.push_back(
          {.key = PieceKey{SliceKey{allows_deltas_, std::move(open.parts)}}.encode(),
           .blob_count = open.blob_count,
           .content_bytes = open.content_bytes});
    }
    open = {};
    ++cut_count_;
  }

  TreeDiffer& differ_;
  const git::SparseProfile& profile_;
  const bool allows_deltas_;
  wire::BundlePlan plan_;
  std::vector<ChangedBlob> excluded_blobs_;
  absl::flat_hash_set<git::ObjectId> excluded_ids_;
  uint64_t visited_blob_count_ = 0;
  uint64_t cut_count_ = 0;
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
