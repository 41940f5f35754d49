#pragma once

#include "net/http.h"

namespace weir::server {

struct Credentials {
  std::string user;
  std::string secret;
};

// Reads a Basic or Bearer Authorization header. The fields are empty if it is absent or malformed.
Credentials parse_credentials(const net::Headers& headers);

}  // namespace weir::server
