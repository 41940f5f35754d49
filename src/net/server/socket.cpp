#include "net/server/socket.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "net/certificate_authority.h"
#include "net/server/handshake_queue.h"
#include "net/server/tls_records.h"
#include "util/blocking.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::net {
namespace {

// A handshake message fits in the send buffer, unless the client has stopped reading.
constexpr std::chrono::seconds kHandshakeWriteTimeout{1};
// A response keeps its admission slot while it waits for the link, which bounds the queue that
// small requests must pass there. It gives the slot up if it waits for its client instead: that has
// not read for kMinClientDelay, or is_limited_by_client() (journal/admission.md).
constexpr Milliseconds kMinClientDelay{20};

}  // namespace

Socket::Socket(FileDescriptor descriptor, SSL_CTX* tls_context, TrafficCounters& counters)
    : descriptor_(std::move(descriptor)),
      peer_address_(find_peer_address(descriptor_)),
      round_trip_time_(read_round_trip_time(descriptor_)),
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
  } else if (const std::optional<size_t> plain_size = try_read_plain(buffer)) {
    size = *plain_size;
  } else {
    return std::nullopt;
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
  wait_until_ready(Readiness::input, deadline);
  stall_timer_.end_wait();
}

void Socket::write(std::initializer_list<ByteView> parts, Milliseconds stall_timeout) {
  if (tls_) {
    write_plain({encrypt_tls_records(tls_.get(), parts)}, stall_timeout);
  } else {
    write_plain(parts, stall_timeout);
  }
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
        wait_until_ready(Readiness::output, deadline);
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

void Socket::wait_until_ready(Readiness readiness, Deadline deadline) {
  const auto is_ready = [&](Milliseconds timeout) { return poll_for(readiness, timeout); };
  if (readiness == Readiness::output && wait_for_link(is_ready, deadline)) {
    return;
  }
  const BlockingScope blocking;
  if (!poll_for(readiness, std::chrono::ceil<Milliseconds>(deadline - Clock::now()))) {
    throw Error(ErrorCode::unavailable, "the client connection timed out");
  }
}

bool Socket::has_buffered_input() const {
  return tls_ && SSL_has_pending(tls_.get()) == 1;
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
