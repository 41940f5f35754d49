#pragma once

#include "platform/file.h"

namespace weir::cli {

inline constexpr int kPortsPerCluster = 100;
inline constexpr size_t kMaxDevVoterCount = 7;
inline constexpr size_t kMaxDevEdgeCount = 64;

// The loopback ports of one local cluster. While the object lives it binds the last port of
// the range, so that no other cluster takes the ports of a node that is down.
class PortRange {
 public:
  // Throws conflict if another process holds the range.
  static PortRange reserve_at(uint16_t base_port);
  // Chooses a range that is unused, and below the ports that the kernel gives to connections.
  static PortRange reserve_any();

  // Voters come first.
  uint16_t get_node_port(size_t node_index) const { return base_port_ + node_index; }
  uint16_t get_etcd_client_port(size_t voter_index) const;
  uint16_t get_etcd_peer_port(size_t voter_index) const;
  // `index` is below 8.
  uint16_t get_object_store_port(size_t index) const;

 private:
  PortRange(uint16_t base_port, FileDescriptor reservation)
      : base_port_(base_port), reservation_(std::move(reservation)) {}

  uint16_t base_port_;
  FileDescriptor reservation_;
};

}  // namespace weir::cli
