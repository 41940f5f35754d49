#include "client/virtual/tree_comparison.h"

#include <sys/stat.h>

#include "client/store/paths.h"
#include "client/workspace/attributes/attributes.h"
#include "client/workspace/index/directory_listing.h"
#include "platform/threads.h"

namespace weir::client {
namespace {

constexpr size_t kDirectoriesPerThread = 64;
constexpr size_t kMaxComparedDirectories = 4'000'000;

struct DirectoryPair {
  std::string prefix;
  git::ObjectId old_tree;
  git::ObjectId new_tree;
};

struct DirectoryResult {
  TreeComparison comparison;
  std::vector<DirectoryPair> children;
};

Bytes read_tree(const git::ObjectSource& objects, const git::ObjectId& id) {
  const bool is_empty = id.is_zero() || id == git::get_empty_tree_id(objects.get_algorithm());
  return is_empty ? Bytes() : objects.read(id, git::ObjectType::tree);
}

template <typename Element>
void append_all(std::vector<Element>& output, std::vector<Element>& input) {
  std::ranges::move(input, std::back_inserter(output));
}

class TreeComparer {
 public:
  TreeComparer(const git::ObjectSource& objects, const git::SparseProfile& old_cone,
               const git::SparseProfile& new_cone, std::optional<NewFileVisitor> visit)
      : objects_(objects), old_cone_(old_cone), new_cone_(new_cone), visit_(visit) {}

  DirectoryResult compare_directory(const DirectoryPair& pair) const {
    DirectoryResult result;
    if (!pair.new_tree.is_zero()) {
      result.comparison.new_trees.push_back(pair.new_tree);
    }
    const Bytes old_content = read_tree(objects_, pair.old_tree);
    const Bytes new_content = read_tree(objects_, pair.new_tree);
    for (const MergedEntry& entry :
         merge_listings(objects_.get_algorithm(), pair.prefix, {}, old_content, new_content)) {
      if (entry.is_directory) {
        add_directory(pair.prefix, entry, result.children);
      } else {
        add_file(pair, entry, result.comparison);
      }
    }
    return result;
  }

 private:
  void add_directory(const std::string& prefix, const MergedEntry& entry,
                     std::vector<DirectoryPair>& children) const {
    if (entry.head == entry.target && is_cone_same_) {
      return;
    }
    const std::string path = prefix + std::string(entry.name);
    const git::Coverage old_coverage = old_cone_.get_coverage(path);
    const git::Coverage new_coverage = new_cone_.get_coverage(path);
    DirectoryPair child{
        path + '/',
        entry.head && old_coverage != git::Coverage::none ? entry.head->id : git::ObjectId(),
        entry.target && new_coverage != git::Coverage::none ? entry.target->id : git::ObjectId()};
    if (child.old_tree != child.new_tree || old_coverage == git::Coverage::partial ||
        new_coverage == git::Coverage::partial) {
      git::check_directory_path(child.prefix);
      children.push_back(std::move(child));
    }
  }

  void add_file(const DirectoryPair& pair, const MergedEntry& entry,
                TreeComparison& comparison) const {
    const bool is_regular = entry.target && S_ISREG(entry.target->mode);
    if (is_regular && entry.name == kAttributeFileName) {
      comparison.attribute_files.push_back(entry.target->id);
    }
    if (entry.head == entry.target) {
      return;
    }
    ++(entry.target ? comparison.written_count : comparison.removed_count);
    if (entry.name == kAttributeFileName && !pair.old_tree.is_zero() && !pair.new_tree.is_zero()) {
      comparison.attribute_change_paths.emplace_back(strip_trailing_slash(pair.prefix));
    }
    if (is_regular && entry.name == ".gitignore") {
      comparison.ignore_files.push_back(entry.target->id);
    }
    if (is_regular && visit_) {
      (*visit_)(pair.prefix + std::string(entry.name), entry.target->id);
    }
  }

  const git::ObjectSource& objects_;
  const git::SparseProfile& old_cone_;
  const git::SparseProfile& new_cone_;
  const bool is_cone_same_ = old_cone_ == new_cone_;
  const std::optional<NewFileVisitor> visit_;
};

}  // namespace

TreeComparison compare_trees(const git::ObjectSource& objects, const std::string& prefix,
                             const SelectedTree& old_tree, const SelectedTree& new_tree,
                             std::optional<NewFileVisitor> visit) {
  const TreeComparer comparer(objects, old_tree.cone, new_tree.cone, visit);
  TreeComparison total;
  std::vector<DirectoryPair> level = {{prefix, old_tree.id, new_tree.id}};
  for (size_t depth = 0; !level.empty(); ++depth) {
    git::check_tree_depth(depth);
    std::vector<DirectoryResult> results(level.size());
    run_on_threads(
        level.size(), choose_thread_count(level.size(), kDirectoriesPerThread),
        [&](size_t index) { results[index] = comparer.compare_directory(level[index]); });
    level.clear();
    for (auto& [comparison, children] : results) {
      total.written_count += comparison.written_count;
      total.removed_count += comparison.removed_count;
      append_all(total.new_trees, comparison.new_trees);
      append_all(total.attribute_files, comparison.attribute_files);
      append_all(total.ignore_files, comparison.ignore_files);
      append_all(total.attribute_change_paths, comparison.attribute_change_paths);
      append_all(level, children);
    }
    // A few trees that repeat each other can describe any number of directories.
    if (total.new_trees.size() + level.size() > kMaxComparedDirectories) {
      throw Error(ErrorCode::limit_exceeded, "a checkout changes more than {} directories",
                  kMaxComparedDirectories);
    }
  }
  return total;
}

}  // namespace weir::client
