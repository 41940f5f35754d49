#include "server/diff/slice_key.h"

#include "wire/protocol.h"

namespace weir::server {
namespace {

// Far more than a planned slice has. It bounds the memory that a forged key can take.
constexpr size_t kMaxBlobsPerSlice = 100'000;

void collect_blobs(TreeDiffer& differ, const DirectoryDiff& diff, uint64_t begin, uint64_t end,
                   size_t depth, std::vector<ChangedBlob>& blobs) {
  for (uint64_t item = begin; item < end; ++item) {
    if (item >= diff.blobs.size()) {
      const auto child = differ.get_diff(diff.directories[item - diff.blobs.size()].trees, depth);
      collect_blobs(differ, *child, 0, child->get_item_count(), depth + 1, blobs);
    } else if (diff.blobs[item].size < wire::kLargeBlobBytes) {
      if (blobs.size() == kMaxBlobsPerSlice) {
        throw Error(ErrorCode::limit_exceeded, "the slice exceeds the limit of {} blobs",
                    kMaxBlobsPerSlice);
      }
      blobs.push_back(diff.blobs[item]);
    }
  }
}

}  // namespace

std::vector<git::ObjectId> SliceKey::list_trees() const {
  std::vector<git::ObjectId> trees;
  for (const SlicePart& part : parts) {
    trees.push_back(part.trees.target);
    if (!part.trees.base.is_zero()) {
      trees.push_back(part.trees.base);
    }
  }
  return trees;
}

std::vector<ChangedBlob> SliceKey::list_blobs(TreeDiffer& differ) const {
  std::vector<ChangedBlob> blobs;
  for (const SlicePart& part : parts) {
    const auto diff = differ.get_diff(part.trees, 0);
    if (part.begin > part.end || part.end > diff->get_item_count()) {
      throw Error(ErrorCode::invalid_input, "the slice key names items {} to {} of {}", part.begin,
                  part.end, diff->get_item_count());
    }
    collect_blobs(differ, *diff, part.begin, part.end, 1, blobs);
  }
  if (!allows_deltas) {
    for (ChangedBlob& blob : blobs) {
      blob.base_id = git::ObjectId(blob.id.get_algorithm());
    }
  }
  return blobs;
}

}  // namespace weir::server
