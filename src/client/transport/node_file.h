// The file that remembers a cluster's nodes between commands. It is a cache: a file that is absent,
// damaged, unwritable or about another repository URL is ignored.

#pragma once

#include <vector>

#include "util/file.h"

namespace weir::client {

std::vector<std::string> read_node_file(const Path& path, std::string_view repository_url);

// Does nothing if the file already has this content.
void write_node_file(const Path& path, std::string_view repository_url,
                     const std::vector<std::string>& node_urls);

}  // namespace weir::client
