#include "net/client/connection_pool.h"

#include "net/client/response_reader.h"
#include "net/client/socks.h"
#include "net/client/tcp_stream.h"
#include "net/client/tls_stream.h"

namespace weir::net {
namespace {

constexpr size_t kMaxIdleConnectionsPerOrigin = 64;

void open_http_tunnel(ClientConnection& connection, const Route& route, Waiter& waiter) {
  const std::string authority = route.server.address.to_string();
  const Headers headers = {{"Host", authority},
                           {"Proxy-Authorization", route.get_proxy_authorization()}};
  connection.stream->write(format_request_header("CONNECT", authority, headers), waiter);
  ResponseReader reader(*connection.stream, connection.get_buffer(), waiter);
  reader.read_header();
  if (reader.get_status() / 100 != 2) {
    waiter.fail(fmt::format("the proxy refused the tunnel with status {}", reader.get_status()));
  }
}

bool is_closed(ByteStream& stream, Waiter& waiter) {
  try {
    return stream.has_input(waiter);
  } catch (const Error&) {
    return true;
  }
}

}  // namespace

bool Route::is_forwarded() const {
  return proxy && proxy->scheme.starts_with("http") && server.scheme == "http";
}

std::string Route::get_proxy_authorization() const {
  return proxy->user.empty() ? "" : format_basic_authorization(proxy->user, proxy->password);
}

std::string Route::describe() const {
  return server.get_origin() + (proxy ? " through the proxy " + proxy->get_origin() : "");
}

MutableByteView ClientConnection::get_buffer() const {
  return {buffer.get(), ResponseReader::kBufferBytes};
}

ClientConnection ConnectionPool::connect(const Route& route, Waiter& waiter) {
  waiter.begin_connecting();
  ClientConnection connection{
      connect_tcp((route.proxy ? *route.proxy : route.server).address, waiter),
      std::make_unique_for_overwrite<char[]>(ResponseReader::kBufferBytes)};
  if (route.proxy) {
    add_tls_layer(connection, *route.proxy, proxy_context_, {}, waiter);
    if (route.proxy->scheme.starts_with("socks")) {
      open_socks_tunnel(*connection.stream, *route.proxy, route.server.address, waiter);
    } else if (!route.is_forwarded()) {
      open_http_tunnel(connection, route, waiter);
    }
  }
  add_tls_layer(connection, route.server, server_context_, credentials_, waiter);
  waiter.end_connecting();
  return connection;
}

// Does nothing unless `url` is https.
void ConnectionPool::add_tls_layer(ClientConnection& connection, const Url& url,
                                   TlsContext& context, const TlsCredentials& credentials,
                                   Waiter& waiter) {
  if (url.scheme != "https") {
    return;
  }
  if (const std::scoped_lock lock(context_mutex_); !context) {
    context = create_client_tls_context(credentials);
  }
  connection.stream =
      connect_tls(std::move(connection.stream), context.get(), url.address.host, waiter);
}

std::optional<ClientConnection> ConnectionPool::take_idle(const Route& route, Waiter& waiter) {
  std::optional<ClientConnection> connection = pop_idle(route);
  while (connection && is_closed(*connection->stream, waiter)) {
    connection = pop_idle(route);
  }
  return connection;
}

std::optional<ClientConnection> ConnectionPool::pop_idle(const Route& route) {
  const std::scoped_lock lock(idle_mutex_);
  std::vector<ClientConnection>& connections = idle_connections_[route.server.get_origin()];
  if (connections.empty()) {
    return std::nullopt;
  }
  ClientConnection connection = std::move(connections.back());
  connections.pop_back();
  return connection;
}

void ConnectionPool::add_idle(const Route& route, ClientConnection connection) {
  const std::scoped_lock lock(idle_mutex_);
  std::vector<ClientConnection>& connections = idle_connections_[route.server.get_origin()];
  if (connections.size() < kMaxIdleConnectionsPerOrigin) {
    connections.push_back(std::move(connection));
  }
}

}  // namespace weir::net
