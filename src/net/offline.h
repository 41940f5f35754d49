#pragma once

#include <string_view>

namespace weir::net {

// In each response of a node whose site is offline: the seconds since it last reached a quorum. An
// error response keeps this field of the handler's headers. A write to a repository that gets it
// has had no effect.
inline constexpr std::string_view kOfflineHeader = "Weir-Offline";

}  // namespace weir::net
