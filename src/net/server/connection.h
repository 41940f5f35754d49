#pragma once

#include <memory>
#include <mutex>

#include "net/exchange.h"
#include "net/server/socket.h"

namespace weir::net {

class RequestReader;
class ResponseWriter;

struct ConnectionTimeouts {
  // For the TLS handshake and the request header together.
  Milliseconds header = std::chrono::seconds(30);
  // For a read or write of a body that makes no progress at all.
  Milliseconds stall = std::chrono::minutes(10);
  Milliseconds idle = std::chrono::minutes(5);
  // For the rest of a body whose request has been answered.
  Milliseconds discard = std::chrono::seconds(10);
};

// What a connection waits for while it holds no thread.
struct InputWait {
  Deadline deadline;
  size_t buffered_bytes = 0;
  bool is_inside_request = false;
  bool has_header = false;
  bool is_suspended = false;  // It waits for its resumption, and not for input.
};

// What the server provides for one call of Connection::process_input().
struct ServiceContext {
  // Calls `continuation`, or the server's handler if that is empty.
  absl::FunctionRef<void(const Handler& continuation, Request&, Response&)> run_handler;
  bool is_reuse_allowed = true;  // Otherwise the next response is the last.
  std::function<void()> resume;  // For Response::suspend(), which is not allowed if it is empty.
};

// The requests of one client connection. One thread at a time uses it.
//
// It blocks only inside a handler. The header and the first part of the body are received before
// the handler starts, and what the handler leaves of the body is dropped afterwards.
class Connection {
 public:
  // `tls_context` may be null. The references must outlive the connection.
  Connection(FileDescriptor descriptor, SSL_CTX* tls_context, TrafficCounters& counters,
             const ConnectionTimeouts& timeouts);
  Connection(Connection&&) = delete;
  ~Connection();

  // Continues a suspended response, and does all that the available input allows. Returns nullopt
  // if the connection must be closed.
  std::optional<InputWait> process_input(const ServiceContext& context) noexcept;

  // Thread-safe. Returns null unless a handler is running or a response is suspended.
  std::shared_ptr<ResponseWriter> get_response() const;
  Socket& get_socket() { return socket_; }

 private:
  enum class Phase : uint8_t { idle, receiving, serving, discarding };

  std::optional<InputWait> advance(const ServiceContext& context);
  // Answers a request that is malformed or has been evicted, and throws.
  bool try_receive_prefix();
  void start_response();
  // Leaves `continuation_` set if the handler has suspended the response. Returns false if the
  // response failed after it had begun.
  bool run_handler(const ServiceContext& context);
  void end_response();
  void set_response(std::shared_ptr<ResponseWriter> response);

  Socket socket_;
  const ConnectionTimeouts& timeouts_;
  Bytes input_;
  Phase phase_ = Phase::idle;
  Deadline phase_deadline_;
  Clock::time_point burst_start_time_;
  Deadline burst_deadline_ = Deadline::min();  // A later request starts another burst.
  bool is_reusable_ = true;
  std::unique_ptr<RequestReader> reader_;  // Null while idle.

  mutable std::mutex response_mutex_;
  std::shared_ptr<ResponseWriter> response_;
  Handler continuation_;  // It may refer to `response_`.
};

}  // namespace weir::net
