#pragma once

#include <ws2tcpip.h>

#include "platform/file.h"
#include "util/clock.h"

namespace weir {

// Call it before any other function of Winsock. Thread-safe.
void start_winsock();

// The result calls closesocket(). It is closed for INVALID_SOCKET.
FileDescriptor adopt_socket(SOCKET socket);
inline SOCKET to_socket(const FileDescriptor& descriptor) {
  return static_cast<SOCKET>(descriptor.get());
}

// Returns false after `timeout`, which is below one second. A failed socket counts as ready.
bool wait_for_socket(const FileDescriptor& socket, bool is_for_output, Milliseconds timeout);

// The numeric host. Empty on failure.
std::string format_address(const sockaddr* address, int size_bytes);

}  // namespace weir
