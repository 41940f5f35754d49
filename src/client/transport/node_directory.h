// Knows where a repository is: the node in its URL, the cluster's other nodes, and redirects.
//
// Safety argument. The nodes belong to one history, and a node of any other refuses each request.
// The history changes only if the node in the URL shows another, or if any node shows a later
// recovery of the same cluster. The nodes and their file are then replaced before the response is
// used, and a process that has not noticed does not overwrite that file.

#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "client/transport/node_file.h"
#include "client/transport/node_set.h"
#include "client/transport/site_nodes.h"
#include "net/http.h"
#include "platform/file.h"

namespace weir::client {

struct NodeDirectoryOptions {
  // A file that remembers the cluster's nodes, so that a later command survives the loss of the
  // node in its URL. Empty keeps them in memory only.
  Path node_file;
  bool updates_node_file = true;
  // The user's file of clusters, which does the same for a clone. Empty uses none.
  Path cluster_file;
  // The node URLs of clusters that the user has configured. The one with the URL's node applies.
  std::vector<std::vector<std::string>> configured_clusters;
};

// Returns the nodes that `node_file` has for the cluster at `url`, or none.
std::vector<std::string> read_remembered_nodes(const Path& node_file, std::string_view url);

enum class ResponseKind : uint8_t { refs, node_list, other };

// A node's URL is SCHEME://HOST:PORT, and for the *entry node*, which the repository's URL names,
// also the path prefix of a proxy. Thread-safe.
class NodeDirectory {
 public:
  // `url` is SCHEME://HOST:PORT[/PREFIX]/NAME[.git]. Throws invalid_input.
  NodeDirectory(std::string_view url, NodeDirectoryOptions options);

  NodeSet& get_nodes() { return nodes_; }
  NodeIndex get_entry_node() const;
  std::string get_repository_url(NodeIndex node) const;

  // Learns the current nodes, and which of them are near, unless that was done recently or is being
  // done. While it knows earlier distances, the first call and a busy cluster only use those.
  // `download_urls` asks any known node for the list.
  void refresh(absl::FunctionRef<std::vector<std::string>()> download_urls);
  // Makes `url` the repository's URL, and removes the nodes of the old one. Throws invalid_input if
  // that would drop TLS.
  void follow_redirect(std::string_view url);
  // Returns the history that a request to `node` must require. The entry node may serve any.
  std::optional<wire::HistoryIdentity> find_required_history(NodeIndex node) const;
  // Takes note of a successful response of `node`. Returns false if its content must not be used.
  bool accept_response(NodeIndex node, ResponseKind kind, const wire::HistoryIdentity& history);

  // Takes the site from the headers of a successful response. If the client has moved to another,
  // it forgets the old site's nodes, and the next refresh() is due.
  void record_site(NodeIndex node, ResponseKind kind, const net::Headers& headers);
  // `node` was unreachable, silent or unavailable.
  void record_failure(NodeIndex node);
  // Lets this process read from other sites, if `node` is in its own and has answered wrongly.
  void leave_site(NodeIndex node);
  SiteNodes get_site_nodes() const;

 private:
  // These require `mutex_`.
  std::vector<NodeIndex> find_nodes(const std::vector<std::string>& urls) const;
  void set_site(const RememberedSite& site);
  void save_site_failure_time(int64_t previous_time) const;

  // Returns the site of the latest node list, and makes its nodes the near ones.
  RememberedSite apply_listed_site();
  void set_url(std::string_view url);
  void switch_history(NodeIndex node, const wire::HistoryIdentity& history);  // Requires `mutex_`.
  void apply_remembered_distances();                                          // Requires `mutex_`.
  // Returns the URLs of the near nodes.
  std::vector<std::string> measure_distances();
  std::vector<std::string> select_usable_urls(const std::vector<std::string>& urls) const;
  std::vector<std::string> ask_remembered_cluster(
      absl::FunctionRef<std::vector<std::string>()> download_urls);
  void remember_nodes(const RememberedNodes& nodes, bool has_new_node) const;
  void update_node_file(const RememberedNodes& nodes) const;  // Requires `mutex_`.

  const NodeDirectoryOptions options_;
  NodeSet nodes_;
  RememberedNodes remembered_;  // Constant after construction.
  std::atomic<bool> has_distances_ = false;

  mutable std::mutex mutex_;
  NodeIndex entry_node_ = 0;  // Only a redirect changes it.
  std::string repository_path_;
  // Both are unset until a node states one, which those of release 0.2.0 do not.
  std::optional<wire::HistoryIdentity> history_;
  std::optional<wire::HistoryIdentity> listed_history_;  // Of the latest node list received.
  std::string site_name_;
  SiteNodes site_nodes_;
  RememberedSite listed_site_;  // Of the latest node list received.
  bool has_applied_remembered_distances_ = false;
  Deadline refresh_time_ = Deadline::min();
};

}  // namespace weir::client
