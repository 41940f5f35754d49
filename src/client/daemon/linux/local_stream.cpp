#include "client/daemon/local_stream.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>

#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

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

}  // namespace

LocalStream::LocalStream(FileDescriptor descriptor, std::chrono::seconds timeout)
    : descriptor_(std::move(descriptor)) {
  set_timeout(descriptor_, timeout);
}

std::optional<LocalStream> LocalStream::connect(const Path& path, std::chrono::seconds timeout) {
  LocalStream stream(create_socket(), timeout);
  errno = apply_address(::connect, stream.descriptor_, path);
  if (errno == ENOENT || errno == ENOTDIR || errno == ECONNREFUSED) {
    return std::nullopt;
  }
  if (errno != 0) {
    throw_system_error("connect to", quote_text(path.string()));
  }
  return stream;
}

std::optional<LocalStream> LocalStream::try_connect_at_once(const Path& path) {
  LocalStream stream(create_socket(), {});
  ::fcntl(stream.descriptor_.get(), F_SETFL, O_NONBLOCK);
  return apply_address(::connect, stream.descriptor_, path) == 0 ? std::optional(std::move(stream))
                                                                 : std::nullopt;
}

bool LocalStream::is_peer_same_user() const {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  return ::getsockopt(descriptor_.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0 &&
         credentials.uid == ::geteuid();
}

size_t LocalStream::send(ByteView data) const {
  const ssize_t size =
      TEMP_FAILURE_RETRY(::send(descriptor_.get(), data.data(), data.size(), MSG_NOSIGNAL));
  return std::max<ssize_t>(size, 0);
}

size_t LocalStream::receive(MutableByteView buffer) const {
  const ssize_t size =
      TEMP_FAILURE_RETRY(::recv(descriptor_.get(), buffer.data(), buffer.size(), 0));
  return std::max<ssize_t>(size, 0);
}

bool LocalStream::wait_for_input(Milliseconds timeout) const {
  pollfd request{.fd = descriptor_.get(), .events = POLLIN};
  return TEMP_FAILURE_RETRY(::poll(&request, 1, static_cast<int>(timeout.count()))) != 0;
}

LocalListener::LocalListener(Path path) : path_(std::move(path)), descriptor_(create_socket()) {
  ::unlink(path_.c_str());
  errno = apply_address(::bind, descriptor_, path_);
  if (errno != 0 || ::listen(descriptor_.get(), SOMAXCONN) != 0) {
    throw_system_error("listen on", quote_text(path_.string()));
  }
}

std::optional<LocalStream> LocalListener::accept(std::chrono::seconds timeout) {
  FileDescriptor connection(::accept4(descriptor_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  return connection.is_open() ? std::optional(LocalStream(std::move(connection), timeout))
                              : std::nullopt;
}

void LocalListener::shut_down() const {
  ::unlink(path_.c_str());
  ::shutdown(descriptor_.get(), SHUT_RDWR);
}

}  // namespace weir::client
