#include "platform/network.h"

#include <ws2tcpip.h>

namespace weir {
namespace {

// SIO_TCP_INFO and TCP_INFO_v0 of mstcpip.h.
constexpr DWORD kTcpInformationCode = _WSAIORW(IOC_VENDOR, 39);
struct TcpInformation {
  uint32_t state;
  uint32_t max_segment_bytes;
  uint64_t connection_milliseconds;
  uint32_t has_timestamps;
  uint32_t round_trip_microseconds;
  uint32_t min_round_trip_microseconds;
  uint32_t other_fields[15];
};
constexpr uint32_t kEstablishedState = 4;

}  // namespace

std::optional<Bytes> parse_ip_address(const std::string& text) {
  const bool is_ipv6 = text.find(':') != std::string::npos;
  Bytes bytes(is_ipv6 ? sizeof(in6_addr) : sizeof(in_addr), '\0');
  return ::inet_pton(is_ipv6 ? AF_INET6 : AF_INET, text.c_str(), bytes.data()) == 1
             ? std::optional(bytes)
             : std::nullopt;
}

ConnectingSocket::ConnectingSocket(uintptr_t socket) : socket_(socket) {}

// The number may be that of another socket by now, which only lifts the connect timeout.
std::optional<Clock::duration> ConnectingSocket::measure_round_trip_time() const {
  DWORD version = 0;
  TcpInformation information{};
  DWORD size = 0;
  if (::WSAIoctl(socket_, kTcpInformationCode, &version, sizeof(version), &information,
                 sizeof(information), &size, nullptr, nullptr) != 0 ||
      information.state != kEstablishedState) {
    return std::nullopt;
  }
  return std::chrono::microseconds(information.round_trip_microseconds);
}

void ConnectingSocket::abort_connection() const {}

}  // namespace weir
