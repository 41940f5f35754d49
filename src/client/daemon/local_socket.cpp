// Each direction carries one frame: the sizes of the header and of the body as 32-bit integers, a
// CallHeader, and the body.

#include "client/daemon/local_socket.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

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

FileDescriptor create_socket() {
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) {
    throw_system_error("create", "a Unix socket");
  }
  return socket;
}

void set_timeout(const FileDescriptor& socket, std::chrono::seconds timeout) {
  const timeval value{.tv_sec = timeout.count(), .tv_usec = 0};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    ::setsockopt(socket.get(), SOL_SOCKET, option, &value, sizeof(value));
  }
}

// Calls bind(2) or connect(2). An address holds only 107 bytes, so it names the directory by a
// descriptor. Returns 0 or an error number.
int apply_address(decltype(::connect)* operation, const FileDescriptor& socket, const Path& path) {
  const FileDescriptor directory(::open(path.parent_path().c_str(), O_PATH | O_CLOEXEC));
  if (!directory.is_open()) {
    return errno;
  }
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(address.sun_path, sizeof(address.sun_path) - 1, "/proc/self/fd/{}/{}",
                   directory.get(), path.filename().string());
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
  return TEMP_FAILURE_RETRY(operation(socket.get(), generic_address, sizeof(address))) == 0 ? 0
                                                                                            : errno;
}

bool is_peer_same_user(const FileDescriptor& socket) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  return ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0 &&
         credentials.uid == ::geteuid();
}

void send_all(const FileDescriptor& socket, ByteView data) {
  while (!data.empty()) {
    const ssize_t size =
        TEMP_FAILURE_RETRY(::send(socket.get(), data.data(), data.size(), MSG_NOSIGNAL));
    if (size < 0) {
      throw Disconnection();
    }
    data.remove_prefix(size);
  }
}

Bytes receive_exactly(const FileDescriptor& socket, size_t byte_count) {
  if (byte_count > kMaxFrameBytes) {
    throw Error(ErrorCode::limit_exceeded, "a message of {} bytes exceeds the limit of {}",
                byte_count, kMaxFrameBytes);
  }
  Bytes data(byte_count, '\0');
  for (MutableByteView rest(data); !rest.empty();) {
    const ssize_t size = TEMP_FAILURE_RETRY(::recv(socket.get(), rest.data(), rest.size(), 0));
    if (size <= 0) {
      throw Disconnection();
    }
    rest = rest.subspan(size);
  }
  return data;
}

void send_frame(const FileDescriptor& socket, proto::CallHeader header, ByteView body) {
  header.set_version(kProtocolVersion);
  Bytes prefix;
  Encoder encoder(prefix);
  encoder.write_fixed<uint32_t>(header.ByteSizeLong());
  encoder.write_fixed<uint32_t>(std::min<uint64_t>(body.size(), UINT32_MAX));
  send_all(socket, prefix + header.SerializeAsString());
  send_all(socket, body);
}

CallFrame receive_frame(const FileDescriptor& socket) {
  const Bytes sizes = receive_exactly(socket, 2 * sizeof(uint32_t));
  CallFrame frame{parse_message<proto::CallHeader>(
      receive_exactly(socket, load_big_endian<uint32_t>(sizes.data())))};
  frame.body = receive_exactly(socket, load_big_endian<uint32_t>(&sizes[sizeof(uint32_t)]));
  return frame;
}

// Throws unavailable once the server answers no other call either. Any release answers an unknown
// method at once.
void wait_for_response(const FileDescriptor& socket, const Path& socket_path) {
  pollfd response{.fd = socket.get(), .events = POLLIN};
  const auto has_response = [&](Milliseconds timeout) {
    return TEMP_FAILURE_RETRY(::poll(&response, 1, static_cast<int>(timeout.count()))) != 0;
  };
  while (!has_response(kProbeInterval)) {
    const Deadline deadline = get_deadline_after(kProbeTimeout - kProbeInterval);
    try {
      try_call(socket_path, "probe", {}, kProbeTimeout);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::conflict && Clock::now() >= deadline &&
          !has_response({})) {
        throw Error(ErrorCode::unavailable,
                    "the process that listens on {} has not answered for {} s; it may be paused",
                    quote_text(socket_path.string()), kProbeTimeout.count());
      }
    }
  }
}

}  // namespace

LocalServer::LocalServer(Path socket_path)
    : socket_path_(std::move(socket_path)), listener_(create_socket()) {
  ::unlink(socket_path_.c_str());
  errno = apply_address(::bind, listener_, socket_path_);
  if (errno != 0 || ::listen(listener_.get(), SOMAXCONN) != 0) {
    throw_system_error("listen on", quote_text(socket_path_.string()));
  }
}

void LocalServer::add_handler(std::string method, Handler handler) {
  handlers_.emplace(std::move(method), std::move(handler));
}

void LocalServer::start() {
  acceptor_ = std::jthread([this](const std::stop_token& token) { accept_calls(token); });
}

void LocalServer::stop() {
  if (acceptor_.joinable()) {
    ::unlink(socket_path_.c_str());
    acceptor_.request_stop();
    ::shutdown(listener_.get(), SHUT_RDWR);
    acceptor_.join();
    listener_ = {};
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
    FileDescriptor connection(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!connection.is_open()) {
      sleep_unless_stopped(stop_token, kAcceptRetryDelay);
      continue;
    }
    std::unique_lock lock(mutex_);
    if (!is_peer_same_user(connection) ||
        !call_ended_.wait(lock, stop_token, [this] { return running_count_ < kMaxRunningCalls; })) {
      continue;
    }
    // stop() waits for the count, so a detached thread does not outlive the server.
    ++running_count_;
    std::thread([this, stop_token, connection = std::move(connection)] {
      serve_call(connection, stop_token);
      const std::scoped_lock end_lock(mutex_);
      --running_count_;
      ++ended_count_;
      call_ended_.notify_all();
    }).detach();
  }
}

void LocalServer::serve_call(const FileDescriptor& connection,
                             const std::stop_token& stop_token) const {
  set_timeout(connection, kStalledCallerTimeout);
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
    const FileDescriptor socket = create_socket();
    ::fcntl(socket.get(), F_SETFL, O_NONBLOCK);
    if (apply_address(::connect, socket, socket_path) == 0 && is_peer_same_user(socket)) {
      proto::CallHeader header;
      header.set_method(std::string(method));
      send_frame(socket, header, request);
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a notification may be lost.
  }
}

std::optional<Bytes> try_call(const Path& socket_path, std::string_view method, ByteView request,
                              std::chrono::seconds timeout) {
  const FileDescriptor socket = create_socket();
  set_timeout(socket, timeout);
  errno = apply_address(::connect, socket, socket_path);
  if (errno == ENOENT || errno == ENOTDIR || errno == ECONNREFUSED) {
    return std::nullopt;
  }
  if (errno != 0) {
    throw_system_error("connect to", quote_text(socket_path.string()));
  }
  if (!is_peer_same_user(socket)) {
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
