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

// The directory of `glob` before its first special character. Empty for the root.
std::string get_literal_directory(const std::string& glob);

}  // namespace weir::client
