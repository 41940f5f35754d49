// A repository on a cluster, reached through any of the cluster's nodes.

#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "client/transport/hedge_policy.h"
#include "client/transport/node_set.h"
#include "net/http_client.h"
#include "util/file.h"
#include "wire/refs.h"

namespace weir::client {

class SharedCache;

struct RemoteOptions {
  // A file that remembers the cluster's nodes, so that a later command survives the loss of the
  // node in its URL. Empty keeps them in memory only.
  Path node_file;
  // The user's file of clusters, which does the same for a clone. Empty uses none.
  Path cluster_file;
  // False sends every request to the node in the URL.
  bool uses_other_nodes = true;
  // How long one request is retried while nodes answer but are busy or have no quorum.
  Milliseconds retry_timeout = std::chrono::minutes(2);
  net::HttpClientOptions http = {.proxy = std::nullopt};
  std::shared_ptr<SharedCache> cache;  // If set, the fetchers look in it first.
};

// A request of the native protocol. It must be safe to repeat. The views must outlive the call.
struct RemoteRequest {
  std::string endpoint;          // Below wire::kPathPrefix, with any query.
  std::optional<ByteView> body;  // POST if set, otherwise GET.
  // Set for one of many parallel requests of similar cost. Equal values tend to reach one node.
  std::optional<uint64_t> affinity;
  // For stream(): replaces the default, for a request on which the node works long in silence.
  std::optional<Milliseconds> stall_timeout;
  // If set, `endpoint` is a service of Git's smart HTTP protocol, directly below the repository.
  bool is_git_service = false;
  net::Headers headers;
  bool needs_idle_node = false;  // If set, a busy node refuses the request.
};

struct RemoteStatistics {
  uint64_t request_count = 0;  // Includes retries and hedges.
  uint64_t retry_count = 0;
  uint64_t hedge_count = 0;
  uint64_t sent_bytes = 0;  // Bodies only.
  uint64_t received_bytes = 0;

  RemoteStatistics& operator+=(const RemoteStatistics& other);
};

// Thread-safe. A request that fails for a transient cause is repeated on other nodes. If every node
// refuses connections, it throws unavailable within about a second.
class Remote {
 public:
  // `url` is SCHEME://HOST:PORT/NAME.git. It makes no request. Throws invalid_input.
  explicit Remote(std::string url, RemoteOptions options = {});

  // Returns values that were current at some moment during the call.
  wire::RefList list_refs(const wire::RefsRequest& request);

  // Learns the cluster's nodes and which of them are near. Only the first call does anything.
  void discover_nodes();
  // Writes the known nodes to the RemoteOptions::node_file of another Remote.
  void save_nodes(const Path& node_file) const;

  // Reads the response into `buffer`, hedged if the node is slow, and calls `accept` with it. If
  // `accept` throws corruption, the request is repeated on another node.
  void download(const RemoteRequest& request, Bytes& buffer,
                absl::FunctionRef<void(ByteView)> accept);

  template <typename Message>
  Message download_message(const RemoteRequest& request) {
    Bytes buffer;
    Message message;
    download(request, buffer, [&](ByteView body) { message = Message::decode(body); });
    return message;
  }

  // Calls `read` with a response of any size. If `read` throws corruption or unavailable, it is
  // called again with another node's response.
  void stream(const RemoteRequest& request, absl::FunctionRef<void(Source&)> read);

  // Steers requests away from the node that answers those without an affinity.
  void avoid_preferred_node();

  const std::string& get_url() const { return url_; }
  SharedCache* get_cache() const { return options_.cache.get(); }
  RemoteStatistics get_statistics() const;

 private:
  class Attempt;
  class Hedge;

  void run_with_retries(const RemoteRequest& request, absl::FunctionRef<void(Attempt&)> run);
  void receive_hedged(const RemoteRequest& request, Attempt& primary, Bytes& buffer);
  void mark_failed(NodeIndex node, ErrorCode code);
  void update_nodes();
  // Returns the current nodes of the cluster in the cluster file, or none.
  std::vector<std::string> ask_remembered_cluster();
  std::vector<std::string> download_node_urls();

  const std::string url_;
  const RemoteOptions options_;
  std::string scheme_;
  std::string repository_path_;

  net::HttpClient http_;
  NodeSet nodes_;
  HedgePolicy hedge_policy_;
  std::atomic<bool> is_discovery_started_ = false;

  std::atomic<uint64_t> request_count_ = 0;
  std::atomic<uint64_t> retry_count_ = 0;
  std::atomic<uint64_t> hedge_count_ = 0;
  std::atomic<uint64_t> sent_bytes_ = 0;
  std::atomic<uint64_t> received_bytes_ = 0;
};

}  // namespace weir::client
