// Turns the paths and globs that a user gives to a lock command into files.

#pragma once

#include "client/fetch/object_fetcher.h"

namespace weir::client {

// Replaces each of `patterns` that is no file's name by the files of HEAD or the index that it
// matches as a glob. Throws not_found if there is none, unless `allows_new_files`.
std::vector<std::string> expand_lock_patterns(LocalRepository& repository, ObjectFetcher& fetcher,
                                              const std::vector<std::string>& patterns,
                                              bool allows_new_files);

bool is_glob(std::string_view pattern);
// Whether it has '*' or '?', which Windows allows in no name. Brackets alone may be part of one.
bool has_wildcard(std::string_view pattern);

// A pattern from the root. Its leading directories that exist, in the working tree or in HEAD, are
// literal whatever characters their names have.
class Glob {
 public:
  Glob(ObjectFetcher& fetcher, std::string pattern);

  const std::string& get_pattern() const { return pattern_; }
  // Every match is below it. Empty for the root.
  std::string get_directory() const;
  // The pattern from that directory on.
  std::string_view get_remainder() const { return std::string_view(pattern_).substr(prefix_size_); }
  bool matches(std::string_view path) const;

 private:
  std::string pattern_;
  size_t prefix_size_ = 0;  // Of the literal directories, with their last '/'.
};

}  // namespace weir::client
