#include "platform/network.h"

#include <ws2tcpip.h>
// It needs the header above.
#include <iphlpapi.h>

#include <array>

#include "platform/windows/handle_state.h"
#include "platform/windows/sockets.h"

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

std::vector<std::string> list_own_addresses() {
  constexpr ULONG kFlags =
      GAA_FLAG_SKIP_ANYCAST | GAA_FLAG_SKIP_MULTICAST | GAA_FLAG_SKIP_DNS_SERVER;
  std::vector<IP_ADAPTER_ADDRESSES> buffer;
  ULONG size_bytes = 16 * kKibibyte;
  ULONG result = ERROR_BUFFER_OVERFLOW;
  while (result == ERROR_BUFFER_OVERFLOW) {
    buffer.resize(size_bytes / sizeof(IP_ADAPTER_ADDRESSES) + 1);
    result = ::GetAdaptersAddresses(AF_UNSPEC, kFlags, nullptr, buffer.data(), &size_bytes);
  }
  std::vector<std::string> addresses;
  for (const auto* adapter = result == ERROR_SUCCESS ? buffer.data() : nullptr; adapter != nullptr;
       adapter = adapter->Next) {
    for (const auto* entry = adapter->FirstUnicastAddress;
         entry != nullptr && adapter->OperStatus == IfOperStatusUp; entry = entry->Next) {
      addresses.push_back(
          format_address(entry->Address.lpSockaddr, entry->Address.iSockaddrLength));
    }
  }
  return addresses;
}

void start_winsock() {
  [[maybe_unused]] static const int result = [] {
    WSADATA data{};
    return ::WSAStartup(MAKEWORD(2, 2), &data);
  }();
}

FileDescriptor adopt_socket(SOCKET socket) {
  FileDescriptor descriptor(static_cast<int>(socket));
  if (descriptor.is_open()) {
    mark_as_socket(descriptor.get());
  }
  return descriptor;
}

bool wait_for_socket(const FileDescriptor& socket, bool is_for_output, Milliseconds timeout) {
  fd_set sockets{.fd_count = 1, .fd_array = {to_socket(socket)}};
  const timeval limit{.tv_usec = static_cast<long>(std::chrono::microseconds(timeout).count())};
  return ::select(0, is_for_output ? nullptr : &sockets, is_for_output ? &sockets : nullptr,
                  nullptr, &limit) != 0;
}

std::string format_address(const sockaddr* address, int size_bytes) {
  start_winsock();
  std::array<char, NI_MAXHOST> text{};
  ::getnameinfo(address, size_bytes, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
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
