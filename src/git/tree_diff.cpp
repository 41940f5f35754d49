#include "git/tree_diff.h"

#include "util/error.h"

namespace weir::git {
namespace {

class TreeDiffer {
 public:
  TreeDiffer(const ObjectReader& reader, TreeChangeVisitor visit)
      : reader_(reader), visit_(visit) {}

  void diff(const ObjectId& old_tree, const ObjectId& new_tree, size_t depth) {
    if (depth > kMaxTreeDepth) {
      throw Error(ErrorCode::limit_exceeded, "trees nest deeper than {} levels", kMaxTreeDepth);
    }
    const size_t directory_size = path_.size();
    const auto visit_entry = [&](const TreeEntry* old_entry, const TreeEntry* new_entry) {
      path_.resize(directory_size);
      path_.append((new_entry != nullptr ? new_entry : old_entry)->name);
      const TreeChange change{path_, old_entry, new_entry};
      if (visit_(change) && change.is_tree()) {
        path_.push_back('/');
        diff(get_id(old_entry), get_id(new_entry), depth + 1);
      }
    };
    diff_tree_entries(reader_.get_algorithm(), read_tree(old_tree), read_tree(new_tree),
                      visit_entry);
  }

 private:
  static ObjectId get_id(const TreeEntry* entry) {
    return entry != nullptr ? entry->id : ObjectId();
  }

  Bytes read_tree(const ObjectId& id) const {
    return id.is_zero() ? Bytes() : reader_.read(id, ObjectType::tree);
  }

  const ObjectReader& reader_;
  TreeChangeVisitor visit_;
  std::string path_;
};

}  // namespace

void diff_tree_entries(HashAlgorithm algorithm, ByteView old_content, ByteView new_content,
                       EntryChangeVisitor visit) {
  while (!old_content.empty() && !new_content.empty()) {
    ByteView old_rest = old_content;
    const TreeEntry old_entry = take_tree_entry(algorithm, old_rest);
    const size_t old_entry_size = old_content.size() - old_rest.size();
    if (new_content.starts_with(old_content.substr(0, old_entry_size))) {
      old_content = old_rest;
      new_content.remove_prefix(old_entry_size);
      continue;
    }
    ByteView new_rest = new_content;
    const TreeEntry new_entry = take_tree_entry(algorithm, new_rest);
    const auto order = compare_tree_entries(old_entry, new_entry);
    if (old_entry != new_entry) {
      visit(order <= 0 ? &old_entry : nullptr, order >= 0 ? &new_entry : nullptr);
    }
    old_content = order <= 0 ? old_rest : old_content;
    new_content = order >= 0 ? new_rest : new_content;
  }
  for (const TreeEntry& entry : TreeView(algorithm, old_content)) {
    visit(&entry, nullptr);
  }
  for (const TreeEntry& entry : TreeView(algorithm, new_content)) {
    visit(nullptr, &entry);
  }
}

void diff_trees(const ObjectReader& reader, const ObjectId& old_tree, const ObjectId& new_tree,
                TreeChangeVisitor visit) {
  if (old_tree != new_tree) {
    TreeDiffer(reader, visit).diff(old_tree, new_tree, 0);
  }
}

}  // namespace weir::git
