// The files that remember nodes between commands. They are caches: a file that is absent, damaged
// or unwritable is ignored.

#pragma once

#include <vector>

#include "platform/file.h"
#include "wire/history_identity.h"

namespace weir::client {

struct RememberedSite {
  std::string name;               // Empty if the client is in no site.
  std::vector<std::string> urls;  // Of wire::kSiteNodesHeader.
  int64_t failure_time = 0;       // SiteNodes::get_failure_time().
};

struct RememberedNodes {
  std::vector<std::string> urls;
  std::vector<std::string> near_urls;
  int64_t unix_time = 0;                         // When both were learned.
  std::optional<wire::HistoryIdentity> history;  // Of the node that gave the list.
  RememberedSite site;
};

// A workspace's node file lists the nodes behind one URL, and is ignored for any other.
RememberedNodes read_node_file(const Path& path, std::string_view repository_url);

void write_node_file(const Path& path, std::string_view repository_url,
                     const RememberedNodes& nodes);

// A user's cluster file has the node lists of the most recently changed clusters. A list counts
// only for the entry node that gave it: any server can claim another's node as its own, and would
// then receive that node's token.
std::vector<std::string> read_cluster_file(const Path& path, std::string_view entry_url);

void update_cluster_file(const Path& path, std::string_view entry_url,
                         const std::vector<std::string>& node_urls);

}  // namespace weir::client
