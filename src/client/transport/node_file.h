// The files that remember nodes between commands. They are caches: a file that is absent, damaged
// or unwritable is ignored.

#pragma once

#include <vector>

#include "util/file.h"

namespace weir::client {

// A workspace's node file lists the nodes behind one URL, and is ignored for any other.
std::vector<std::string> read_node_file(const Path& path, std::string_view repository_url);

// Does nothing if the file already has this content.
void write_node_file(const Path& path, std::string_view repository_url,
                     const std::vector<std::string>& node_urls);

// A user's cluster file lists the nodes of the most recently changed clusters. Returns those of the
// cluster that has a node at `node_url`, or none.
std::vector<std::string> read_cluster_file(const Path& path, std::string_view node_url);

// Records a cluster, in place of those that share a node with it.
void update_cluster_file(const Path& path, const std::vector<std::string>& node_urls);

}  // namespace weir::client
