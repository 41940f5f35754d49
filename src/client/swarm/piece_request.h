// Another host's request for pieces. wire/swarm.h describes its format.

#pragma once

#include <vector>

#include "net/exchange.h"

namespace weir::client {

struct PieceRequest {
  Bytes store_name;
  std::vector<Bytes> piece_ids;
  Bytes credential;
  Milliseconds wait;
};

// Throws invalid_input. A credential that is absent or malformed becomes an empty one.
PieceRequest parse_piece_request(const net::Request& request);

}  // namespace weir::client
