#pragma once

#include <map>
#include <set>

#include "client/commands/lock_patterns.h"

namespace weir::client {

// The files, directories and globs that a user has named, as paths from the root.
class PathSelection {
 public:
  // A pattern is a glob only if it has a wildcard, and no entry of HEAD or of the working tree has
  // that name. So a name with brackets keeps its meaning once its file is gone.
  PathSelection(LocalRepository& repository, ObjectFetcher& fetcher,
                const std::vector<std::string>& patterns);

  bool contains(std::string_view path) const;
  // Literal paths at or below which every selected file is. "" is the root.
  std::vector<std::string> list_roots() const;
  // The patterns that select none of `paths`.
  std::vector<std::string> list_unmatched_patterns(const std::vector<std::string>& paths) const;
  // Throws not_found, with `consequence` in the message, for those of them that name no entry.
  void check_patterns_exist(const std::vector<std::string>& paths,
                            std::string_view consequence) const;

 private:
  std::map<std::string, std::string> literals_;  // By their fold_path_case().
  std::vector<Glob> globs_;
  std::set<std::string> absent_patterns_;
};

}  // namespace weir::client
