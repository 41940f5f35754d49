// The changed lines of one file. libgit2 computes them.

#pragma once

#include <nlohmann/json.hpp>

#include "server/browse/revision_reader.h"

namespace weir::server {

// Compares the file at `path` with that of `base_tree`, which is zero for no tree. An absent file
// is empty. Throws not_found if neither tree has a file there.
nlohmann::json describe_file_diff(const RevisionReader& revision, const git::ObjectId& base_tree,
                                  std::string_view path);

}  // namespace weir::server
