// An HTTP/1.1 server in which every request runs, blocking, on its own thread.
//
// A connection between requests holds no thread, so the thread count follows the requests in
// progress, not the clients.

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
  // A request on a further connection is refused with `overloaded`, unless the client has a trusted
  // certificate. Past another `max_excess_connection_count`, connections wait in the listen queue.
  size_t max_connection_count = 50'000;
  size_t max_excess_connection_count = 1'000;
  // Further requests wait, unread, until a thread is free.
  size_t max_thread_count = 8'192;
  // For the TLS handshake and the request header together.
  Milliseconds header_timeout = std::chrono::seconds(30);
  // For a read or write of a body that makes no progress at all.
  Milliseconds stall_timeout = std::chrono::minutes(10);
  Milliseconds idle_timeout = std::chrono::minutes(5);
};

struct HttpServerStatistics {
  uint64_t connection_count = 0;      // Open now.
  uint64_t active_request_count = 0;  // In progress now.
  uint64_t request_count = 0;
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

  uint16_t get_port() const;
  HttpServerStatistics get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace weir::net
