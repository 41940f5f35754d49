#include "git/tree_diff.h"

#include "git/ancestor_memory.h"
#include "git/repetition_guard.h"

namespace weir::git {
namespace {

// Returns the size of some whole entries at the start of both trees that are equal. Consecutive
// versions of a tree differ in few entries, and finding where an entry ends is several times
// cheaper than parsing it.
size_t measure_equal_entries(size_t hash_size, ByteView old_content, ByteView new_content) {
  if (old_content == new_content) {
    return old_content.size();
  }
  const size_t limit = std::min(old_content.size(), new_content.size());
  size_t equal_size = 0;
  const auto skip_equal_blocks = [&](size_t block_size) {
    while (equal_size + block_size <= limit &&
           std::memcmp(&old_content[equal_size], &new_content[equal_size], block_size) == 0) {
      equal_size += block_size;
    }
  };
  skip_equal_blocks(256);
  skip_equal_blocks(8);
  size_t entries_size = 0;
  while (true) {
    const size_t name_end = old_content.find('\0', entries_size);
    if (name_end == ByteView::npos || name_end + hash_size >= equal_size) {
      return entries_size;
    }
    entries_size = name_end + 1 + hash_size;
  }
}

class RecursiveDiffer {
 public:
  RecursiveDiffer(const ObjectSource& reader, RepetitionGuard& guard, TreeChangeVisitor visit)
      : reader_(reader), guard_(guard), visit_(visit) {}

  void diff(const ObjectId& old_tree, const ObjectId& new_tree, size_t depth) {
    check_tree_depth(depth);
    check_directory_path(path_);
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
    const Bytes old_content = read_tree(old_tree);
    const Bytes new_content = read_tree(new_tree);
    ancestor_memory_.enter_directory(depth, old_content.size() + new_content.size());
    diff_tree_entries(reader_.get_algorithm(), old_content, new_content, visit_entry);
  }

 private:
  static ObjectId get_id(const TreeEntry* entry) {
    return entry != nullptr ? entry->id : ObjectId();
  }

  Bytes read_tree(const ObjectId& id) const {
    if (id.is_zero()) {
      return {};
    }
    Bytes content = reader_.read(id, ObjectType::tree);
    guard_.record_visit(id, content.size());
    return content;
  }

  const ObjectSource& reader_;
  RepetitionGuard& guard_;
  TreeChangeVisitor visit_;
  std::string path_;
  AncestorMemory ancestor_memory_;
};

}  // namespace

void diff_tree_entries(HashAlgorithm algorithm, ByteView old_content, ByteView new_content,
                       EntryChangeVisitor visit) {
  while (!old_content.empty() && !new_content.empty()) {
    const size_t equal_size =
        measure_equal_entries(get_hash_size(algorithm), old_content, new_content);
    old_content.remove_prefix(equal_size);
    new_content.remove_prefix(equal_size);
    if (old_content.empty() || new_content.empty()) {
      break;
    }
    ByteView old_rest = old_content;
    const TreeEntry old_entry = take_tree_entry(algorithm, old_rest);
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

void diff_trees(const ObjectSource& reader, const ObjectId& old_tree, const ObjectId& new_tree,
                TreeChangeVisitor visit) {
  if (old_tree != new_tree) {
    RepetitionGuard guard(reader, {old_tree, new_tree});
    RecursiveDiffer(reader, guard, visit).diff(old_tree, new_tree, 0);
  }
}

}  // namespace weir::git
