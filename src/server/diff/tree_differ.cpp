#include "server/diff/tree_differ.h"

#include "git/tree_diff.h"
#include "platform/threads.h"
#include "util/error.h"
#include "util/path_text.h"

namespace weir::server {
namespace {

constexpr uint64_t kMaxVisitedDirectories = 10'000'000;
// About a millisecond of work.
constexpr size_t kPrefetchedDirectoriesPerThread = 64;

uint64_t estimate_bytes(const DirectoryDiff& diff) {
  uint64_t bytes = diff.blobs.capacity() * sizeof(ChangedBlob) +
                   diff.directories.capacity() * sizeof(ChangedDirectory);
  for (const ChangedDirectory& directory : diff.directories) {
    bytes += directory.name.size();
  }
  return bytes;
}

}  // namespace

std::shared_ptr<const DirectoryDiff> TreeDiffer::get_diff(const TreePair& trees, size_t depth) {
  git::check_tree_depth(depth);
  if (++visited_count_ > kMaxVisitedDirectories) {
    throw Error(ErrorCode::limit_exceeded, "the checkout exceeds the limit of {} directories",
                kMaxVisitedDirectories);
  }
  std::shared_ptr<const DirectoryDiff> diff = load_diff(trees);
  ancestor_memory_.enter_directory(depth, estimate_bytes(*diff));
  return diff;
}

void TreeDiffer::prefetch_diffs(const TreePair& trees, const git::SparseProfile& profile) const {
  struct Directory {
    TreePair trees;
    std::optional<std::string> partial_path;  // Unset if `profile` has everything below it.
    std::shared_ptr<const DirectoryDiff> diff;
  };
  std::vector<Directory> level{
      {trees, profile.is_full() ? std::nullopt : std::optional<std::string>("")}};
  std::atomic<uint64_t> visited_bytes = 0;
  while (!level.empty()) {
    const size_t thread_count = choose_thread_count(level.size(), kPrefetchedDirectoriesPerThread);
    run_on_threads(level.size(), thread_count, [&](size_t index) {
      if (visited_bytes <= cache_.max_prefetched_bytes) {
        level[index].diff = load_diff(level[index].trees);
        visited_bytes += sizeof(Directory) + estimate_bytes(*level[index].diff);
      }
    });
    if (visited_bytes > cache_.max_prefetched_bytes) {
      return;
    }
    for (const Directory& parent : std::exchange(level, {})) {
      for (const ChangedDirectory& child : parent.diff->directories) {
        const std::string path =
            parent.partial_path ? join_path(*parent.partial_path, child.name) : "";
        const git::Coverage coverage =
            parent.partial_path ? profile.get_coverage(path) : git::Coverage::full;
        if (coverage == git::Coverage::partial) {
          level.push_back({child.trees, path});
        } else if (coverage == git::Coverage::full) {
          level.push_back({child.trees});
        }
      }
    }
  }
}

std::shared_ptr<const DirectoryDiff> TreeDiffer::load_diff(const TreePair& trees) const {
  std::shared_ptr<const DirectoryDiff> diff = cache_.diffs.find({repository_, trees});
  if (!diff) {
    diff = std::make_shared<const DirectoryDiff>(compute_diff(trees));
    cache_.diffs.insert({repository_, trees}, diff, estimate_bytes(*diff));
  }
  return diff;
}

DirectoryDiff TreeDiffer::compute_diff(const TreePair& trees) const {
  const git::HashAlgorithm algorithm = reader_.get_algorithm();
  DirectoryDiff diff;
  git::diff_tree_entries(
      algorithm, *read_tree(trees.base), *read_tree(trees.target),
      [&](const git::TreeEntry* base, const git::TreeEntry* target) {
        if (target == nullptr || target->is_gitlink() || (base && base->id == target->id)) {
          return;
        }
        const git::ObjectId base_id =
            base != nullptr && !base->is_gitlink() ? base->id : git::ObjectId(algorithm);
        if (target->is_tree()) {
          diff.directories.push_back({std::string(target->name), {base_id, target->id}});
        } else {
          diff.blobs.push_back(
              {target->id, base_id, reader_.get_size(reader_.get_ordinal(target->id))});
        }
      });
  diff.blobs.shrink_to_fit();
  diff.directories.shrink_to_fit();
  return diff;
}

storage::ContentPointer TreeDiffer::read_tree(const git::ObjectId& id) const {
  static const auto empty_content = std::make_shared<const Bytes>();
  if (id.is_zero() || id == git::get_empty_tree_id(id.get_algorithm())) {
    return empty_content;
  }
  const storage::Ordinal ordinal = reader_.get_ordinal(id);
  if (reader_.get_type(ordinal) != git::ObjectType::tree) {
    throw Error(ErrorCode::invalid_input, "object {} is a {}, not a tree", id,
                git::to_string(reader_.get_type(ordinal)));
  }
  return reader_.read_content(ordinal);
}

}  // namespace weir::server
