#include "net/client/tcp_stream.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/eventfd.h>

#include <future>
#include <thread>

#include "util/c_pointer.h"
#include "util/text.h"

namespace weir::net {
namespace {

using AddressList = CPointer<addrinfo, freeaddrinfo>;

// How long an IP address is tried before the next one is tried beside it (RFC 8305).
constexpr Milliseconds kConnectionAttemptDelay{200};

// A request with a long stall timeout notices in 25 s that the server's machine is gone. The
// kernel's defaults take over two hours.
constexpr int kKeepaliveIdleSeconds = 5;
constexpr int kKeepaliveIntervalSeconds = 2;
constexpr int kKeepaliveProbeCount = 10;

void configure_socket(const FileDescriptor& socket) {
  const auto set_option = [&](int level, int option, int value) {
    ::setsockopt(socket.get(), level, option, &value, sizeof(value));
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
}

class TcpStream final : public ByteStream {
 public:
  explicit TcpStream(FileDescriptor socket) : socket_(std::move(socket)) {}

  size_t read(MutableByteView buffer, Waiter& waiter) override {
    waiter.check_request();
    ssize_t size = 0;
    while ((size = ::recv(socket_.get(), buffer.data(), buffer.size(), 0)) < 0) {
      wait_after_failure(POLLIN, waiter);
    }
    return static_cast<size_t>(size);
  }

  void write(ByteView data, Waiter& waiter) override {
    waiter.check_request();
    while (!data.empty()) {
      const ssize_t size = ::send(socket_.get(), data.data(), data.size(), MSG_NOSIGNAL);
      if (size < 0) {
        wait_after_failure(POLLOUT, waiter);
      } else {
        data.remove_prefix(static_cast<size_t>(size));
      }
    }
  }

  bool has_input(Waiter&) override {
    pollfd request{.fd = socket_.get(), .events = POLLIN};
    return ::poll(&request, 1, 0) > 0;
  }

 private:
  void wait_after_failure(short events, Waiter& waiter) const {
    if (errno != EAGAIN && errno != EINTR) {
      waiter.fail("the connection failed: " + std::generic_category().message(errno));
    }
    waiter.wait_for(socket_, events);
  }

  const FileDescriptor socket_;
};

struct Resolution {
  int error_code = 0;  // Of getaddrinfo().
  AddressList addresses;
};

Resolution resolve_address(const Address& address, int flags) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | flags, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int error_code =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &list);
  return {error_code, AddressList(list)};
}

// getaddrinfo() has no timeout and cannot be cancelled, so a thread of its own looks up a name.
Resolution resolve_name(const Address& address, Waiter& waiter) {
  const auto event = std::make_shared<FileDescriptor>(create_event());
  std::promise<Resolution> promise;
  std::future<Resolution> future = promise.get_future();
  std::thread([address, event, promise = std::move(promise)]() mutable {
    promise.set_value(resolve_address(address, 0));
    ::eventfd_write(event->get(), 1);
  }).detach();
  waiter.wait_for(*event, POLLIN);
  return future.get();
}

// Connection attempts that run side by side.
class Connector {
 public:
  void start_attempt(const addrinfo& target) {
    FileDescriptor socket(
        ::socket(target.ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (!socket.is_open() ||
        (::connect(socket.get(), target.ai_addr, target.ai_addrlen) != 0 && errno != EINPROGRESS)) {
      error_number_ = errno;
      return;
    }
    configure_socket(socket);
    requests_.push_back({.fd = socket.get(), .events = POLLOUT});
    sockets_.push_back(std::move(socket));
  }

  // Returns a closed descriptor at `return_time`, or when every attempt has failed.
  FileDescriptor wait_for_connection(Deadline return_time, Waiter& waiter) {
    while (!sockets_.empty() && waiter.wait_for_any(requests_, return_time)) {
      for (ptrdiff_t index = std::ssize(sockets_) - 1; index >= 0; --index) {
        if (requests_[index].revents == 0) {
          continue;
        }
        socklen_t size = sizeof(error_number_);
        ::getsockopt(sockets_[index].get(), SOL_SOCKET, SO_ERROR, &error_number_, &size);
        if (error_number_ == 0) {
          return std::move(sockets_[index]);
        }
        sockets_.erase(sockets_.begin() + index);
        requests_.erase(requests_.begin() + index);
      }
    }
    return {};
  }

  int get_error_number() const { return error_number_; }

 private:
  std::vector<FileDescriptor> sockets_;
  std::vector<pollfd> requests_;  // One for each of `sockets_`.
  int error_number_ = 0;
};

}  // namespace

std::unique_ptr<ByteStream> connect_tcp(const Address& address, Waiter& waiter) {
  Resolution resolution = resolve_address(address, AI_NUMERICHOST);
  if (resolution.error_code != 0) {
    resolution = resolve_name(address, waiter);
  }
  if (resolution.error_code != 0) {
    waiter.fail(fmt::format("cannot resolve {}: {}", quote_text(address.host),
                            ::gai_strerror(resolution.error_code)));
  }
  Connector connector;
  for (const addrinfo* target = resolution.addresses.get(); target != nullptr;
       target = target->ai_next) {
    connector.start_attempt(*target);
    const Deadline return_time =
        target->ai_next == nullptr ? Deadline::max() : get_deadline_after(kConnectionAttemptDelay);
    if (FileDescriptor socket = connector.wait_for_connection(return_time, waiter);
        socket.is_open()) {
      return std::make_unique<TcpStream>(std::move(socket));
    }
  }
  waiter.fail("cannot connect: " + std::generic_category().message(connector.get_error_number()));
}

}  // namespace weir::net
