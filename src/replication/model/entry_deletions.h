// Garbage collection deletes an object by listing its entries here. That takes no disk space and
// changes no segment. A later rewrite of one segment, which changes no object, frees the bytes.

#pragma once

#include "replication/model/entry_deletions.pb.h"
#include "replication/model/segments.h"
#include "replication/state/command.h"

namespace weir::replication {

inline constexpr FormatLevel kEntryDeletionFormatLevel = 2;

// Returns false to end the scan.
using EntryDeletionVisitor = absl::FunctionRef<bool(const proto::EntryDeletion& deletion)>;

std::optional<proto::EntryDeletion> find_entry_deletion(const State& state,
                                                        RepositoryId repository_id,
                                                        ByteView segment_id);

// Visits the records with an index above `after_index`. To follow the catalog, pass the previous
// RepositoryRecord::last_segment_index.
void visit_entry_deletions(const State& state, RepositoryId repository_id, uint64_t after_index,
                           EntryDeletionVisitor visitor);

// Visits the records with is_rewrite_due, the lowest retained_bytes first.
void visit_due_rewrites(const State& state, RepositoryId repository_id,
                        EntryDeletionVisitor visitor);

// The sum of deleted_bytes.
uint64_t get_deleted_bytes(const State& state, RepositoryId repository_id);

// For commands that remove the segment from the catalog.
void erase_entry_deletion(State& state, RepositoryId repository_id, ByteView segment_id);

// Replaces the records of some segments, and ends the sweep in a new epoch. Throws conflict if the
// sweep has ended or the catalog lacks a segment.
struct DeleteEntries {
  static constexpr std::string_view kName = "delete_entries";
  static constexpr FormatLevel kFormatLevel = kEntryDeletionFormatLevel;

  proto::DeleteEntries arguments;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.arguments); }
};

// Adds `segments` as an upload, and deletes the unreadable entries of which they hold new copies,
// as a whole sweep. Returns false, and changes nothing, unless the repository accepts `epoch` and
// its catalog has each segment of `deletions`.
struct ReplaceEntries {
  static constexpr std::string_view kName = "replace_entries";
  static constexpr FormatLevel kFormatLevel = 3;

  RepositoryId repository_id = 0;
  Epoch epoch = 0;
  std::vector<SegmentRecord> segments;
  std::vector<proto::EntryDeletion> deletions;

  bool apply(State& state) const;
  static auto get_fields(auto& self) {
    return std::tie(self.repository_id, self.epoch, self.segments, self.deletions);
  }
};

// Returns nullopt unless a mark is recorded for the repository's current epoch.
std::optional<proto::ChunkMark> find_chunk_mark(const State& state,
                                                const RepositoryRecord& repository);

// Saves the next leader's first collection from reading every manifest. Throws not_found.
struct RecordChunkMark {
  static constexpr std::string_view kName = "record_chunk_mark";
  static constexpr FormatLevel kFormatLevel = kEntryDeletionFormatLevel;

  proto::ChunkMark mark;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.mark); }
};

}  // namespace weir::replication
