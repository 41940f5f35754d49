// The server's side of a TCP connection, with or without TLS.

#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <initializer_list>

#include "net/address.h"
#include "net/ip_network.h"
#include "net/server/stall_timer.h"
#include "net/tls_context.h"
#include "util/clock.h"

namespace weir::net {

// Returns a non-blocking listening socket.
FileDescriptor listen_on(const Address& address);
uint16_t get_local_port(const FileDescriptor& socket);

struct TrafficCounters {
  std::atomic<uint64_t> received_bytes = 0;
  std::atomic<uint64_t> sent_bytes = 0;
  // When a connection to a near client last showed a queue, which is probably on the server's link.
  std::atomic<Clock::time_point> congestion_time = Clock::time_point::min();
};

// Blocking calls on a non-blocking socket. A failure or a timeout throws unavailable.
// shut_down(), try_evict() and the const methods that take no TLS state are thread-safe.
class Socket {
 public:
  // `tls_context` may be null. The handshake happens inside the first read().
  Socket(FileDescriptor descriptor, SSL_CTX* tls_context, TrafficCounters& counters);

  // Returns 0 when the client has closed the connection, and nullopt if no input is available.
  std::optional<size_t> try_read(MutableByteView buffer);
  size_t read(MutableByteView buffer, Deadline deadline);
  // Returns when try_read() may make progress. Throws overloaded after try_evict().
  void wait_for_input(Deadline deadline);
  // Sends the concatenation of at most four `parts`. With TLS, it holds a copy of them meanwhile.
  void write(std::initializer_list<ByteView> parts, Milliseconds stall_timeout);
  // Returns when few written bytes are unacknowledged, when the client sends or closes, or at
  // `deadline`.
  void wait_until_drained(Deadline deadline);
  // Makes every current and later call return or fail at once.
  void shut_down();
  // Ends a wait for input that the stall timer measures. Writes still work.
  bool try_evict();
  StallTimer& get_stall_timer() { return stall_timer_; }

  // True if read() has data although the descriptor may not be readable.
  bool has_buffered_input() const;
  bool is_closed_by_client() const;
  bool is_writable() const;
  // The time since data last moved either way, with that in the listen queue. Zero if input waits.
  Milliseconds get_silent_time() const;
  // The bytes that have been read, and those that the client has acknowledged. It is approximate
  // with TLS, and may then decrease.
  int64_t count_transferred_bytes() const;
  // Whether the client presented a node certificate of the server's authority.
  bool has_trusted_certificate() const;
  // As Request::client_key_digest.
  Bytes get_client_key_digest() const;
  // The name in the client's edge certificate of that authority. Empty if there is none.
  std::string get_edge_name() const;
  // As Request::peer_address.
  const std::optional<IpAddress>& get_peer_address() const { return peer_address_; }
  // As Request::round_trip_time.
  std::chrono::microseconds get_round_trip_time() const { return round_trip_time_; }
  int get_descriptor() const { return descriptor_.get(); }

 private:
  enum class Readiness : uint8_t { input, output };

  static std::optional<IpAddress> find_peer_address(const FileDescriptor& socket);
  static std::chrono::microseconds read_round_trip_time(const FileDescriptor& socket);
  std::optional<size_t> try_read_plain(MutableByteView buffer) const;
  void record_sent_bytes(size_t byte_count);
  // Returns false after `timeout`.
  bool poll_for(Readiness readiness, Milliseconds timeout) const;
  // Waits for `is_done`, which gets a timeout, as long as the link is what delays the response.
  // Returns false once the client is, or at `deadline`.
  bool wait_for_link(absl::FunctionRef<bool(Milliseconds)> is_done, Deadline deadline) const;
  bool is_limited_by_client() const;
  // Returns null unless the client presented a certificate that was verified.
  X509* find_client_certificate() const;
  void write_plain(std::initializer_list<ByteView> parts, Milliseconds stall_timeout);
  // Repeats a TLS call until it succeeds, and returns its SSL_ERROR_ value: NONE, ZERO_RETURN if
  // the client has closed the connection, or WANT_READ.
  int complete_tls_call(absl::FunctionRef<int()> call, Deadline deadline);
  void wait_until_ready(Readiness readiness, Deadline deadline);

  FileDescriptor descriptor_;
  const std::optional<IpAddress> peer_address_;
  const std::chrono::microseconds round_trip_time_;
  CPointer<SSL, SSL_free> tls_;
  TrafficCounters& counters_;
  std::atomic<uint64_t> traffic_bytes_ = 0;  // Read and written.
  StallTimer stall_timer_;
  [[maybe_unused]] std::atomic<bool> is_shut_down_ = false;  // On Windows.
};

}  // namespace weir::net
