#pragma once

#include <map>
#include <mutex>

#include "net/address.h"
#include "net/client/byte_stream.h"
#include "net/tls_context.h"

namespace weir::net {

// The way to one server.
struct Route {
  Url server;
  std::optional<Url> proxy;

  // True if requests go to the proxy with absolute URLs, and not through a tunnel.
  bool is_forwarded() const;
  // Returns the value of Proxy-Authorization, or an empty string.
  std::string get_proxy_authorization() const;
  // Names the server and the proxy for a message, without credentials.
  std::string describe() const;
};

struct ClientConnection {
  std::unique_ptr<ByteStream> stream;
  std::unique_ptr<char[]> buffer;  // Of ResponseReader::kBufferBytes. Not initialised.

  MutableByteView get_buffer() const;
};

// Opens connections and keeps idle ones. Thread-safe.
class ConnectionPool {
 public:
  explicit ConnectionPool(TlsCredentials credentials) : credentials_(std::move(credentials)) {}

  ClientConnection connect(const Route& route, Waiter& waiter);
  // Returns the most recently used idle connection that the server has not closed.
  std::optional<ClientConnection> take_idle(const Route& route, Waiter& waiter);
  void add_idle(const Route& route, ClientConnection connection);

 private:
  std::optional<ClientConnection> pop_idle(const Route& route);
  void add_tls_layer(ClientConnection& connection, const Url& url, TlsContext& context,
                     const TlsCredentials& credentials, Waiter& waiter);

  const TlsCredentials credentials_;

  // Created at first use, so that a command on plain HTTP does not initialise OpenSSL.
  std::mutex context_mutex_;
  TlsContext server_context_;
  TlsContext proxy_context_;

  std::mutex idle_mutex_;
  std::map<std::string, std::vector<ClientConnection>> idle_connections_;  // By origin.
};

}  // namespace weir::net
