#include "net/server/socket.h"

#include <absl/container/inlined_vector.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

#include "util/blocking.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::net {
namespace {

constexpr size_t kDrainedBytes = 32 * kKibibyte;
// No event tells that the send queue has shrunk, or why it does not, so it is sampled.
constexpr Milliseconds kLinkSampleInterval{4};
constexpr Milliseconds kClientSampleInterval{100};
// The client limits a response if it has acknowledged nothing for kMaxSilence, or is at least
// kMinDistance away on a path with no queue.
constexpr Milliseconds kMaxSilence{1000};
constexpr Milliseconds kMinDistance{15};
constexpr std::chrono::seconds kCongestionPeriod{5};

void enable_option(int socket, int level, int option) {
  const int enabled = 1;
  ::setsockopt(socket, level, option, &enabled, sizeof(enabled));
}

// After a failed system call.
void check_would_block() {
  if (errno != EAGAIN && errno != EINTR) {
    throw Error(ErrorCode::unavailable, "the client connection failed: {}",
                std::generic_category().message(errno));
  }
}

tcp_info read_tcp_info(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

std::optional<IpAddress> Socket::find_peer_address(const FileDescriptor& socket) {
  sockaddr_in6 storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof(storage);
  std::array<char, NI_MAXHOST> text = {};
  if (::getpeername(socket.get(), address, &size) != 0 ||
      ::getnameinfo(address, size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST) != 0) {
    return std::nullopt;
  }
  return IpAddress::try_parse(text.data());
}

std::chrono::microseconds Socket::read_round_trip_time(const FileDescriptor& socket) {
  return std::chrono::microseconds(read_tcp_info(socket).tcpi_rtt);
}

std::optional<size_t> Socket::try_read_plain(MutableByteView buffer) const {
  const ssize_t result = ::recv(descriptor_.get(), buffer.data(), buffer.size(), 0);
  if (result < 0) {
    check_would_block();
    return std::nullopt;
  }
  return static_cast<size_t>(result);
}

FileDescriptor listen_on(const Address& address) {
  const addrinfo hints{.ai_flags = AI_PASSIVE | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* resolved = nullptr;
  const int result =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &resolved);
  const CPointer<addrinfo, freeaddrinfo> owner(resolved);
  if (result != 0) {
    throw Error(ErrorCode::invalid_input, "cannot resolve {}: {}", quote_text(address.host),
                gai_strerror(result));
  }
  FileDescriptor socket(
      ::socket(resolved->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  enable_option(socket.get(), SOL_SOCKET, SO_REUSEADDR);
  // Accepted sockets inherit these two.
  enable_option(socket.get(), SOL_SOCKET, SO_KEEPALIVE);
  enable_option(socket.get(), IPPROTO_TCP, TCP_NODELAY);
  if (::bind(socket.get(), resolved->ai_addr, resolved->ai_addrlen) != 0 ||
      ::listen(socket.get(), INT_MAX) != 0) {
    throw_system_error("listen on", address.to_string());
  }
  return socket;
}

uint16_t get_local_port(const FileDescriptor& socket) {
  // The port is at the same offset in sockaddr_in and sockaddr_in6.
  sockaddr_in6 address{};
  socklen_t size = sizeof(address);
  ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin6_port);
}

void Socket::write_plain(std::initializer_list<ByteView> parts, Milliseconds stall_timeout) {
  absl::InlinedVector<iovec, 4> vectors;
  size_t remaining_size = 0;
  for (const ByteView part : parts) {
    vectors.push_back({const_cast<char*>(part.data()), part.size()});
    remaining_size += part.size();
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  while (remaining_size > 0) {
    const ssize_t result = ::sendmsg(descriptor_.get(), &message, MSG_NOSIGNAL);
    if (result < 0) {
      check_would_block();
      wait_until_ready(Readiness::output, get_deadline_after(stall_timeout));
      continue;
    }
    auto sent_size = static_cast<size_t>(result);
    record_sent_bytes(sent_size);
    remaining_size -= sent_size;
    for (iovec& vector : vectors) {
      const size_t step = std::min(sent_size, vector.iov_len);
      vector = {static_cast<char*>(vector.iov_base) + step, vector.iov_len - step};
      sent_size -= step;
    }
  }
}

int64_t Socket::count_transferred_bytes() const {
  int queued_bytes = 0;
  ::ioctl(descriptor_.get(), SIOCOUTQ, &queued_bytes);
  return static_cast<int64_t>(traffic_bytes_.load()) - queued_bytes;
}

bool Socket::poll_for(Readiness readiness, Milliseconds timeout) const {
  const short events = readiness == Readiness::input ? POLLIN : POLLOUT;
  pollfd request{.fd = descriptor_.get(), .events = events};
  return timeout.count() > 0 && ::poll(&request, 1, static_cast<int>(timeout.count())) != 0;
}

bool Socket::is_limited_by_client() const {
  const tcp_info info = read_tcp_info(descriptor_);
  const bool is_window_closed = info.tcpi_unacked == 0 && info.tcpi_snd_wnd < info.tcpi_snd_mss;
  const std::chrono::microseconds min_time(info.tcpi_min_rtt);
  const std::chrono::microseconds time(info.tcpi_rtt);
  const Clock::time_point now = Clock::now();
  if (min_time < kMinDistance && time >= kMinDistance) {
    counters_.congestion_time = now;
  }
  // A connection that began behind a queue would take it for distance.
  const bool is_distant = min_time >= kMinDistance && time < min_time * 3 / 2 &&
                          counters_.congestion_time.load() < now - kCongestionPeriod;
  return is_window_closed || is_distant || Milliseconds(info.tcpi_last_ack_recv) >= kMaxSilence;
}

void Socket::wait_until_drained(Deadline deadline) {
  const auto sample_until = [&](Deadline end_time, Milliseconds interval) {
    int queued_bytes = 0;
    while (::ioctl(descriptor_.get(), SIOCOUTQ, &queued_bytes) == 0 &&
           std::cmp_greater(queued_bytes, kDrainedBytes) && !poll_for(Readiness::input, interval)) {
      if (Clock::now() >= end_time) {
        return false;
      }
    }
    return true;
  };
  const auto is_drained = [&](Milliseconds timeout) {
    return sample_until(get_deadline_after(timeout), kLinkSampleInterval);
  };
  if (!wait_for_link(is_drained, deadline)) {
    const BlockingScope blocking;
    sample_until(deadline, kClientSampleInterval);
  }
}

void Socket::shut_down() {
  ::shutdown(descriptor_.get(), SHUT_RDWR);
}

bool Socket::try_evict() {
  if (!stall_timer_.try_evict()) {
    return false;
  }
  ::shutdown(descriptor_.get(), SHUT_RD);
  return true;
}

bool Socket::is_writable() const {
  pollfd request{.fd = descriptor_.get(), .events = POLLOUT};
  return ::poll(&request, 1, 0) > 0;
}

Milliseconds Socket::get_silent_time() const {
  int unread_bytes = 0;
  ::ioctl(descriptor_.get(), SIOCINQ, &unread_bytes);
  const tcp_info info = read_tcp_info(descriptor_);
  return Milliseconds(
      unread_bytes > 0 ? 0 : std::min(info.tcpi_last_data_recv, info.tcpi_last_data_sent));
}

bool Socket::is_closed_by_client() const {
  pollfd request{.fd = descriptor_.get(), .events = POLLRDHUP};
  return ::poll(&request, 1, 0) > 0;
}

}  // namespace weir::net
