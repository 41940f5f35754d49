#pragma once

#include <string_view>

namespace weir::wire {

// Starts the text of every access token.
inline constexpr std::string_view kTokenPrefix = "weir1_";

}  // namespace weir::wire
