// Each direction carries one frame: the sizes of the header and of the body as 32-bit integers, a
// CallHeader, and the body.

#include "client/daemon/local_socket.h"

#include "client/daemon/daemon.pb.h"
#include "util/clock.h"
#include "util/codec.h"
#include "util/schema.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr uint32_t kProtocolVersion = 1;
constexpr size_t kMaxRunningCalls = 1024;
constexpr uint64_t kMaxFrameBytes = kGibibyte;
constexpr Milliseconds kAcceptRetryDelay{100};
// The server gives up on a caller that neither sends nor receives for this long.
constexpr std::chrono::seconds kStalledCallerTimeout{30};
// A call without a timeout checks this often that the server runs, and waits this long for that.
constexpr Milliseconds kProbeInterval = std::chrono::seconds(2);
constexpr std::chrono::seconds kProbeTimeout{20};

struct CallFrame {
  proto::CallHeader header;
  Bytes body;
};

void send_all(const LocalStream& socket, ByteView data) {
  while (!data.empty()) {
    const size_t size = socket.send(data);
    if (size == 0) {
      throw Disconnection();
    }
    data.remove_prefix(size);
  }
}

Bytes receive_exactly(const LocalStream& socket, size_t byte_count) {
  if (byte_count > kMaxFrameBytes) {
    throw Error(ErrorCode::limit_exceeded, "a message of {} bytes exceeds the limit of {}",
                byte_count, kMaxFrameBytes);
  }
  Bytes data(byte_count, '\0');
  for (MutableByteView rest(data); !rest.empty();) {
    const size_t size = socket.receive(rest);
    if (size == 0) {
      throw Disconnection();
    }
    rest = rest.subspan(size);
  }
  return data;
}

void send_frame(const LocalStream& socket, proto::CallHeader header, ByteView body) {
  header.set_version(kProtocolVersion);
  Bytes prefix;
  Encoder encoder(prefix);
  encoder.write_fixed<uint32_t>(header.ByteSizeLong());
  encoder.write_fixed<uint32_t>(std::min<uint64_t>(body.size(), UINT32_MAX));
  send_all(socket, prefix + header.SerializeAsString());
  send_all(socket, body);
}

CallFrame receive_frame(const LocalStream& socket) {
  const Bytes sizes = receive_exactly(socket, 2 * sizeof(uint32_t));
  CallFrame frame{parse_message<proto::CallHeader>(
      receive_exactly(socket, load_big_endian<uint32_t>(sizes.data())))};
  frame.body = receive_exactly(socket, load_big_endian<uint32_t>(&sizes[sizeof(uint32_t)]));
  return frame;
}

// Throws unavailable once the server answers no other call either. Any release answers an unknown
// method at once.
void wait_for_response(const LocalStream& socket, const Path& socket_path) {
  while (!socket.wait_for_input(kProbeInterval)) {
    const Deadline deadline = get_deadline_after(kProbeTimeout - kProbeInterval);
    try {
      try_call(socket_path, "probe", {}, kProbeTimeout);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::conflict && Clock::now() >= deadline &&
          !socket.wait_for_input({})) {
        throw Error(ErrorCode::unavailable,
                    "the process that listens on {} has not answered for {} s; it may be paused",
                    quote_text(socket_path.string()), kProbeTimeout.count());
      }
    }
  }
}

}  // namespace

LocalServer::LocalServer(Path socket_path)
    : socket_path_(std::move(socket_path)), listener_(std::in_place, socket_path_) {}

void LocalServer::add_handler(std::string method, Handler handler) {
  handlers_.emplace(std::move(method), std::move(handler));
}

void LocalServer::start() {
  acceptor_ = std::jthread([this](const std::stop_token& token) { accept_calls(token); });
}

void LocalServer::stop() {
  if (acceptor_.joinable()) {
    acceptor_.request_stop();
    listener_.value().shut_down();
    acceptor_.join();
    listener_.reset();
  }
  std::unique_lock lock(mutex_);
  call_ended_.wait(lock, [this] { return running_count_ == 0; });
}

std::optional<uint64_t> LocalServer::get_call_count_if_idle() const {
  const std::scoped_lock lock(mutex_);
  return running_count_ == 0 ? std::optional(ended_count_) : std::nullopt;
}

void LocalServer::accept_calls(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::optional<LocalStream> connection = listener_.value().accept(kStalledCallerTimeout);
    if (!connection) {
      sleep_unless_stopped(stop_token, kAcceptRetryDelay);
      continue;
    }
    std::unique_lock lock(mutex_);
    if (!connection->is_peer_same_user() ||
        !call_ended_.wait(lock, stop_token, [this] { return running_count_ < kMaxRunningCalls; })) {
      continue;
    }
    // stop() waits for the count, so a detached thread does not outlive the server.
    ++running_count_;
    std::thread([this, stop_token, connection = std::move(*connection)] {
      serve_call(connection, stop_token);
      const std::scoped_lock end_lock(mutex_);
      --running_count_;
      ++ended_count_;
      call_ended_.notify_all();
    }).detach();
  }
}

void LocalServer::serve_call(const LocalStream& connection,
                             const std::stop_token& stop_token) const {
  CallFrame response;
  try {
    const CallFrame request = receive_frame(connection);
    const auto handler = handlers_.find(request.header.method());
    if (request.header.version() != kProtocolVersion || handler == handlers_.end()) {
      throw Error(ErrorCode::conflict,
                  "the running daemon, of another release, lacks {}; run 'weir daemon stop'",
                  quote_text(request.header.method()));
    }
    response.body = handler->second(request.body, stop_token);
  } catch (const std::exception& exception) {
    response.header.set_error_code(std::string(to_string(to_error(exception).get_code())));
    response.body = exception.what();
  }
  try {
    send_frame(connection, response.header, response.body);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the caller has gone.
  }
}

void try_notify(const Path& socket_path, std::string_view method, ByteView request) {
  try {
    const std::optional<LocalStream> socket = LocalStream::try_connect_at_once(socket_path);
    if (socket && socket->is_peer_same_user()) {
      proto::CallHeader header;
      header.set_method(std::string(method));
      send_frame(*socket, header, request);
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a notification may be lost.
  }
}

std::optional<Bytes> try_call(const Path& socket_path, std::string_view method, ByteView request,
                              std::chrono::seconds timeout) {
  const std::optional<LocalStream> stream = LocalStream::connect(socket_path, timeout);
  if (!stream) {
    return std::nullopt;
  }
  const LocalStream& socket = *stream;
  if (!socket.is_peer_same_user()) {
    throw Error(ErrorCode::permission_denied, "{} belongs to another user",
                quote_text(socket_path.string()));
  }
  proto::CallHeader header;
  header.set_method(std::string(method));
  send_frame(socket, header, request);
  if (timeout.count() == 0) {
    wait_for_response(socket, socket_path);
  }
  CallFrame response = receive_frame(socket);
  if (const std::string& code = response.header.error_code(); !code.empty()) {
    throw Error(parse_error_code(code).value_or(ErrorCode::internal), "{}", response.body);
  }
  return std::move(response.body);
}

}  // namespace weir::client
