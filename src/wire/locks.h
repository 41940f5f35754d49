// The lock endpoints. They take the messages of lock_requests.proto.

#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace weir::wire {

inline constexpr std::string_view kChangeLocksEndpoint = "change-locks";
inline constexpr std::string_view kQueryLocksEndpoint = "query-locks";
inline constexpr size_t kMaxPathsPerLockRequest = 200'000;

// Ends the message of a refused request for locks, `kept_count` of which the workspace holds.
inline std::string describe_kept_locks(uint64_t kept_count) {
  return "This workspace already holds the locks on " + std::to_string(kept_count) +
         " of the files, and keeps them.";
}

}  // namespace weir::wire
