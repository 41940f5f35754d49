// The server of the client's daemon, which only other hosts of its site call. Each connection has
// a thread, and past the limit of connections the next ones wait in the listen queue. It suspends
// no response and sends no keepalive, and it has only the methods that the client uses.

#include "net/server/http_server.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <list>

#include "net/server/connection.h"
#include "net/tls_context.h"
#include "platform/threads.h"
#include "platform/windows/sockets.h"

namespace weir::net {
namespace {

constexpr ConnectionTimeouts kTimeouts;
// It bounds the time that a stop takes.
constexpr Milliseconds kAcceptTimeout{250};

}  // namespace

class HttpServer::Implementation {
 public:
  Implementation(const HttpServerOptions& options, Handler handler)
      : options_(options),
        handler_(std::move(handler)),
        tls_context_(options.tls.has_certificate() ? create_server_tls_context(options.tls)
                                                   : nullptr),
        listener_(listen_on(options.address)) {
    acceptor_.emplace("accept", Milliseconds(1), [this](const auto&) { accept_connections(); });
  }

  ~Implementation() {
    acceptor_.reset();
    for (Session& session : sessions_) {
      session.connection.get_socket().shut_down();
    }
  }

  uint16_t get_port() const { return get_local_port(listener_); }

 private:
  struct Session {
    Session(FileDescriptor socket, Implementation& server)
        : connection(std::move(socket), server.tls_context_.get(), server.traffic_, kTimeouts),
          thread([this, &server] {
            server.serve_connection(connection);
            has_ended = true;
          }) {}

    Connection connection;
    std::atomic<bool> has_ended = false;
    WorkerThread thread;
  };

  void accept_connections() {
    sessions_.remove_if([](const Session& session) { return session.has_ended.load(); });
    wait_for_socket(listener_, /*is_for_output=*/false, kAcceptTimeout);
    while (sessions_.size() < options_.max_connection_count) {
      FileDescriptor socket = adopt_socket(::accept(to_socket(listener_), nullptr, nullptr));
      if (!socket.is_open()) {
        return;
      }
      sessions_.emplace_back(std::move(socket), *this);
    }
  }

  void serve_connection(Connection& connection) {
    const auto run_handler = [&](const Handler&, Request& request, Response& response) {
      const absl::Cleanup count_end = [&] { --active_request_count_; };
      if (++active_request_count_ > options_.max_request_count) {
        throw Error(ErrorCode::overloaded, "the server is overloaded: {} requests are in progress",
                    options_.max_request_count);
      }
      handler_(request, response);
    };
    try {
      while (const std::optional<InputWait> wait = connection.process_input({run_handler})) {
        connection.get_socket().wait_for_input(wait->deadline);
      }
    } catch (const std::exception& error) {
      spdlog::debug("closing a connection: {}", error.what());
    }
    // The acceptor closes the socket later. This already tells the client.
    ::shutdown(static_cast<SOCKET>(connection.get_socket().get_descriptor()), SD_SEND);
  }

  const HttpServerOptions options_;
  const Handler handler_;
  const TlsContext tls_context_;
  const FileDescriptor listener_;
  TrafficCounters traffic_;
  std::atomic<size_t> active_request_count_ = 0;
  std::list<Session> sessions_;  // Only the acceptor uses it while that runs.
  std::optional<PeriodicTask> acceptor_;
};

HttpServer::HttpServer(const HttpServerOptions& options, Handler handler)
    : implementation_(std::make_unique<Implementation>(options, std::move(handler))) {}

HttpServer::~HttpServer() = default;

uint16_t HttpServer::get_port() const {
  return implementation_->get_port();
}

}  // namespace weir::net
