// A repository on a cluster, reached through any of the cluster's nodes.

#pragma once

#include <absl/functional/function_ref.h>

#include <mutex>

#include "client/transport/node_directory.h"
#include "client/transport/retry_policy.h"
#include "client/transport/site_report.h"
#include "net/http_client.h"
#include "platform/file.h"
#include "wire/refs.h"

namespace weir::client {

class TransferQueue;

struct RemoteOptions {
  NodeDirectoryOptions nodes;
  bool follows_redirects = true;
  // How long one request is retried while nodes answer but are busy or have no quorum.
  Milliseconds retry_timeout = kDefaultRetryTimeout;
  net::HttpClientOptions http = {.proxy = std::nullopt};
  bool needs_idle_node = false;  // If set, a busy node refuses every request.
  // Optional. Called from any thread, about once a second, while a request is queued on a node.
  std::function<void(uint64_t position)> on_queued;
};

// A request of the native protocol. It must be safe to repeat. The views must outlive the call.
struct RemoteRequest {
  std::string endpoint;          // Below wire::kPathPrefix, with any query.
  std::optional<ByteView> body;  // POST if set, otherwise GET.
  // Set for one of many parallel requests of similar cost. Equal values tend to reach one node.
  std::optional<uint64_t> affinity;
  // For stream(): replaces the default, for a request whose response starts late.
  std::optional<Milliseconds> stall_timeout;
  Deadline deadline = Deadline::max();  // For all attempts together.
  // If set, `endpoint` is directly below the repository, like a service of Git's protocol.
  bool is_git_service = false;
  net::Headers headers;
  // For stream(): if set, only the nodes with these URLs are asked. It throws unavailable at once
  // if this client uses none of them.
  std::optional<std::vector<std::string>> node_urls;
  bool needs_idle_node = false;  // If set, a busy node refuses the request.
  // For download(): it needs the newest objects, so it first avoids a voter that lacks them.
  bool prefers_current_node = false;
  // For download(): it is one of many that a saturated node would queue (NodeSet::acquire_bulk()).
  // Those of a transfer that is not small always are.
  bool is_bulk = false;
  // If set, no copy is sent but by a retry or a hedge, which the statistics count.
  bool is_write = false;
  // If set, the owner of `affinity` is asked, whatever this client's load on it.
  bool needs_owner = false;
};

struct RemoteStatistics {
  uint64_t request_count = 0;  // Includes retries and hedges.
  uint64_t retry_count = 0;
  uint64_t hedge_count = 0;
  uint64_t sent_write_count = 0;     // Copies of writes that may have had an effect.
  uint64_t sent_bytes = 0;           // Bodies only.
  uint64_t received_bytes = 0;       // From nodes.
  uint64_t peer_received_bytes = 0;  // From other hosts. A Remote leaves it zero.

  RemoteStatistics& operator+=(const RemoteStatistics& other);
};

// Thread-safe. A request that fails for a transient cause is repeated on other nodes. If every node
// refuses connections, it throws unavailable within a second, and if the node in the URL is not
// trusted and no other answers, permission_denied. Copies share connections, nodes and statistics.
class Remote {
 public:
  // `url` is SCHEME://HOST:PORT[/PREFIX]/NAME.git. It makes no request. Throws invalid_input.
  explicit Remote(std::string url, RemoteOptions options = {});

  // Returns a copy whose calls throw unavailable promptly upon `stop_token`.
  Remote with_stop_token(std::stop_token stop_token) const;
  const std::stop_token& get_stop_token() const { return stop_token_; }

  // Returns a copy for the fallback of a request that began at `start_time`. It has only the rest
  // of the retry timeout, but at least one attempt for each node that has not been silent since.
  Remote for_fallback(Clock::time_point start_time) const;

  // Returns a copy for the downloads of one transfer. If `is_small` and the nodes are near, they
  // run one at a time on one connection, since a TLS handshake costs both ends more than it could
  // gain.
  Remote for_transfer(bool is_small) const;
  // Whether the downloads of this copy always run one at a time.
  bool uses_one_connection() const;

  // Returns values that were current at some moment during the call.
  wire::RefList list_refs(const wire::RefsRequest& request);

  // Learns the cluster's nodes and which of them are near. It does so every few minutes at most.
  void discover_nodes();

  // Call it before the first request of a write. It asks the node in the URL for its history, so
  // that the write follows a name that has moved to another cluster. It returns if that node does
  // not answer in time, and throws its error if it refuses the repository or the credentials.
  void verify_entry_history();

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

  // Returns the response of the node that owns `affinity`, or of its successor. Every client thus
  // reaches one node, so the request is not hedged.
  Bytes call_owner(std::string_view endpoint, ByteView body, uint64_t affinity,
                   Milliseconds stall_timeout);

  // Calls `read` with a response of any size. If `read` throws corruption or unavailable, it is
  // called again with another node's response.
  void stream(const RemoteRequest& request, absl::FunctionRef<void(Source&)> read);
  // The same, for a write whose copies have one outcome, which `read` takes from the response. If
  // it throws while a copy may take effect, the error is an unknown outcome that names `subject`.
  void stream_write(RemoteRequest request, std::string_view subject,
                    absl::FunctionRef<void(Source&)> read);
  // The same, for a request that depends on what earlier attempts have read. `make_body` gives the
  // body of each attempt.
  void stream(const RemoteRequest& request, absl::FunctionRef<Bytes()> make_body,
              absl::FunctionRef<void(Source&)> read);

  // Runs an operation of several requests, and repeats it if `choose_action` says that its error
  // can pass. Each request has been retried by then, so this is for responses that do not agree.
  void run_operation(absl::FunctionRef<void(bool is_repeated)> operation,
                     absl::FunctionRef<RetryAction(const Error&)> choose_action);

  // The shortest wait for one of the latest responses, less the node's own time, so it
  // includes the distance behind a proxy. It is Clock::duration::max() before the first response.
  Clock::duration get_round_trip_time() const;
  // Returns nullopt before the first response.
  std::optional<SiteReport> find_site_report() const;
  const std::string& get_url() const;
  RemoteStatistics get_statistics() const;

 private:
  struct State;
  class Attempt;
  class Hedge;
  struct DownloadState;

  void check_not_cancelled() const;
  // Routes requests away from the node that answers those without an affinity.
  void avoid_preferred_node();
  void run_with_retries(const RemoteRequest& request, absl::FunctionRef<void(Attempt&)> run);
  void run_with_retries(const RemoteRequest& request, absl::FunctionRef<void(Attempt&)> run,
                        const DownloadState& download);
  RetryPolicy create_retry_policy() const;
  // Returns nullopt if every node that may answer `request` has failed in this round of `policy`.
  std::optional<NodeIndex> acquire_node(const RemoteRequest& request, const RetryPolicy& policy,
                                        bool is_serial, bool is_bulk = false,
                                        bool is_site_bound = false);
  void receive_hedged(const RemoteRequest& request, Attempt& primary, bool is_spread,
                      Bytes& buffer);

  std::shared_ptr<State> state_;
  std::stop_token stop_token_;
  Milliseconds spent_retry_time_{0};
  std::shared_ptr<TransferQueue> queue_;  // Null if downloads are never serialized.
  bool is_large_transfer_ = false;
};

}  // namespace weir::client
