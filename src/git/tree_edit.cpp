#include "git/tree_edit.h"

#include <absl/container/btree_map.h>

#include "git/tree_diff.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::git {
namespace {

using Edits = std::ranges::subrange<TreeEdits::const_iterator>;

// The file and the directory of one name.
struct NameSlot {
  std::optional<PathEntry> file;
  ObjectId directory;  // Zero if there is none.
};

// Every path of `edits` starts with `prefix`. A zero id stands for an absent or empty directory.
ObjectId edit_directory(ObjectOverlay& objects, const ObjectId& tree, const std::string& prefix,
                        Edits edits) {
  check_tree_depth(std::ranges::count(prefix, '/'));
  const bool is_empty = tree.is_zero() || tree == get_empty_tree_id(objects.get_algorithm());
  const Bytes content = is_empty ? Bytes() : objects.read(tree, ObjectType::tree);
  absl::btree_map<std::string_view, NameSlot> slots;
  for (const TreeEntry& entry : TreeView(objects.get_algorithm(), content)) {
    if (entry.is_tree()) {
      slots[entry.name].directory = entry.id;
    } else {
      slots[entry.name].file = {entry.mode, entry.id};
    }
  }
  for (auto edit = edits.begin(); edit != edits.end();) {
    const std::string_view rest = std::string_view(edit->first).substr(prefix.size());
    const std::string_view name = rest.substr(0, rest.find('/'));
    NameSlot& slot = slots[name];
    if (name == rest) {
      slot.file = (edit++)->second;
      continue;
    }
    const std::string child_prefix = fmt::format("{}{}/", prefix, name);
    const auto end = std::find_if_not(edit, edits.end(), [&](const auto& other) {
      return other.first.starts_with(child_prefix);
    });
    slot.directory = edit_directory(objects, slot.directory, child_prefix, {edit, end});
    edit = end;
  }
  std::vector<TreeEntry> entries;
  for (const auto& [name, slot] : slots) {
    if (slot.file && !slot.directory.is_zero()) {
      throw Error(ErrorCode::conflict,
                  "{} would be both a file and a directory; name it as a whole",
                  quote_text(prefix + std::string(name)));
    }
    if (slot.file) {
      entries.push_back({slot.file->mode, name, slot.file->id});
    } else if (!slot.directory.is_zero()) {
      entries.push_back({kModeTree, name, slot.directory});
    }
  }
  return entries.empty() ? ObjectId(objects.get_algorithm())
                         : objects.add_object(ObjectType::tree, build_tree(std::move(entries)));
}

}  // namespace

ObjectId edit_tree(ObjectOverlay& objects, const ObjectId& tree, const TreeEdits& edits) {
  const ObjectId result = edit_directory(objects, tree, "", edits);
  return result.is_zero() ? objects.add_object(ObjectType::tree, {}) : result;
}

TreeEdits list_tree_edits(const ObjectSource& objects, const ObjectId& old_tree,
                          const ObjectId& new_tree) {
  TreeEdits edits;
  diff_trees(objects, old_tree, new_tree, [&](const TreeChange& change) {
    if (!change.is_tree()) {
      const TreeEntry* entry = change.new_entry;
      edits[std::string(change.path)] =
          entry == nullptr ? std::nullopt : std::optional(PathEntry{entry->mode, entry->id});
    }
    return true;
  });
  return edits;
}

}  // namespace weir::git
