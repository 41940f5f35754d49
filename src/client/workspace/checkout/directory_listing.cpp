#include "client/workspace/checkout/directory_listing.h"

#include <algorithm>

#include "git/object_check.h"
#include "util/text.h"

namespace weir::client {
namespace {

bool is_before(const git::TreeEntry& left, const git::TreeEntry& right) {
  return git::compare_tree_entries(left, right) < 0;
}

[[noreturn]] void reject_entry(std::string_view prefix, std::string_view name,
                               std::string_view cause) {
  throw Error(ErrorCode::invalid_input, "refusing to check out {}: {}",
              quote_text(std::string(prefix).append(name)), cause);
}

std::vector<git::TreeEntry> list_tree(git::HashAlgorithm algorithm, std::string_view prefix,
                                      ByteView tree) {
  std::vector<git::TreeEntry> entries;
  for (const git::TreeEntry& entry : git::TreeView(algorithm, tree)) {
    const git::TreeEntry file_of_same_name{.mode = git::kModeFile, .name = entry.name};
    if ((!entries.empty() && !is_before(entries.back(), entry)) ||
        (entry.is_tree() && std::ranges::binary_search(entries, file_of_same_name, is_before))) {
      reject_entry(prefix, entry.name, "its tree has unsorted or repeated names");
    }
    entries.push_back(entry);
  }
  return entries;
}

// Returns the child of the directory at `prefix` that is, or contains, `entry`.
git::TreeEntry get_child(std::string_view prefix, const IndexEntry& entry) {
  const std::string_view relative_path = std::string_view(entry.path).substr(prefix.size());
  const size_t separator = relative_path.find('/');
  return {.mode = separator == std::string_view::npos ? entry.mode : git::kModeTree,
          .name = relative_path.substr(0, separator)};
}

// Removes the first of `entries` and returns it if it has the position of `child`.
std::optional<git::PathEntry> take_if_equal(std::span<const git::TreeEntry>& entries,
                                            const git::TreeEntry& child) {
  if (entries.empty() || is_before(child, entries.front())) {
    return std::nullopt;
  }
  const git::PathEntry version{entries.front().mode, entries.front().id};
  entries = entries.subspan(1);
  return version;
}

// Removes and returns the leading entries that belong to `child`.
std::span<const IndexEntry> take_entries(std::span<const IndexEntry>& entries,
                                         std::string_view prefix, const git::TreeEntry& child) {
  if (entries.empty() || is_before(child, get_child(prefix, entries.front()))) {
    return {};
  }
  const std::string_view path = entries.front().path;
  const std::span<const IndexEntry> taken =
      child.is_tree()
          ? find_entries_below(entries, path.substr(0, prefix.size() + child.name.size() + 1))
          : entries.first(1);
  entries = entries.subspan(taken.size());
  return taken;
}

}  // namespace

std::vector<MergedEntry> merge_listings(git::HashAlgorithm algorithm, std::string_view prefix,
                                        std::span<const IndexEntry> index_entries,
                                        ByteView head_tree, ByteView target_tree) {
  git::check_tree_depth(std::ranges::count(prefix, '/'));
  git::check_directory_path(prefix);
  const std::vector<git::TreeEntry> head_entries = list_tree(algorithm, prefix, head_tree);
  const std::vector<git::TreeEntry> target_entries = list_tree(algorithm, prefix, target_tree);
  std::span head(head_entries);
  std::span target(target_entries);

  std::vector<MergedEntry> merged;
  merged.reserve(target.size());
  while (!index_entries.empty() || !head.empty() || !target.empty()) {
    std::optional<git::TreeEntry> child;
    for (const std::span<const git::TreeEntry> entries : {target, head}) {
      if (!entries.empty() && (!child || is_before(entries.front(), *child))) {
        child = entries.front();
      }
    }
    if (!index_entries.empty()) {
      const git::TreeEntry indexed = get_child(prefix, index_entries.front());
      child = child && !is_before(indexed, *child) ? *child : indexed;
    }
    // If the target has the name, `child` is the target's entry.
    if (!git::is_safe_entry_name(child->name, child->mode)) {
      reject_entry(prefix, child->name, "the name could leave the workspace or enter .git");
    }
    merged.push_back({.name = child->name,
                      .is_directory = child->is_tree(),
                      .index_entries = take_entries(index_entries, prefix, *child),
                      .head = take_if_equal(head, *child),
                      .target = take_if_equal(target, *child)});
  }
  return merged;
}

std::vector<IndexEntry> expand_sparse_directory(git::HashAlgorithm algorithm,
                                                std::string_view prefix, ByteView tree) {
  std::vector<IndexEntry> entries;
  for (const git::TreeEntry& entry : list_tree(algorithm, prefix, tree)) {
    if (entry.name.find('/') != std::string_view::npos) {
      reject_entry(prefix, entry.name, "the name contains '/'");
    }
    entries.push_back(
        {.path = fmt::format("{}{}{}", prefix, entry.name, entry.is_tree() ? "/" : ""),
         .id = entry.id,
         .mode = entry.mode,
         .skips_worktree = true});
  }
  return entries;
}

}  // namespace weir::client
