// A blocking HTTP/1.1 client on libcurl, which reuses connections and TLS sessions. Retries and
// redirects are the caller's.
//
// A failure to connect, a timeout, a cut connection and a cancellation throw unavailable. An
// unusable URL, TLS file or proxy setting throws invalid_input. A status outside 2xx throws
// make_response_error() unless the request sets `is_error_status_accepted`.

#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <variant>

#include "net/http.h"
#include "net/tls_credentials.h"
#include "util/clock.h"
#include "util/stream.h"

namespace weir::net {

class CurlSessionPool;
class CurlTransfer;

// Supplies the Authorization header. Implementations are thread-safe.
class Authenticator {
 public:
  virtual ~Authenticator() = default;

  // Returns an empty string while there are no credentials.
  virtual std::string get_authorization() = 0;
  virtual void handle_acceptance(const std::string& authorization) = 0;
  // `challenge` is the WWW-Authenticate header. Returns true if there is another value to try.
  virtual bool handle_refusal(const std::string& authorization, std::string_view challenge) = 0;
  // The resource that the credentials are for has moved to `url`.
  virtual void handle_redirect(std::string_view url) = 0;
};

// A CURLOPT_ constant and its value.
struct CurlOption {
  int name = 0;
  std::variant<long, std::string, std::vector<std::string>> value;
};

struct HttpClientOptions {
  TlsCredentials tls;
  Headers headers;  // Sent with every request.
  // If set, a request that is refused as unauthenticated is repeated with the next credentials,
  // unless its body is streamed.
  std::shared_ptr<Authenticator> authenticator;
  // nullopt follows the proxy variables, and "" connects directly. no_proxy applies in any case.
  std::optional<std::string> proxy = "";
  // Applied last, so they override the other members.
  std::vector<CurlOption> curl_options;
  // For an untrusted certificate, and for a proxy that refuses the credentials. The default suits a
  // node, whose misconfiguration is an outage to its own callers.
  ErrorCode trust_error_code = ErrorCode::unavailable;
  // Past this count, the connection that has been idle longest is closed.
  size_t max_idle_connection_count = 256;
};

// The views and pointers must stay valid until the response has been read.
struct ClientRequest {
  std::string method = "GET";
  std::string url;
  Headers headers;
  ByteView body;
  Source* body_source = nullptr;             // If set, it is streamed in place of `body`.
  std::optional<uint64_t> body_source_size;  // Without it, a streamed body is chunked.

  // For the name and the TCP connection, which the server's kernel accepts however busy the server
  // is. The TLS handshake needs its CPU, and falls under `stall_timeout`.
  Milliseconds connect_timeout = std::chrono::seconds(2);
  // The longest wait with no byte sent or received. Time spent in the caller does not count.
  Milliseconds stall_timeout = std::chrono::seconds(30);
  // Optional. Called, on the waiting thread, after each `liveness_check_interval` of a stall. If it
  // returns false and still no byte has moved, the call fails without waiting for `stall_timeout`.
  std::function<bool()> is_server_alive;
  Milliseconds liveness_check_interval{250};
  // Optional. Called, on the waiting thread, when bytes have moved, keepalives included.
  std::function<void()> on_progress;
  // Optional. Called, on the waiting thread, with each position of net/delayed_response.h.
  std::function<void(uint64_t)> on_queued;
  // libcurl sends a request again by itself if a reused connection closes with no response,
  // although the server may have executed it. If this is false, the call throws unavailable
  // instead.
  bool is_idempotent = true;
  // Optional. Called before the first byte is sent. Until then, the server cannot have the request.
  std::function<void()> on_send;
  Deadline deadline = Deadline::max();
  std::stop_token stop_token;  // A stop request cancels the call at once.

  uint64_t max_response_bytes = kGibibyte;  // For send() only.
  bool is_error_status_accepted = false;
  // If not empty, the server must own the key with this digest (SHA-256 of the DER form), and its
  // certificate's authority and names do not matter.
  Bytes server_key_digest;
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
  // Waits for more of the body, and appends all that has arrived, which saves read()'s copy.
  // Returns the number of bytes, which is zero at the end.
  virtual size_t read_appending(Bytes& body) = 0;
  // The wait for the response header, less the time that the server states in Server-Timing.
  // Without that header, it is the kernel's time if this request has opened the connection.
  virtual std::optional<Clock::duration> find_round_trip_time() const = 0;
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
  std::unique_ptr<CurlTransfer> start_transfer(const ClientRequest& request);
  std::unique_ptr<CurlTransfer> start_authenticated_transfer(ClientRequest request);

  const HttpClientOptions options_;
  const std::unique_ptr<CurlSessionPool> sessions_;
};

}  // namespace weir::net
