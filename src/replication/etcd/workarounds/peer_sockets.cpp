#include "replication/etcd/workarounds/peer_sockets.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "platform/file.h"
#include "util/error.h"

namespace weir::replication {
namespace {

// An IPv4 address has its port at the same offset as an IPv6 address.
bool is_bound_to_port(int descriptor, uint16_t port) {
  sockaddr_in6 address{};
  socklen_t size = sizeof(address);
  return ::getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
         (address.sin6_family == AF_INET || address.sin6_family == AF_INET6) &&
         ntohs(address.sin6_port) == port;
}

}  // namespace

void set_unacknowledged_data_timeout(pid_t pid, uint16_t port, Milliseconds timeout) {
  const FileDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  if (!process.is_open()) {
    throw_system_error("open process", std::to_string(pid));
  }
  const auto timeout_ms = static_cast<unsigned>(timeout.count());
  std::error_code error;
  for (const auto& entry :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", pid), error)) {
    const int number = std::stoi(entry.path().filename());
    const FileDescriptor copy(
        static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), number, 0)));
    if (!copy.is_open() && errno != EBADF) {
      throw_system_error("access the sockets of process", std::to_string(pid));
    }
    if (is_bound_to_port(copy.get(), port)) {
      ::setsockopt(copy.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_ms, sizeof(timeout_ms));
    }
  }
}

}  // namespace weir::replication
