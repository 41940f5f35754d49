#include "server/browse/renames.h"

#include "git/similarity.h"
#include "git/tree_diff.h"
#include "util/cancellation_check.h"

namespace weir::server {
namespace {

constexpr double kMinSimilarity = 0.5;
// A file with the same name that is this similar is taken without a look at the others.
constexpr double kMinNamesakeSimilarity = 0.75;
constexpr uint64_t kMaxComparedFileBytes = 4 * kMebibyte;
// For the removed files with the same name, and again for the others.
constexpr uint64_t kMaxComparedTotalBytes = 64 * kMebibyte;
constexpr size_t kMaxComparedFileCount = 10'000;

bool is_regular_file(uint32_t mode) {
  return mode == git::kModeFile || mode == git::kModeExecutable;
}

struct RenameMatch {
  std::optional<std::string> path;
  double similarity = 0;
};

// Removed files that may be the source.
class SourceList {
 public:
  void add_file(std::string_view path, const git::ObjectId& id, uint64_t size) {
    if (ids_.size() < kMaxComparedFileCount && byte_count_ + size <= kMaxComparedTotalBytes) {
      paths_.emplace_back(path);
      ids_.push_back(id);
      byte_count_ += size + path.size();
    }
  }

  bool is_empty() const { return ids_.empty(); }

  // Replaces `best` by each file that is more similar to `target`.
  void compare_files(const RevisionReader& revision, const git::ContentSignature& target,
                     RenameMatch& best) const {
    revision.prefetch_blobs(ids_);
    for (size_t index = 0; index < ids_.size(); ++index) {
      CancellationCheck::throw_if_cancelled();
      const double similarity = target.compute_similarity(
          git::ContentSignature(revision.get_objects().read(ids_[index], git::ObjectType::blob)));
      if (similarity >= kMinSimilarity && similarity > best.similarity) {
        best = {paths_[index], similarity};
      }
    }
  }

 private:
  std::vector<std::string> paths_;
  std::vector<git::ObjectId> ids_;
  uint64_t byte_count_ = 0;
};

}  // namespace

std::optional<std::string> find_rename_source(const RevisionReader& revision,
                                              graph::CommitPosition parent,
                                              graph::CommitPosition commit, std::string_view path,
                                              const git::PathEntry& version) {
  if (version.mode == git::kModeTree) {
    return std::nullopt;
  }
  const std::string_view name = path.substr(path.rfind('/') + 1);
  const uint64_t size = is_regular_file(version.mode) ? revision.get_blob_info(version.id).size : 0;
  std::optional<std::string> equal_file;
  bool has_equal_namesake = false;
  SourceList namesakes;
  SourceList others;
  const auto visit_change = [&](const git::TreeChange& change) {
    const git::TreeEntry* const removed = change.old_entry;
    if (removed == nullptr || has_equal_namesake) {
      return false;
    }
    if (change.is_tree()) {
      CancellationCheck::throw_if_cancelled();
      return true;
    }
    const bool are_files = is_regular_file(removed->mode) && is_regular_file(version.mode);
    if (change.new_entry != nullptr || (!are_files && removed->mode != version.mode)) {
      return false;
    }
    if (removed->id == version.id) {
      has_equal_namesake = removed->name == name;
      if (!equal_file || has_equal_namesake) {
        equal_file = change.path;
      }
    } else if (!equal_file && are_files && size > 0 && size <= kMaxComparedFileBytes) {
      // Files whose sizes differ by more than half cannot have half of their bytes in common.
      if (const uint64_t old_size = revision.get_blob_info(removed->id).size;
          old_size <= 2 * size && size <= 2 * old_size) {
        (removed->name == name ? namesakes : others).add_file(change.path, removed->id, old_size);
      }
    }
    return false;
  };
  const auto get_tree = [&](graph::CommitPosition position) {
    return revision.get_reader().get_id(
        revision.get_history().get_graph().get_record(position).tree);
  };
  git::diff_trees(revision.get_objects(), get_tree(parent), get_tree(commit), visit_change);
  if (equal_file || (namesakes.is_empty() && others.is_empty())) {
    return equal_file;
  }
  const git::ContentSignature target(
      revision.get_objects().read(version.id, git::ObjectType::blob));
  RenameMatch best;
  namesakes.compare_files(revision, target, best);
  if (best.similarity < kMinNamesakeSimilarity) {
    others.compare_files(revision, target, best);
  }
  return best.path;
}

}  // namespace weir::server
