// A repository on a cluster, reached through any of the cluster's nodes.

#pragma once

#include <memory>

#include "util/clock.h"
#include "util/file.h"
#include "wire/refs.h"

namespace weir::client {

struct RemoteOptions {
  // A file that remembers the cluster's nodes, so that a later command survives the loss of the
  // node in its URL. Empty keeps them in memory only.
  Path node_file;
  // False sends every request to the node in the URL.
  bool uses_other_nodes = true;
  // How long one request is retried while nodes answer but refuse it or fail.
  Milliseconds retry_timeout = std::chrono::minutes(2);
};

struct RemoteStatistics {
  uint64_t request_count = 0;  // Includes retries and hedged requests.
  uint64_t retry_count = 0;
  uint64_t sent_bytes = 0;  // Bodies only.
  uint64_t received_bytes = 0;
};

// Thread-safe. A request that fails for a transient cause is repeated on other nodes. If no node
// accepts a connection, it throws unavailable within about a second.
class Remote {
 public:
  // `url` is SCHEME://HOST:PORT/NAME.git. It makes no request. Throws invalid_input.
  explicit Remote(std::string url, RemoteOptions options = {});
  ~Remote();

  // Returns values that were current at some moment during the call.
  wire::RefList list_refs(const wire::RefsRequest& request);

  const std::string& get_url() const;
  RemoteStatistics get_statistics() const;
};

}  // namespace weir::client
