#include "server/locks/lock_paths.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "git/tree_diff.h"
#include "server/checks/portable_names.h"
#include "util/text.h"

namespace weir::server {
namespace {

void check_syntax(const std::string& path) {
  bool is_valid = path.size() <= kMaxLockPathBytes && path.find('\0') == std::string::npos;
  for (const absl::string_view name : absl::StrSplit(path, '/')) {
    is_valid = is_valid && !name.empty() && name != "." && name != "..";
  }
  if (!is_valid) {
    throw Error(ErrorCode::invalid_input,
                "cannot lock {}: a path is relative to the repository's root, has no empty, '.' or "
                "'..' component, and has at most {} bytes",
                quote_text(path), kMaxLockPathBytes);
  }
}

bool is_windows_path(std::string_view path) {
  return path.find('\\') != std::string_view::npos ||
         (path.size() > 1 && absl::ascii_isalpha(path[0]) && path[1] == ':');
}

// The entries of the directories that lead to some paths.
struct Listing {
  absl::flat_hash_set<std::string> paths;
  absl::flat_hash_map<std::string, std::string> paths_by_folded_path;
};

Listing list_directories(const git::ObjectSource& objects, const git::ObjectId& tree,
                         const PathSet& paths) {
  Listing listing;
  git::diff_trees(
      objects, git::ObjectId(objects.get_algorithm()), tree, [&](const git::TreeChange& change) {
        if (change.is_tree() && paths.contains(change.path)) {
          throw Error(ErrorCode::invalid_input, "cannot lock {}: it is a directory; name its files",
                      quote_text(change.path));
        }
        listing.paths.emplace(change.path);
        listing.paths_by_folded_path.emplace(fold_name(change.path), change.path);
        return change.is_tree() && is_selected(paths, change.path, true);
      });
  return listing;
}

// `listing` lacks `path`. A name that `own_listing` has passes, since it may have been renamed
// there.
void check_spelling(const Listing& listing, const Listing& own_listing, const std::string& path) {
  if (is_windows_path(path)) {
    throw Error(ErrorCode::invalid_input,
                "cannot lock {}: a path starts at the repository's root, and has '/' between names",
                quote_text(path));
  }
  size_t end = path.find('/');
  while (listing.paths.contains(path.substr(0, end))) {
    end = path.find('/', end + 1);
  }
  if (const auto other = listing.paths_by_folded_path.find(fold_name(path.substr(0, end)));
      other != listing.paths_by_folded_path.end() &&
      !own_listing.paths.contains(path.substr(0, end))) {
    throw Error(ErrorCode::invalid_input, "cannot lock {}: the repository spells {} as {}",
                quote_text(path), quote_text(path.substr(0, end)), quote_text(other->second));
  }
}

}  // namespace

void check_lock_paths(const git::ObjectSource& objects, const git::ObjectId& tree,
                      std::span<const git::ObjectId> other_trees, const PathSet& paths) {
  for (const std::string& path : paths) {
    check_syntax(path);
  }
  const Listing listing = list_directories(objects, tree, paths);
  PathSet new_paths;
  for (const std::string& path : paths) {
    if (!listing.paths.contains(path)) {
      check_spelling(listing, listing, path);
      new_paths.insert(path);
    }
  }
  if (new_paths.empty()) {
    return;
  }
  for (const git::ObjectId& other_tree : other_trees) {
    const Listing other_listing = list_directories(objects, other_tree, new_paths);
    for (const std::string& path : new_paths) {
      if (!other_listing.paths.contains(path)) {
        check_spelling(other_listing, listing, path);
      }
    }
  }
}

}  // namespace weir::server
