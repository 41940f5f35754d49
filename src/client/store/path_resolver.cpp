#include "client/store/path_resolver.h"

#include "client/store/paths.h"
#include "git/tree.h"

namespace weir::client {

std::optional<git::PathEntry> PathResolver::find_entry(std::string_view path) {
  if (path.empty()) {
    return git::PathEntry{git::kModeTree, root_};
  }
  const auto parent = find_entry(strip_trailing_slash(get_parent_prefix(path)));
  if (!parent || parent->mode != git::kModeTree) {
    return std::nullopt;
  }
  const auto [tree, is_new] = trees_.try_emplace(parent->id);
  if (is_new && !parent->id.is_zero() &&
      parent->id != git::get_empty_tree_id(objects_.get_algorithm())) {
    const Bytes content = objects_.read(parent->id, git::ObjectType::tree);
    for (const git::TreeEntry& entry : git::TreeView(objects_.get_algorithm(), content)) {
      tree->second.emplace(entry.name, git::PathEntry{entry.mode, entry.id});
    }
  }
  const auto entry = tree->second.find(std::string(get_base_name(path)));
  return entry != tree->second.end() ? std::optional(entry->second) : std::nullopt;
}

std::optional<git::PathEntry> PathResolver::find_leaf(std::string_view path) {
  const std::optional<git::PathEntry> entry = find_entry(path);
  return entry && entry->mode != git::kModeTree ? entry : std::nullopt;
}

}  // namespace weir::client
