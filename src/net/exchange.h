// One HTTP request and its response, as a server-side handler sees them.

#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "net/http.h"
#include "net/ip_network.h"
#include "net/request_body.h"

namespace weir::net {

struct Request {
  using Parameters = std::map<std::string, std::string, std::less<>>;

  std::string method;
  std::string target;  // The path and query as sent.
  std::string path;    // Still percent-encoded.
  // The decoded query parameters, and the {placeholders} of the route, which take precedence.
  Parameters parameters;
  Headers headers;
  RequestBody& body;
  // True if the caller presented a certificate of the server's own authority.
  bool has_trusted_certificate = false;
  // Of the key in any other certificate that the caller presented. Empty if there is none.
  Bytes client_key_digest;
  // Set instead if that certificate is an edge's, which grants far less.
  std::string edge_name;
  // The other end of the connection, which may be a proxy. Unset if it has already closed.
  std::optional<IpAddress> peer_address;
  // The kernel's estimate for the connection, when it was accepted.
  std::chrono::microseconds round_trip_time{0};
  // Since when the connection has carried requests without a pause, as it does during one sync.
  Clock::time_point burst_start_time = Clock::now();

  // The request's size, if the server has buffered all of it. Only then does the continuation of a
  // suspended response get the body again.
  std::optional<size_t> buffered_bytes;
  bool is_resumed = false;  // An earlier handler has suspended its response.

  // Set by the router: who is calling, and whether with administrator rights.
  std::string identity;
  bool is_administrator = false;

  // Throws invalid_input if the parameter is absent.
  const std::string& get_parameter(std::string_view name) const;
  // Throws invalid_input if the parameter is absent or not a decimal number.
  uint64_t get_unsigned_parameter(std::string_view name) const;
  // Throws limit_exceeded past `limit_bytes` of decoded data.
  Bytes read_body(uint64_t limit_bytes);
};

class Response;

using Handler = std::function<void(Request&, Response&)>;

// A handler calls send() or start_stream() once; if it calls neither, the response has no body.
//
// If the handler throws before that, the client gets the error's status, code and message. If it
// throws later, the connection is closed without the end of the body, so no client can mistake the
// response for a complete one. Writes block while the client is slow, and throw unavailable if it
// has gone.
class Response {
 public:
  virtual ~Response() = default;

  int status = 200;
  Headers headers;
  // Optional. Called with the size of each piece of the body, also after the handler has returned.
  std::function<void(size_t)> on_body_sent;
  // Set while the handler waits for bytes from another node or the object store. A body without
  // keepalive messages then gets keepalives too, if the client has sent kAcceptDelayHeader.
  mutable std::atomic<bool> is_waiting_for_source = false;
  // Set once a write can no longer be refused. An exception then reaches the client as an unknown
  // outcome (net/write_outcome.h), whatever its code.
  bool may_have_effect = false;
  // While it is not zero, the keepalives of a delayed response carry it (net/delayed_response.h).
  std::atomic<size_t> queue_position = 0;
  // The silence after which a keepalive is due.
  std::atomic<Milliseconds> keepalive_interval = Milliseconds(750);

  virtual void send(std::string_view content_type, ByteView body) = 0;

  // Returns a buffered sink for the body, valid until the response ends. flush() sends the header
  // and what was written so far. Without `content_length` the body is chunked.
  virtual Sink& start_stream(std::string_view content_type,
                             std::optional<uint64_t> content_length = std::nullopt) = 0;

  // Until the next write to the sink, `filler` is sent as each keepalive once the request has been
  // received. It follows everything written so far. Call it after start_stream(), and leave
  // `status` and `headers` alone afterwards. If `is_stalled` is set, another thread calls it before
  // each one, and sends none if it holds.
  virtual void set_keepalive(ByteView filler, std::function<bool()> is_stalled = {}) = 0;

  // Makes this response the connection's last. Call it before the response has started.
  virtual void disable_reuse() = 0;

  // Whether an exception would still reach the client as a status.
  virtual bool can_send_error() const = 0;

  // Ends the response, and returns when the client has received nearly all of it, or has gone. A
  // socket buffer can hold a whole response, so until then the node is still sending it.
  virtual void wait_until_delivered() = 0;

  // False while the request is incomplete, and if the server is stopping or short of connections.
  virtual bool can_suspend() const { return false; }

  // Keeps the response open, with its keepalives and without a thread, after the handler has
  // returned. After a call of the returned function, `continuation` runs as the handler, with this
  // response and the request as it arrived. It also runs when the server begins to stop, and may
  // run without a cause. If the client leaves first, it is only destroyed, before the response is.
  // The returned function is thread-safe, and may outlive the server.
  virtual std::function<void()> suspend(Handler continuation);

  // Whether send() or start_stream() has been called.
  virtual bool has_body() const { return false; }

  // Lets a waiting handler give up when the client has closed the connection.
  virtual bool is_client_connected() const = 0;
  // Throws unavailable unless is_client_connected().
  void check_client_connected() const;
};

// Sets the code of `error` and its retry hint, for a handler that sends an error body of its own.
void set_error_headers(const Error& error, Headers& headers);

}  // namespace weir::net
