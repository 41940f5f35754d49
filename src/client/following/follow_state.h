// A follower's report. It is kept beside the followed data, so that it is lost with that.

#pragma once

#include "client/following/follow_state.pb.h"
#include "client/store/local_repository.h"
#include "wire/refs.h"

namespace weir::client {

// Returns an empty state if the file is absent or damaged.
proto::FollowState read_follow_state(const Path& followed_directory);
void write_follow_state(const Path& followed_directory, const proto::FollowState& state);

struct FollowedFiles {
  uint64_t checksum = 0;  // Of the names and sizes.
  uint64_t byte_count = 0;
};

// Surveys the followed packs and their records.
FollowedFiles survey_followed_files(const Path& followed_directory);

// Covers HEAD, the profile and the filter.
uint64_t compute_workspace_checksum(const LocalRepository& repository);
// Changes when a ref that was complete may no longer be.
uint64_t compute_follow_basis(const Path& followed_directory, uint64_t workspace_checksum);

// The number of `refs` that `state` does not report as complete for `basis`.
uint64_t count_pending_refs(const proto::FollowState& state, uint64_t basis,
                            std::span<const wire::Ref> refs);

}  // namespace weir::client
