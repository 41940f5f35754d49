#pragma once

#include "net/http_server.h"
#include "net/server/socket.h"

namespace weir::net {

// The requests of one client connection. One thread at a time uses it.
class Connection {
 public:
  explicit Connection(Socket socket) : socket_(std::move(socket)) {}

  // Reads one request, runs `handler` and completes the response.
  // Returns false if the connection must be closed.
  bool serve_request(const HttpServerOptions& options, const Handler& handler) noexcept;

  // True if another request has begun to arrive although the descriptor may not be readable.
  bool has_buffered_input() const { return !input_.empty() || socket_.has_buffered_input(); }
  Socket& get_socket() { return socket_; }

 private:
  Socket socket_;
  Bytes input_;
};

}  // namespace weir::net
