// Calls between the processes of one user, over a LocalStream. Each call has its own connection.

#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "client/daemon/local_stream.h"
#include "platform/file.h"
#include "util/error.h"

namespace weir::client {

// Answers calls from processes with the same user id, each on its own thread.
class LocalServer {
 public:
  // Returns the response. An Error reaches the caller with its code. It may block, but returns soon
  // after a stop is requested.
  using Handler = std::function<Bytes(ByteView request, const std::stop_token&)>;

  // Replaces `socket_path`, which may be of any length. The caller holds a lock that excludes other
  // servers. Callers wait until start().
  explicit LocalServer(Path socket_path);
  LocalServer(LocalServer&&) = delete;
  ~LocalServer() { stop(); }

  // Call it before start().
  void add_handler(std::string method, Handler handler);
  void start();
  // Refuses further calls and waits for the running ones.
  void stop();

  // The number of calls that have ended, or nullopt while one runs. Thread-safe.
  std::optional<uint64_t> get_call_count_if_idle() const;

 private:
  void accept_calls(const std::stop_token& stop_token);
  void serve_call(const LocalStream& connection, const std::stop_token& stop_token) const;

  const Path socket_path_;
  std::optional<LocalListener> listener_;
  std::map<std::string, Handler, std::less<>> handlers_;

  mutable std::mutex mutex_;
  std::condition_variable_any call_ended_;
  size_t running_count_ = 0;
  uint64_t ended_count_ = 0;
  std::jthread acceptor_;
};

// The other process ended during a call, which may or may not have taken effect.
class Disconnection : public Error {
 public:
  Disconnection()
      : Error(ErrorCode::unavailable, "the Weir daemon ended during the call; try again") {}
};

// Returns nullopt if nothing listens on `socket_path`. Throws the handler's Error, or
// Disconnection, also after a `timeout` other than zero. With zero it waits while the server
// answers other calls, and throws unavailable after 20 seconds without such an answer. Thread-safe.
std::optional<Bytes> try_call(const Path& socket_path, std::string_view method,
                              ByteView request = {}, std::chrono::seconds timeout = {});

// Sends a small call, and waits neither for its response nor for a server that is stuck.
void try_notify(const Path& socket_path, std::string_view method, ByteView request);

}  // namespace weir::client
