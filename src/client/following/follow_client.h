// What commands know of following.

#pragma once

#include "client/fetch/object_fetcher.h"

namespace weir::client {

inline constexpr std::string_view kFollowKey = "weir.follow";

// Has the daemon follow for `repository`, if weir.follow is set. With `is_urgent`, a round starts
// at once. A failure is only a warning. Call it while no other thread creates files.
void request_following(const LocalRepository& repository, Progress& progress,
                       bool is_urgent = false);

class HostStore;

// Throws invalid_input, naming the cause, unless a workspace with `host_store`, which may be null,
// can follow `patterns` on the remote `remote_name`.
void check_follow_settings(std::span<const std::string> patterns, std::string_view remote_name,
                           const HostStore* host_store);

struct FollowStatus {
  std::vector<std::string> patterns;
  // The followed refs that have something left to fetch. It is at least 1 until they are known.
  uint64_t pending_count = 0;
  std::optional<int64_t> last_success_time;  // When nothing was last left, in seconds since 1970.
  std::optional<std::string> last_error;     // Unset if a later round has succeeded.
  uint64_t received_bytes = 0;               // From nodes.
  uint64_t peer_received_bytes = 0;          // From other hosts.
  uint64_t stored_bytes = 0;
};

// Returns nullopt unless weir.follow is set. With a `deadline` it compares with the refs that the
// remote has now, and otherwise with those that the follower has last listed.
std::optional<FollowStatus> get_follow_status(LocalRepository& repository, ObjectFetcher& fetcher,
                                              std::optional<Deadline> deadline);

}  // namespace weir::client
