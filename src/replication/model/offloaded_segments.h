// The object-store tier: which segments are in the store, and which of its objects may be deleted.
//
// Safety argument. A voter evicts only a segment that is recorded as stored, and an uploader
// records it only after reading it back. An object is deleted only after the log has scheduled
// that, and the log does so only for an object that no later command can record: its segment has
// left the catalog, or its *round* has passed. The round is part of each object's key, so a delayed
// upload or deletion never touches an object that counts. A segment of the catalog loses its record
// only in a command that has receipts from a majority of the voters.
//
// The log can go back, by a recovery or when all disks are restored from images. The store then has
// objects of the lost entries, which may be the last copies. So the log schedules the deletion only
// of an object whose upload it has seen begin. The cluster that wrote the older objects may also be
// still running. So a new history (model/history.h) writes under a new cluster id, and deletes no
// *inherited* object before AdoptObjects. model/writer_tokens.h covers an undeclared copy.

#pragma once

#include "replication/model/offloaded_segments.pb.h"
#include "replication/model/repositories.h"
#include "replication/state/command.h"

namespace weir::replication {

inline constexpr FormatLevel kTierFormatLevel = 2;
inline constexpr size_t kClusterIdBytes = 16;

proto::Tier get_tier(const State& state);
// For commands.
void put_tier(State& state, const proto::Tier& tier);

// For begin_history(): starts a round whose objects have `cluster_id`, and makes all earlier ones
// inherited. Does nothing if the tier was never configured.
void inherit_objects(State& state, ByteView cluster_id);

// Also returns a damaged or released record.
std::optional<proto::OffloadedSegment> find_offloaded_segment(const State& state,
                                                              RepositoryId repository_id,
                                                              ByteView segment_id);

// Visits the records in the order of their repositories and segment ids, until `visitor` returns
// false. It starts after the record of `after`, if that names a segment.
void visit_offloaded_segments(const State& state, const proto::Upload& after,
                              absl::FunctionRef<bool(const proto::OffloadedSegment&)> visitor);

// Whether the store is responsible for the segment, so that a voter needs only its tail. Only an
// upload, a removal from the catalog or a new round changes the answer.
bool is_segment_evictable(const State& state, RepositoryId repository_id, ByteView segment_id);

// Whether a write of the object has begun that no RecordUpload has ended. It may still arrive.
bool is_upload_open(const State& state, const proto::Upload& upload);

// Whether the segment is in its catalog, or a restore may still add it.
bool is_segment_in_use(const State& state, const proto::Upload& upload);

// The oldest `max_count` of the scheduled deletions.
proto::ScheduledDeletionList list_scheduled_deletions(const State& state, size_t max_count);

// The oldest `max_count` of the deletions that may be executed: those of owned objects that were
// scheduled before `cutoff_clock_ms`, outside the repositories `skipped_ids`. There are none while
// a second writer is recorded, or if the latest adoption is not before `cutoff_clock_ms`.
proto::ScheduledDeletionList list_due_deletions(const State& state, uint64_t cutoff_clock_ms,
                                                size_t max_count,
                                                std::span<const RepositoryId> skipped_ids);

// For commands that remove the segment from the catalog.
void release_offloaded_segment(State& state, RepositoryId repository_id, ByteView segment_id);

template <typename Arguments, FormatLevel Level = kTierFormatLevel>
struct TierCommand {
  static constexpr FormatLevel kFormatLevel = Level;

  Arguments arguments;

  static auto get_fields(auto& self) { return std::tie(self.arguments); }
};

// Starts a new round. It keeps the cluster id if there is one.
struct ConfigureTier : TierCommand<proto::TierSettings> {
  static constexpr std::string_view kName = "configure_tier";
  Empty apply(State& state) const;
};

// Returns the new round. The uploads in progress can no longer be recorded.
struct BeginTierRound : TierCommand<Empty> {
  static constexpr std::string_view kName = "begin_tier_round";
  uint64_t apply(State& state) const;
};

// Precedes each write of an object. Throws like RecordUpload.
struct BeginUpload : TierCommand<proto::Upload> {
  static constexpr std::string_view kName = "begin_upload";
  Empty apply(State& state) const;
};

// The submitter has read the object back. Throws conflict if the tier is off, the upload's round
// has passed or the segment is not in use.
struct RecordUpload : TierCommand<proto::OffloadedSegment> {
  static constexpr std::string_view kName = "record_upload";
  Empty apply(State& state) const;
};

// Makes the voters responsible for the segment again, in a new round. Does nothing unless the
// upload is recorded as stored.
struct RecordDamagedUpload : TierCommand<proto::Upload> {
  static constexpr std::string_view kName = "record_damaged_upload";
  Empty apply(State& state) const;
};

// Releases records. For a segment of the catalog it throws conflict unless the tier is off, and
// check_segment_durability() holds. It also throws conflict if the round has passed.
struct ReleaseUploads : TierCommand<proto::UploadList> {
  static constexpr std::string_view kName = "release_uploads";
  Empty apply(State& state) const;
};

// Schedules the deletion of those uploads that are open, of earlier rounds and have no record.
struct DiscardUploads : TierCommand<proto::UploadList> {
  static constexpr std::string_view kName = "discard_uploads";
  Empty apply(State& state) const;
};

// The store has confirmed the deletions.
struct CompleteDeletions : TierCommand<proto::ScheduledDeletionList> {
  static constexpr std::string_view kName = "complete_deletions";
  Empty apply(State& state) const;
};

}  // namespace weir::replication
