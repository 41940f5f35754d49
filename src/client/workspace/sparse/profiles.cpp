#include "client/workspace/sparse/profiles.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "client/store/paths.h"
#include "git/tree.h"
#include "util/error.h"
#include "util/suggestion.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Looks up directories and reads each tree once.
class DirectoryFinder {
 public:
  DirectoryFinder(const git::ObjectSource& objects, const git::ObjectId& root) : objects_(objects) {
    unread_trees_.emplace("", root);
  }

  // Returns nullopt if `path` is a directory.
  std::optional<std::string> describe_if_missing(const std::string& path) {
    for (size_t start = 0; start < path.size();) {
      const size_t end = std::min(path.find('/', start), path.size());
      const std::vector<std::string>& siblings = list_subdirectories(path.substr(0, start));
      if (!std::ranges::binary_search(siblings, path.substr(0, end))) {
        return quote_text(path) + suggest_name(path.substr(0, end), siblings);
      }
      start = end + 1;
    }
    return std::nullopt;
  }

 private:
  // Returns sorted full paths. The parent of `prefix` has been listed.
  const std::vector<std::string>& list_subdirectories(const std::string& prefix) {
    std::vector<std::string>& paths = subdirectories_[prefix];
    if (const auto tree = unread_trees_.extract(prefix)) {
      const Bytes content = objects_.read(tree.mapped(), git::ObjectType::tree);
      for (const git::TreeEntry& entry : git::TreeView(objects_.get_algorithm(), content)) {
        if (entry.is_tree()) {
          paths.push_back(prefix + std::string(entry.name));
          unread_trees_.emplace(paths.back() + '/', entry.id);
        }
      }
      std::ranges::sort(paths);
    }
    return paths;
  }

  const git::ObjectSource& objects_;
  absl::flat_hash_map<std::string, git::ObjectId> unread_trees_;
  absl::flat_hash_map<std::string, std::vector<std::string>> subdirectories_;
};

}  // namespace

git::SparseProfile ProfileCatalog::resolve_or_keep(const SparseState& state,
                                                   Progress* progress) const {
  try {
    return resolve(state.selection);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found && error.get_code() != ErrorCode::invalid_input) {
      throw;
    }
    if (progress != nullptr) {
      progress->warn(fmt::format("keeping the current directories: {}", error.what()));
    }
    return state.cone;
  }
}

std::vector<std::string> ProfileCatalog::describe_missing_directories(
    const git::SparseProfile& cone) const {
  DirectoryFinder finder(objects_, tree_);
  std::vector<std::string> descriptions;
  for (const std::string& path : cone.get_directories()) {
    if (std::optional<std::string> description = finder.describe_if_missing(path)) {
      descriptions.push_back(std::move(*description));
    }
  }
  return descriptions;
}

void ProfileCatalog::warn_of_missing_directories(const git::SparseProfile& cone,
                                                 Progress& progress) const {
  if (const auto missing = describe_missing_directories(cone); !missing.empty()) {
    progress.warn("the commit does not have these directories:" + format_list(missing));
  }
}

}  // namespace weir::client
