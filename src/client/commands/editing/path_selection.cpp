#include "client/commands/editing/path_selection.h"

#include <ranges>

#include "client/store/path_resolver.h"
#include "client/store/paths.h"
#include "git/object_walk.h"
#include "platform/directory.h"
#include "platform/file_names.h"
#include "util/algorithm.h"

namespace weir::client {
namespace {

// Returns `path`, each directory above it, and the root.
std::vector<std::string_view> list_enclosing_paths(std::string_view path) {
  std::vector<std::string_view> paths = {path};
  while (!paths.back().empty()) {
    paths.push_back(strip_trailing_slash(get_parent_prefix(paths.back())));
  }
  return paths;
}

bool is_match(const Glob& glob, std::string_view path) {
  return glob.get_pattern() == path || glob.matches(path);
}

}  // namespace

PathSelection::PathSelection(LocalRepository& repository, ObjectFetcher& fetcher,
                             const std::vector<std::string>& patterns) {
  const FetchingReader objects(repository, fetcher);
  const Directory root = Directory::open_root(repository.get_directory().work_tree);
  const std::optional<git::ObjectId> head = repository.read_head().commit;
  PathResolver head_tree(objects, head ? git::peel_to_tree(objects, *head) : git::ObjectId());
  for (const std::string& pattern : patterns) {
    if (!pattern.empty() && !root.get_status_below(pattern) && !head_tree.find_entry(pattern)) {
      absent_patterns_.insert(pattern);
    }
    if (has_wildcard(pattern) && absent_patterns_.contains(pattern)) {
      globs_.emplace_back(fetcher, pattern);
    } else {
      literals_.emplace(fold_path_case(pattern), pattern);
    }
  }
}

bool PathSelection::contains(std::string_view path) const {
  return std::ranges::any_of(
             list_enclosing_paths(path),
             [&](std::string_view name) { return literals_.contains(fold_path_case(name)); }) ||
         std::ranges::any_of(globs_, [&](const Glob& glob) { return is_match(glob, path); });
}

std::vector<std::string> PathSelection::list_roots() const {
  std::vector<std::string> roots;
  std::ranges::copy(std::views::values(literals_), std::back_inserter(roots));
  std::ranges::transform(globs_, std::back_inserter(roots), &Glob::get_directory);
  sort_and_deduplicate(roots);
  return roots;
}

std::vector<std::string> PathSelection::list_unmatched_patterns(
    const std::vector<std::string>& paths) const {
  auto literals = literals_;
  std::vector<Glob> globs = globs_;
  for (const std::string& path : paths) {
    for (const std::string_view name : list_enclosing_paths(path)) {
      literals.erase(fold_path_case(name));
    }
    std::erase_if(globs, [&](const Glob& glob) { return is_match(glob, path); });
  }
  std::vector<std::string> patterns;
  std::ranges::transform(globs, std::back_inserter(patterns), &Glob::get_pattern);
  std::ranges::copy(std::views::values(literals), std::back_inserter(patterns));
  return patterns;
}

void PathSelection::check_patterns_exist(const std::vector<std::string>& paths,
                                         std::string_view consequence) const {
  std::vector<std::string> patterns = list_unmatched_patterns(paths);
  std::erase_if(patterns,
                [&](const std::string& text) { return !absent_patterns_.contains(text); });
  if (!patterns.empty()) {
    throw Error(ErrorCode::not_found, "{}: these match no changed file:{}", consequence,
                format_list(patterns));
  }
}

}  // namespace weir::client
