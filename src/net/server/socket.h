// The server's side of a TCP connection, with or without TLS.

#pragma once

#include <atomic>
#include <initializer_list>

#include "net/address.h"
#include "net/tls_context.h"
#include "util/clock.h"

namespace weir::net {

// Returns a non-blocking listening socket.
FileDescriptor listen_on(const Address& address);
uint16_t get_local_port(const FileDescriptor& socket);

struct TrafficCounters {
  std::atomic<uint64_t> received_bytes = 0;
  std::atomic<uint64_t> sent_bytes = 0;
};

// Blocking calls on a non-blocking socket. A failure or a timeout throws unavailable.
// Only shut_down() may be called concurrently with other methods.
class Socket {
 public:
  // `tls_context` may be null. The handshake happens inside the first read().
  Socket(FileDescriptor descriptor, SSL_CTX* tls_context, TrafficCounters& counters);

  // Returns 0 when the client has closed the connection.
  size_t read(MutableByteView buffer, Deadline deadline);
  // Sends the concatenation of at most four `parts`.
  void write(std::initializer_list<ByteView> parts, Milliseconds stall_timeout);
  // Returns when few written bytes are unacknowledged, when the client sends or closes, or at
  // `deadline`.
  void wait_until_drained(Deadline deadline);
  // Makes every current and later call return or fail at once.
  void shut_down();

  // True if read() has data although the descriptor may not be readable.
  bool has_buffered_input() const;
  bool is_closed_by_client() const;
  bool has_trusted_certificate() const;
  int get_descriptor() const { return descriptor_.get(); }

 private:
  void write_plain(std::initializer_list<ByteView> parts, Milliseconds stall_timeout);
  void write_encrypted(std::initializer_list<ByteView> parts, Milliseconds stall_timeout);
  // Repeats a TLS call until it succeeds. Returns false if the client has closed the connection.
  bool complete_tls_call(const std::function<int()>& call, Deadline deadline);
  // Waits after a system call that failed with EAGAIN, and throws after any other failure.
  void wait_after_failure(short events, Deadline deadline);
  void wait_until_ready(short events, Deadline deadline);

  FileDescriptor descriptor_;
  CPointer<SSL, SSL_free> tls_;
  TrafficCounters& counters_;
};

}  // namespace weir::net
