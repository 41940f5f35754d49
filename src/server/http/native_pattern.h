#pragma once

#include <fmt/format.h>

#include "wire/protocol.h"

namespace weir::server {

// Returns the Route::pattern of an endpoint of the native protocol.
inline std::string make_native_pattern(std::string_view endpoint) {
  return fmt::format("/{{repository}}.git{}{}", wire::kPathPrefix, endpoint);
}

}  // namespace weir::server
