// The client's piece server needs no knowledge of the send queue, so that counts as empty.

#include "net/server/socket.h"

#include <algorithm>

#include "platform/windows/sockets.h"
#include "platform/windows/system_call.h"
#include "util/c_pointer.h"

namespace weir::net {
namespace {

// A shutdown does not end a select(), so a wait checks for one this often.
constexpr Milliseconds kMaxSelectTime{250};

void enable_option(const FileDescriptor& socket, int level, int option) {
  const BOOL is_enabled = TRUE;
  ::setsockopt(to_socket(socket), level, option, reinterpret_cast<const char*>(&is_enabled),
               sizeof(is_enabled));
}

// After a failed call.
void check_would_block() {
  if (const int code = ::WSAGetLastError(); code != WSAEWOULDBLOCK) {
    throw Error(ErrorCode::unavailable, "the client connection failed: {}",
                std::system_category().message(code));
  }
}

int clamp_size(size_t size) {
  return static_cast<int>(std::min<size_t>(size, kMebibyte));
}

}  // namespace

FileDescriptor listen_on(const Address& address) {
  start_winsock();
  const addrinfo hints{.ai_flags = AI_PASSIVE | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* resolved = nullptr;
  check_call(::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints,
                           &resolved) == 0,
             "resolve", address.host);
  const CPointer<addrinfo, freeaddrinfo> owner(resolved);
  FileDescriptor socket = adopt_socket(::socket(resolved->ai_family, SOCK_STREAM, 0));
  enable_option(socket, SOL_SOCKET, SO_EXCLUSIVEADDRUSE);
  // Accepted sockets inherit these three.
  enable_option(socket, SOL_SOCKET, SO_KEEPALIVE);
  enable_option(socket, IPPROTO_TCP, TCP_NODELAY);
  u_long is_nonblocking = 1;
  check_call(::ioctlsocket(to_socket(socket), FIONBIO, &is_nonblocking) == 0 &&
                 ::bind(to_socket(socket), resolved->ai_addr, resolved->ai_addrlen) == 0 &&
                 ::listen(to_socket(socket), SOMAXCONN) == 0,
             "listen on", address.to_string());
  return socket;
}

uint16_t get_local_port(const FileDescriptor& socket) {
  // The port is at the same offset in sockaddr_in and sockaddr_in6.
  sockaddr_in6 address{};
  int size = sizeof(address);
  ::getsockname(to_socket(socket), reinterpret_cast<sockaddr*>(&address), &size);
  return ::ntohs(address.sin6_port);
}

std::optional<IpAddress> Socket::find_peer_address(const FileDescriptor& socket) {
  sockaddr_in6 storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  int size = sizeof(storage);
  return ::getpeername(to_socket(socket), address, &size) == 0
             ? IpAddress::try_parse(format_address(address, size))
             : std::nullopt;
}

std::chrono::microseconds Socket::read_round_trip_time(const FileDescriptor& /*socket*/) {
  return {};
}

std::optional<size_t> Socket::try_read_plain(MutableByteView buffer) const {
  const int size = ::recv(to_socket(descriptor_), buffer.data(), clamp_size(buffer.size()), 0);
  if (size < 0) {
    check_would_block();
    return std::nullopt;
  }
  return size;
}

void Socket::write_plain(std::initializer_list<ByteView> parts, Milliseconds stall_timeout) {
  for (ByteView part : parts) {
    while (!part.empty()) {
      const int size = ::send(to_socket(descriptor_), part.data(), clamp_size(part.size()), 0);
      if (size < 0) {
        check_would_block();
        wait_until_ready(Readiness::output, get_deadline_after(stall_timeout));
      } else {
        record_sent_bytes(size);
        part.remove_prefix(size);
      }
    }
  }
}

bool Socket::poll_for(Readiness readiness, Milliseconds timeout) const {
  for (; timeout.count() > 0 && !is_shut_down_; timeout -= kMaxSelectTime) {
    if (wait_for_socket(descriptor_, readiness == Readiness::output,
                        std::min(timeout, kMaxSelectTime))) {
      return true;
    }
  }
  return false;
}

bool Socket::is_limited_by_client() const {
  return true;
}

void Socket::wait_until_drained(Deadline /*deadline*/) {}

void Socket::shut_down() {
  is_shut_down_ = true;
  ::shutdown(to_socket(descriptor_), SD_BOTH);
}

bool Socket::try_evict() {
  const bool is_evicted = stall_timer_.try_evict();
  if (is_evicted) {
    shut_down();
  }
  return is_evicted;
}

bool Socket::is_writable() const {
  return wait_for_socket(descriptor_, /*is_for_output=*/true, {});
}

bool Socket::is_closed_by_client() const {
  char byte = 0;
  const int size = ::recv(to_socket(descriptor_), &byte, 1, MSG_PEEK);
  return size == 0 || (size < 0 && ::WSAGetLastError() != WSAEWOULDBLOCK);
}

}  // namespace weir::net
