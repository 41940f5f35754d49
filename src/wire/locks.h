// The lock endpoints. They take the messages of lock_requests.proto.

#pragma once

#include <cstddef>
#include <string_view>

namespace weir::wire {

inline constexpr std::string_view kChangeLocksEndpoint = "change-locks";
inline constexpr std::string_view kQueryLocksEndpoint = "query-locks";
inline constexpr size_t kMaxPathsPerLockRequest = 200'000;

}  // namespace weir::wire
