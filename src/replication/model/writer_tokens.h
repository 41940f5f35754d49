// Detects a second cluster that writes under this cluster's key prefixes in the object store.
//
// A cluster that is started from a copy of the disks looks like a reboot: it has the same state,
// and would delete objects that the original still needs. The two differ only in their later log
// entries. So before it deletes, and periodically, a cluster logs a random *writer token*, stores
// it in the bucket, and then lists the tokens. A token that its log lacks comes from another log.
//
// Safety argument. A cluster deletes no foreign token, and deletes one of its own only while a
// newer one is stored. Once either of two clusters has stored a token after their logs have forked,
// the other therefore finds it before its next batch of deletions, and stops until AdoptObjects.
// It goes on storing tokens, so the first one stops too.

#pragma once

#include "replication/model/history.h"
#include "replication/model/offloaded_segments.h"

namespace weir::replication {

// The store may execute a failed write later. Its token must then still count as this cluster's.
inline constexpr int kMaxWriterTokenCount = 256;

// This cluster's latest tokens, oldest first.
std::vector<uint64_t> list_writer_tokens(const State& state);

// Precedes the write of `token`. It forgets the oldest tokens that are not among `stored_tokens`.
struct AddWriterToken : TierCommand<proto::AddWriterToken, kHistoryFormatLevel> {
  static constexpr std::string_view kName = "add_writer_token";
  Empty apply(State& state) const;
};

// Stops all deletion from the store.
struct RecordSecondWriter : TierCommand<Empty, kHistoryFormatLevel> {
  static constexpr std::string_view kName = "record_second_writer";
  Empty apply(State& state) const;
};

// An administrator's statement that no other cluster uses this cluster's objects, inherited ones
// included. Deletion resumes after a grace period, in which a running cluster would be detected.
struct AdoptObjects : TierCommand<Empty, kHistoryFormatLevel> {
  static constexpr std::string_view kName = "adopt_objects";
  Empty apply(State& state) const;
};

}  // namespace weir::replication
