#include "net/server/socket.h"

#include <absl/container/inlined_vector.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

#include "net/certificate_authority.h"
#include "net/server/handshake_queue.h"
#include "util/blocking.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::net {
namespace {

constexpr size_t kTlsRecordBytes = 16 * kKibibyte;
// A handshake message fits in the send buffer, unless the client has stopped reading.
constexpr std::chrono::seconds kHandshakeWriteTimeout{1};
constexpr size_t kDrainedBytes = 32 * kKibibyte;
// No event tells that the send queue has shrunk, or why it does not, so it is sampled.
constexpr Milliseconds kLinkSampleInterval{4};
constexpr Milliseconds kClientSampleInterval{100};
// A response keeps its admission slot while it waits for the link, which bounds the queue that
// small requests must pass there. It gives the slot up if it waits for its client instead: that has
// not read for kMinClientDelay, has acknowledged nothing for kMaxSilence, or is at least
// kMinDistance away on a path with no queue (journal/admission.md).
constexpr Milliseconds kMinClientDelay{20};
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

std::optional<IpAddress> find_peer_address(const FileDescriptor& socket) {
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

}  // namespace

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

Socket::Socket(FileDescriptor descriptor, SSL_CTX* tls_context, TrafficCounters& counters)
    : descriptor_(std::move(descriptor)),
      peer_address_(find_peer_address(descriptor_)),
      round_trip_time_(read_tcp_info(descriptor_).tcpi_rtt),
      counters_(counters) {
  if (tls_context != nullptr) {
    tls_.reset(SSL_new(tls_context));
    if (!tls_) {
      throw std::bad_alloc();
    }
    SSL_set_fd(tls_.get(), descriptor_.get());
    // An edge's certificate is not valid for clients, so that etcd refuses it.
    SSL_set_purpose(tls_.get(), X509_PURPOSE_ANY);
    SSL_set_accept_state(tls_.get());
  }
}

std::optional<size_t> Socket::try_read(MutableByteView buffer) {
  size_t size = 0;
  if (tls_) {
    std::optional<HandshakeQueue::Slot> slot;
    if (SSL_in_before(tls_.get()) == 1) {
      slot.emplace(HandshakeQueue::get_instance());
      if (is_closed_by_client()) {
        return 0;
      }
    }
    const auto call = [&] { return SSL_read_ex(tls_.get(), buffer.data(), buffer.size(), &size); };
    if (complete_tls_call(call, get_deadline_after(kHandshakeWriteTimeout)) ==
        SSL_ERROR_WANT_READ) {
      return std::nullopt;
    }
  } else {
    const ssize_t result = ::recv(descriptor_.get(), buffer.data(), buffer.size(), 0);
    if (result < 0) {
      check_would_block();
      return std::nullopt;
    }
    size = static_cast<size_t>(result);
  }
  counters_.received_bytes += size;
  traffic_bytes_ += size;
  stall_timer_.record_input(size);
  return size;
}

size_t Socket::read(MutableByteView buffer, Deadline deadline) {
  std::optional<size_t> size;
  while (!(size = try_read(buffer))) {
    wait_for_input(deadline);
  }
  return *size;
}

void Socket::wait_for_input(Deadline deadline) {
  stall_timer_.begin_wait();
  wait_until_ready(POLLIN, deadline);
  stall_timer_.end_wait();
}

void Socket::write(std::initializer_list<ByteView> parts, Milliseconds stall_timeout) {
  if (tls_) {
    write_encrypted(parts, stall_timeout);
  } else {
    write_plain(parts, stall_timeout);
  }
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
      wait_until_ready(POLLOUT, get_deadline_after(stall_timeout));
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

void Socket::write_encrypted(std::initializer_list<ByteView> parts, Milliseconds stall_timeout) {
  const auto write_records = [&](ByteView data) {
    for (size_t size = 0; !data.empty(); data.remove_prefix(size)) {
      const auto call = [&] { return SSL_write_ex(tls_.get(), data.data(), data.size(), &size); };
      if (complete_tls_call(call, get_deadline_after(stall_timeout)) != SSL_ERROR_NONE) {
        throw Error(ErrorCode::unavailable, "the client closed the connection");
      }
      record_sent_bytes(size);
    }
  };
  // Small parts share a record, and so a system call.
  Bytes joined;
  for (const ByteView part : parts) {
    if (part.size() < kTlsRecordBytes) {
      joined += part;
    } else {
      write_records(std::exchange(joined, {}));
      write_records(part);
    }
  }
  write_records(joined);
}

int Socket::complete_tls_call(absl::FunctionRef<int()> call, Deadline deadline) {
  while (true) {
    ERR_clear_error();
    switch (const int result = SSL_get_error(tls_.get(), call())) {
      case SSL_ERROR_NONE:
      case SSL_ERROR_ZERO_RETURN:
      case SSL_ERROR_WANT_READ:
        return result;
      case SSL_ERROR_WANT_WRITE:
        wait_until_ready(POLLOUT, deadline);
        break;
      default:
        throw Error(ErrorCode::unavailable, "the TLS connection failed: {}", get_tls_error());
    }
  }
}

void Socket::record_sent_bytes(size_t byte_count) {
  counters_.sent_bytes += byte_count;
  traffic_bytes_ += byte_count;
}

int64_t Socket::count_transferred_bytes() const {
  int queued_bytes = 0;
  ::ioctl(descriptor_.get(), SIOCOUTQ, &queued_bytes);
  return static_cast<int64_t>(traffic_bytes_.load()) - queued_bytes;
}

bool Socket::poll_for(short events, Milliseconds timeout) const {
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

bool Socket::wait_for_link(absl::FunctionRef<bool(Milliseconds)> is_done, Deadline deadline) const {
  while (Clock::now() < deadline) {
    if (is_done(kMinClientDelay)) {
      return true;
    }
    if (is_limited_by_client()) {
      break;
    }
  }
  return false;
}

void Socket::wait_until_ready(short events, Deadline deadline) {
  const auto is_ready = [&](Milliseconds timeout) { return poll_for(events, timeout); };
  if (events == POLLOUT && wait_for_link(is_ready, deadline)) {
    return;
  }
  const BlockingScope blocking;
  if (!poll_for(events, std::chrono::ceil<Milliseconds>(deadline - Clock::now()))) {
    throw Error(ErrorCode::unavailable, "the client connection timed out");
  }
}

void Socket::wait_until_drained(Deadline deadline) {
  const auto sample_until = [&](Deadline end_time, Milliseconds interval) {
    int queued_bytes = 0;
    while (::ioctl(descriptor_.get(), SIOCOUTQ, &queued_bytes) == 0 &&
           std::cmp_greater(queued_bytes, kDrainedBytes) && !poll_for(POLLIN, interval)) {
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

bool Socket::has_buffered_input() const {
  return tls_ && SSL_has_pending(tls_.get()) == 1;
}

bool Socket::is_closed_by_client() const {
  pollfd request{.fd = descriptor_.get(), .events = POLLRDHUP};
  return ::poll(&request, 1, 0) > 0;
}

Bytes Socket::get_client_key_digest() const {
  const X509* certificate = tls_ ? SSL_get0_peer_certificate(tls_.get()) : nullptr;
  return certificate == nullptr || has_trusted_certificate() ? "" : compute_key_digest(certificate);
}

X509* Socket::find_client_certificate() const {
  return tls_ && SSL_get_verify_result(tls_.get()) == X509_V_OK
             ? SSL_get0_peer_certificate(tls_.get())
             : nullptr;
}

bool Socket::has_trusted_certificate() const {
  X509* certificate = find_client_certificate();
  return certificate != nullptr && X509_check_purpose(certificate, X509_PURPOSE_SSL_CLIENT, 0) == 1;
}

std::string Socket::get_edge_name() const {
  const X509* certificate = find_client_certificate();
  std::array<char, 256> unit{};
  if (certificate == nullptr ||
      X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_organizationalUnitName,
                                unit.data(), unit.size()) < 0) {
    return {};
  }
  const std::string_view text = unit.data();
  return text.starts_with(kEdgeUnitPrefix) ? std::string(text.substr(kEdgeUnitPrefix.size())) : "";
}

}  // namespace weir::net
