// The segment catalog, and the commands with which compaction and garbage collection change it.
//
// Safety argument. Objects leave a repository only at the end of a sweep, and the epoch changes on
// both sides of it. A command that relies on existing objects names the epoch under which it found
// them, and takes effect only if that epoch is current and no sweep is open. It therefore either
// precedes BeginSweep, where the collector sees it, or was verified after the sweep ended.

#pragma once

#include "replication/model/repositories.h"

namespace weir::replication {

struct SegmentRecord {
  Bytes id;  // Opaque here: the storage layer's segment id.
  uint64_t size_bytes = 0;
  uint64_t index = 0;  // Assigned at commit. It increases within the repository.
  // The retention clock at the commit, if that changed no ref: a step of an upload in progress.
  std::optional<uint64_t> upload_clock_ms;

  static auto get_fields(auto& self) {
    return std::tie(self.id, self.size_bytes, self.index, self.upload_clock_ms);
  }
};

// The segments with an index above `after_index`, in ascending index.
std::vector<SegmentRecord> list_segments(const State& state, RepositoryId repository_id,
                                         uint64_t after_index = 0);

// Follows one repository's catalog from state to state, in time proportional to the change. A copy
// is cheap, and keeps only the catalog's part of a state alive.
class CatalogCursor {
 public:
  struct Changes {
    std::vector<SegmentRecord> added;  // In ascending index.
    std::vector<SegmentRecord> removed;
  };

  // It starts at an empty catalog.
  explicit CatalogCursor(RepositoryId repository_id) : repository_id_(repository_id) {}

  // Moves to the catalog of `state`, which may be older.
  Changes move_to(const State& state);

  uint64_t get_segment_count() const { return segment_count_; }
  uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  RepositoryId repository_id_;
  OrderedMap records_;
  uint64_t segment_count_ = 0;
  uint64_t size_bytes_ = 0;
};

std::optional<SegmentRecord> find_segment(const State& state, RepositoryId repository_id,
                                          ByteView id);

// For commands: appends the `segments` that the catalog lacks. The caller stores `repository`.
// Throws like check_segment_durability().
void add_segments(State& state, RepositoryRecord& repository,
                  const std::vector<SegmentRecord>& segments);

// For commands that end the sweep of `epoch`. The first throws conflict if it has ended; the second
// starts a new epoch and stores `repository`.
void check_sweep_is_open(const RepositoryRecord& repository, Epoch epoch);
void end_sweep(State& state, RepositoryRecord& repository);

// Replaces segments by others that hold the same objects. The epoch does not change, so pushes are
// not disturbed. Throws conflict if the repository does not accept `epoch` or lacks a removed id.
struct CommitCompaction {
  static constexpr std::string_view kName = "commit_compaction";

  RepositoryId repository_id = 0;
  Epoch epoch = 0;
  std::vector<Bytes> removed_segment_ids;
  std::vector<SegmentRecord> added_segments;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) {
    return std::tie(self.repository_id, self.epoch, self.removed_segment_ids, self.added_segments);
  }
};

// Opens a sweep and returns the new epoch. Until the sweep ends, no root and no segment is added to
// the repository. The leading voter aborts a sweep of another process at once, since that process
// may have died, and one of its own after kMaxSweepDuration (replica.h). Throws conflict if the
// repository does not accept `epoch`.
struct BeginSweep {
  static constexpr std::string_view kName = "begin_sweep";

  RepositoryId repository_id = 0;
  Epoch epoch = 0;  // The epoch of the mark.
  // For CommitSweep: the segments that it may add. Empty otherwise.
  std::vector<Bytes> staged_segment_ids;
  Bytes collector_id;  // Replica::get_instance_id() of the submitter.

  Epoch apply(State& state) const;
  static auto get_fields(auto& self) {
    return std::tie(self.repository_id, self.epoch, self.staged_segment_ids, self.collector_id);
  }
};

// How programs of the first format level end a sweep; DeleteEntries has taken its place.
// Replaces segments by others that lack the objects being swept, and starts a new epoch.
// Throws conflict if the sweep has ended or the catalog lacks a removed id.
struct CommitSweep {
  static constexpr std::string_view kName = "commit_sweep";

  RepositoryId repository_id = 0;
  Epoch epoch = 0;  // The result of BeginSweep.
  std::vector<Bytes> removed_segment_ids;
  std::vector<SegmentRecord> added_segments;  // Staged, or made under `epoch`.

  Empty apply(State& state) const;
  static auto get_fields(auto& self) {
    return std::tie(self.repository_id, self.epoch, self.removed_segment_ids, self.added_segments);
  }
};

// Ends the sweep in a new epoch with no change to the catalog. Does nothing if it has ended.
struct AbortSweep {
  static constexpr std::string_view kName = "abort_sweep";
  static constexpr FormatLevel kFormatLevel = kFirstFormatLevel;

  RepositoryId repository_id = 0;
  Epoch epoch = 0;  // The result of BeginSweep.

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.repository_id, self.epoch); }
};

}  // namespace weir::replication
