// What the client needs of the system's network beside libcurl.

#pragma once

#include "platform/file.h"
#include "util/clock.h"

namespace weir {

// Returns the 4 or 16 bytes of an IPv4 or IPv6 address, in network order, or nullopt for other
// text.
std::optional<Bytes> parse_ip_address(const std::string& text);

// The numeric addresses of this machine's interfaces that are up.
std::vector<std::string> list_own_addresses();

// Watches a TCP socket that a library is connecting, and may close at any time.
class ConnectingSocket {
 public:
  explicit ConnectingSocket(uintptr_t socket);

  // Returns nullopt unless the socket is connected, and the system has measured the time.
  std::optional<Clock::duration> measure_round_trip_time() const;
  // Makes the library's attempt fail. On Windows it does nothing.
  void abort_connection() const;

 private:
  FileDescriptor duplicate_;               // On Linux.
  [[maybe_unused]] uintptr_t socket_ = 0;  // On Windows.
};

}  // namespace weir
