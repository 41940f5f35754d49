#pragma once

#include <string>
#include <vector>

namespace weir::client {

// Opens a TCP connection to each of `urls` at once, and returns the indexes of those that connect
// about as fast as the fastest. The kernel answers a handshake, so the time measures distance and
// not load. It waits for no slower node. The result is empty if none connects, as behind a proxy.
std::vector<size_t> find_near_nodes(const std::vector<std::string>& urls);

}  // namespace weir::client
