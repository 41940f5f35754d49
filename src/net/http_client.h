// A blocking HTTP/1.1 client, with a pool of open connections. Retries are the caller's.
//
// A failure to connect, a timeout, a cut connection and a cancellation throw unavailable. A status
// outside 2xx throws make_response_error() unless the request sets `is_error_status_accepted`.

#pragma once

#include <memory>
#include <stop_token>

#include "net/http.h"
#include "net/tls_credentials.h"
#include "util/clock.h"
#include "util/stream.h"

namespace weir::net {

class ConnectionPool;
class Transfer;

// Supplies the Authorization header. Implementations are thread-safe.
class Authenticator {
 public:
  virtual ~Authenticator() = default;

  // Returns an empty string while there are no credentials.
  virtual std::string get_authorization() = 0;
  virtual void handle_acceptance() = 0;
  // Called when a server refuses `authorization`. Returns true if there is another value to try.
  virtual bool handle_refusal(const std::string& authorization) = 0;
};

struct HttpClientOptions {
  TlsCredentials tls;
  Headers headers;  // Sent with every request.
  // If set, a request that is refused as unauthenticated is repeated with the next credentials,
  // unless its body is streamed.
  std::shared_ptr<Authenticator> authenticator;
  // nullopt follows the proxy variables, and "" connects directly. no_proxy applies in any case.
  std::optional<std::string> proxy = "";
};

// The views and pointers must stay valid until the response has been read.
struct ClientRequest {
  std::string method = "GET";
  std::string url;
  Headers headers;
  ByteView body;
  Source* body_source = nullptr;  // If set, it is streamed in place of `body`.

  Milliseconds connect_timeout = std::chrono::seconds(2);
  // The longest wait with no byte sent or received. Time spent in the caller does not count.
  Milliseconds stall_timeout = std::chrono::seconds(30);
  // Optional. Called, on the waiting thread, after each `liveness_check_interval` of a stall. If it
  // returns false and still no byte has moved, the call fails without waiting for `stall_timeout`.
  std::function<bool()> is_server_alive;
  Milliseconds liveness_check_interval{250};
  Deadline deadline = Deadline::max();
  std::stop_token stop_token;  // A stop request cancels the call at once.

  uint64_t max_response_bytes = kGibibyte;  // For send() only.
  bool is_error_status_accepted = false;
};

struct ClientResponse {
  int status = 0;
  Headers headers;
  Bytes body;
};

// A response whose body is read on demand. It must not outlive its HttpClient.
// Destroying it before the end of the body closes the connection.
class ResponseStream : public Source {
 public:
  virtual int get_status() const = 0;
  virtual const Headers& get_headers() const = 0;
};

// Thread-safe.
class HttpClient {
 public:
  explicit HttpClient(HttpClientOptions options = {});
  ~HttpClient();

  // Returns when the whole response has arrived.
  ClientResponse send(const ClientRequest& request);
  // Returns when the response header has arrived.
  std::unique_ptr<ResponseStream> open(const ClientRequest& request);

 private:
  std::unique_ptr<Transfer> start_transfer(const ClientRequest& request);
  std::unique_ptr<Transfer> start_authenticated_transfer(const ClientRequest& request);

  const HttpClientOptions options_;
  const std::unique_ptr<ConnectionPool> pool_;
};

}  // namespace weir::net
