// A push that got no answer, or whose command was killed, may still take effect. The workspace
// records its nonce, and its next submit or lock request makes the server cancel it first.
//
// Each record is a file in the common Git directory. Its name has the nonce, its content is the
// remote's name, and a running push holds its flock(2). It is not synced.

#pragma once

#include "client/store/local_repository.h"

namespace weir::client {

// Call it before sending the push. The record is not listed while the result is open.
File record_unanswered_push(const LocalRepository& repository, uint64_t nonce);

// The nonces for the repository's remote, at most wire::kMaxCancelledPushCount.
std::vector<uint64_t> list_unanswered_pushes(const LocalRepository& repository);

// A record that cannot be removed stays, since cancelling its push again is harmless.
void erase_unanswered_pushes(const LocalRepository& repository, std::span<const uint64_t> nonces);

}  // namespace weir::client
