#include "platform/network.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <ifaddrs.h>
#include <linux/tcp.h>
#include <net/if.h>
#include <netdb.h>
#include <netinet/in.h>

#include <array>

#include "util/c_pointer.h"

namespace weir {

std::optional<Bytes> parse_ip_address(const std::string& text) {
  const bool is_ipv6 = text.find(':') != std::string::npos;
  Bytes bytes(is_ipv6 ? sizeof(in6_addr) : sizeof(in_addr), '\0');
  return ::inet_pton(is_ipv6 ? AF_INET6 : AF_INET, text.c_str(), bytes.data()) == 1
             ? std::optional(bytes)
             : std::nullopt;
}

std::vector<std::string> list_own_addresses() {
  ifaddrs* first = nullptr;
  ::getifaddrs(&first);
  const CPointer<ifaddrs, ::freeifaddrs> owner(first);
  std::vector<std::string> addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    std::array<char, NI_MAXHOST> text = {};
    if (entry->ifa_addr != nullptr && (entry->ifa_flags & IFF_UP) != 0 &&
        ::getnameinfo(entry->ifa_addr, sizeof(sockaddr_in6), text.data(), text.size(), nullptr, 0,
                      NI_NUMERICHOST) == 0) {
      addresses.emplace_back(text.data());
    }
  }
  return addresses;
}

ConnectingSocket::ConnectingSocket(uintptr_t socket)
    : duplicate_(::fcntl(static_cast<int>(socket), F_DUPFD_CLOEXEC, 0)) {}

std::optional<Clock::duration> ConnectingSocket::measure_round_trip_time() const {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(duplicate_.get(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      info.tcpi_min_rtt == UINT32_MAX) {
    return std::nullopt;
  }
  return std::chrono::microseconds(info.tcpi_min_rtt);
}

void ConnectingSocket::abort_connection() const {
  ::shutdown(duplicate_.get(), SHUT_RDWR);
}

}  // namespace weir
