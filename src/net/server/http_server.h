// An HTTP/1.1 server in which every request runs, blocking, on its own thread.
//
// A connection holds no thread until the header and the start of the body have arrived, so the
// thread count follows the requests in progress, not the clients. Nor does a response hold one
// while it is suspended (Response::suspend()).
//
// When connections, threads or buffers run short, the clients that have kept the server waiting for
// input for longest are evicted. A response in progress waits for no input, so it is never cut.

#pragma once

#include <memory>

#include "net/address.h"
#include "net/exchange.h"
#include "net/tls_credentials.h"
#include "util/clock.h"

namespace weir::net {

struct HttpServerOptions {
  Address address;     // Port 0 selects a free port.
  TlsCredentials tls;  // Plain HTTP unless it has a certificate.
  // The descriptor limit lowers it. Another `reserved_count` connections are accepted, each for one
  // request, and further ones wait in the listen queue.
  size_t max_connection_count = 50'000;
  // Past this many requests in progress, or past the connection limit, a request is refused with
  // `overloaded` unless it is essential. Essential ones have `reserved_count` more threads.
  size_t max_request_count = 14'000;
  size_t reserved_count = 1'000;
  std::function<bool(const Request&)> is_essential;  // Optional.
  // For the incomplete requests that hold no thread.
  uint64_t max_buffered_bytes = 64 * kMebibyte;
};

struct HttpServerStatistics {
  uint64_t connection_count = 0;      // Open now.
  uint64_t active_request_count = 0;  // In progress now, on a thread.
  uint64_t suspended_request_count = 0;
  uint64_t request_count = 0;
  uint64_t refused_count = 0;
  uint64_t evicted_count = 0;
  uint64_t received_bytes = 0;
  uint64_t sent_bytes = 0;
};

class HttpServer {
 public:
  // Listens and serves at once. `handler` is called concurrently.
  HttpServer(const HttpServerOptions& options, Handler handler);
  // Calls stop() with no grace period.
  ~HttpServer();

  // Stops accepting, lets requests in progress run until `deadline`, then closes their connections
  // and waits for their handlers to return.
  void stop(Deadline deadline);

  // Stops accepting, and returns when each connection has ended or has been closed for lack of
  // progress: less than 1 KiB a second for `stall_timeout`. Calls `on_waiting` several times a
  // second meanwhile. Call stop() afterwards.
  void drain_connections(Milliseconds stall_timeout, const std::function<void()>& on_waiting);

  uint16_t get_port() const;
  HttpServerStatistics get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace weir::net
