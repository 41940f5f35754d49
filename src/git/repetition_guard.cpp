#include "git/repetition_guard.h"

#include <absl/container/flat_hash_map.h>

#include "git/ancestor_memory.h"
#include "git/tree.h"
#include "util/error.h"

namespace weir::git {
namespace {

// About 30,000 entries.
constexpr uint64_t kMaxUncheckedRepeatedBytes = kMebibyte;

class RepetitionCounter {
 public:
  explicit RepetitionCounter(const ObjectSource& reader) : reader_(reader) {}

  // Returns the number of paths below `tree`.
  uint64_t count_paths(const ObjectId& tree, size_t depth) {
    if (const auto known = path_counts_.find(tree); known != path_counts_.end()) {
      repeated_path_count_ += known->second;
      if (repeated_path_count_ > kMaxRepeatedPathCount) {
        throw Error(ErrorCode::limit_exceeded,
                    "the tree has more than {} paths in repeated directories, such as tree {}",
                    kMaxRepeatedPathCount, tree);
      }
      return known->second;
    }
    check_tree_depth(depth);
    uint64_t path_count = 0;
    const std::optional<Object> object = reader_.try_read(tree);
    if (object && object->type == ObjectType::tree) {
      ancestor_memory_.enter_directory(depth, object->data.size());
      for (const TreeEntry& entry : TreeView(reader_.get_algorithm(), object->data)) {
        path_count += 1 + (entry.is_tree() ? count_paths(entry.id, depth + 1) : 0);
      }
    }
    path_counts_.emplace(tree, path_count);
    return path_count;
  }

 private:
  const ObjectSource& reader_;
  absl::flat_hash_map<ObjectId, uint64_t> path_counts_;
  uint64_t repeated_path_count_ = 0;
  AncestorMemory ancestor_memory_;
};

}  // namespace

void RepetitionGuard::record_visit(const ObjectId& tree, size_t content_size) {
  const std::scoped_lock lock(mutex_);
  if (!has_checked_roots_ && !visited_trees_.insert(tree).second) {
    repeated_bytes_ += content_size;
  }
  if (repeated_bytes_ > kMaxUncheckedRepeatedBytes && !std::exchange(has_checked_roots_, true)) {
    try {
      for (const ObjectId& root : roots_) {
        if (!root.is_zero()) {
          RepetitionCounter(reader_).count_paths(root, 0);
        }
      }
    } catch (const Error&) {
      refusal_ = std::current_exception();
    }
  }
  if (refusal_) {
    std::rethrow_exception(refusal_);
  }
}

}  // namespace weir::git
