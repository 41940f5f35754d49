#include "server/native/checkout/checkout_planner.h"

#include <algorithm>

#include "git/sparse_profile.h"
#include "server/native/checkout/slice_key.h"

namespace weir::server {
namespace {

// Creating a file costs a client about as much as inflating and hashing this many bytes.
constexpr uint64_t kCostPerBlobBytes = 8 * kKibibyte;
// Enough slices to keep every core of a client busy to the end, and few enough that requests cost
// little. A slice ends once it reaches the target cost, so it is below twice the target.
constexpr uint64_t kTargetSliceCount = 96;
constexpr uint64_t kMinTargetCostBytes = 4 * kMebibyte;
constexpr uint64_t kMaxTargetCostBytes = 16 * kMebibyte;

uint64_t get_cost(uint64_t blob_count, uint64_t content_bytes) {
  return blob_count * kCostPerBlobBytes + content_bytes;
}

std::string join_path(const std::string& directory, const std::string& name) {
  return directory.empty() ? name : directory + "/" + name;
}

class CheckoutPlanner {
 public:
  CheckoutPlanner(TreeDiffer& differ, const wire::CheckoutRequest& request)
      : differ_(differ),
        profile_(request.cone_directories
                     ? git::SparseProfile::from_directories(*request.cone_directories)
                     : git::SparseProfile()),
        plan_{.algorithm = request.target_tree.get_algorithm()},
        root_{request.base_tree.value_or(git::ObjectId(plan_.algorithm)), request.target_tree},
        key_{.allows_deltas = request.allows_deltas} {}

  wire::CheckoutPlan run() {
    const ChangeTotals totals = count_selected(root_, "", 0);
    target_cost_ = std::clamp(get_cost(totals.blob_count, totals.content_bytes) / kTargetSliceCount,
                              kMinTargetCostBytes, kMaxTargetCostBytes);
    add_directory(root_, "", 0);
    finish_slice();
    return std::move(plan_);
  }

 private:
  ChangeTotals count_selected(const TreePair& trees, const std::string& path, size_t depth) {
    const git::Coverage coverage = profile_.get_coverage(path);
    if (coverage != git::Coverage::partial) {
      return coverage == git::Coverage::full ? differ_.get_totals(trees, depth) : ChangeTotals();
    }
    const auto diff = differ_.get_diff(trees, depth);
    ChangeTotals totals;
    for (const ChangedBlob& blob : diff->blobs) {
      totals += ChangeTotals::for_blob(blob);
    }
    for (const ChangedDirectory& directory : diff->directories) {
      totals += count_selected(directory.trees, join_path(path, directory.name), depth + 1);
    }
    return totals;
  }

  // Adds the selected items of a directory one by one.
  void add_directory(const TreePair& trees, const std::string& path, size_t depth) {
    const auto diff = differ_.get_diff(trees, depth);
    uint64_t item = 0;
    for (const ChangedBlob& blob : diff->blobs) {
      add_if_large(blob);
      add_item(trees, item++, path, ChangeTotals::for_blob(blob));
    }
    for (const ChangedDirectory& directory : diff->directories) {
      const std::string child_path = join_path(path, directory.name);
      const git::Coverage coverage = profile_.get_coverage(child_path);
      const ChangeTotals totals = coverage == git::Coverage::full
                                      ? differ_.get_totals(directory.trees, depth + 1)
                                      : ChangeTotals();
      if (coverage == git::Coverage::partial ||
          get_cost(totals.blob_count, totals.content_bytes) > target_cost_) {
        add_directory(directory.trees, child_path, depth + 1);
      } else if (coverage == git::Coverage::full) {
        add_large_blobs(directory.trees, depth + 1);
        add_item(trees, item, path, totals);
      }
      ++item;
    }
  }

  void add_large_blobs(const TreePair& trees, size_t depth) {
    if (differ_.get_totals(trees, depth).large_blob_count == 0) {
      return;
    }
    const auto diff = differ_.get_diff(trees, depth);
    for (const ChangedBlob& blob : diff->blobs) {
      add_if_large(blob);
    }
    for (const ChangedDirectory& directory : diff->directories) {
      add_large_blobs(directory.trees, depth + 1);
    }
  }

  void add_if_large(const ChangedBlob& blob) {
    if (ChangeTotals::for_blob(blob).large_blob_count > 0) {
      plan_.large_blobs.push_back({.id = blob.id, .size = blob.size});
    }
  }

  void add_item(const TreePair& trees, uint64_t item, const std::string& directory_path,
                const ChangeTotals& totals) {
    if (!key_.parts.empty() && key_.parts.back().trees == trees && key_.parts.back().end == item) {
      ++key_.parts.back().end;
    } else if (totals.blob_count > 0) {
      if (key_.parts.size() == SliceKey::kMaxPartCount) {
        finish_slice();
      }
      if (key_.parts.empty()) {
        slice_.affinity = compute_checksum(directory_path);
      }
      key_.parts.push_back({.trees = trees, .begin = item, .end = item + 1});
    }
    slice_.blob_count += totals.blob_count;
    slice_.content_bytes += totals.content_bytes;
    if (get_cost(slice_.blob_count, slice_.content_bytes) >= target_cost_) {
      finish_slice();
    }
  }

  void finish_slice() {
    if (!key_.parts.empty()) {
      slice_.key = key_.encode();
      plan_.slices.push_back(std::exchange(slice_, {}));
      key_.parts.clear();
    }
  }

  TreeDiffer& differ_;
  const git::SparseProfile profile_;
  wire::CheckoutPlan plan_;
  const TreePair root_;
  uint64_t target_cost_ = 0;

  // The slice in progress.
  SliceKey key_;
  wire::CheckoutSlice slice_;
};

}  // namespace

wire::CheckoutPlan plan_checkout(TreeDiffer& differ, const wire::CheckoutRequest& request) {
  return CheckoutPlanner(differ, request).run();
}

}  // namespace weir::server
