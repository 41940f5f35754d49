#include "server/maintenance/compactor.h"

#include <spdlog/spdlog.h>

#include "graph/history_index.h"
#include "graph/query/object_versions.h"
#include "replication/model/retention.h"
#include "server/maintenance/segment_swap.h"

namespace weir::server {

namespace {

// A merge extends the protection of an upload by at most this fraction.
constexpr uint64_t kUploadPeriodsPerLifetime = 8;
// A merge holds a second copy of its sources until they are removed. It frees no space, so it takes
// at most this fraction of what pushes may use, and a large one waits while the disk is nearly
// full.
constexpr uint64_t kUsableSpaceDivisor = 4;

// A merge copies an upload to every voter again, so it waits until the upload has left the links
// and disks for this long, or until so many segments wait that uploads may never pause.
constexpr std::chrono::seconds kUploadPause{2};
constexpr size_t kMaxWaitingSegmentCount = 512;

std::optional<uint64_t> find_upload_period(const replication::State& state,
                                           const replication::SegmentRecord& segment,
                                           Milliseconds retention) {
  if (!is_recent_upload(state, segment, retention)) {
    return std::nullopt;
  }
  const uint64_t lifetime_ms = replication::get_upload_lifetime(retention).count();
  return segment.upload_clock_ms.value() * kUploadPeriodsPerLifetime / lifetime_ms;
}

}  // namespace

Compactor::Compactor(const SegmentReplicator& replicator, const DiskSpace& disk, Metrics& metrics,
                     const MergeTier& tier)
    : replicator_(replicator),
      disk_(disk),
      tier_(tier),
      merged_segment_count_(metrics.add_counter("weir_compaction_merged_segments_total",
                                                "Segments that this node has merged")),
      written_bytes_(metrics.add_counter("weir_compaction_written_bytes_total",
                                         "Bytes of the segments that its merges made")) {}

void Compactor::compact(Repository& repository, const std::stop_token& stop_token) {
  const replication::RepositoryRecord record =
      replication::get_repository(*repository.get_replica().get_state(), repository.get_id());
  Candidates& candidates =
      candidates_.try_emplace(record.id, replication::CatalogCursor(record.id)).first->second;
  if (record.is_sweeping || candidates.checked_index == record.last_segment_index) {
    return;
  }
  const Snapshot snapshot = repository.read_snapshot();

  update_candidates(snapshot, candidates);
  if (Clock::now() < candidates.large_upload_time + kUploadPause &&
      candidates.segments.size() < kMaxWaitingSegmentCount) {
    return;
  }
  const Milliseconds retention = repository.get_replica().get_retention();
  std::vector<const replication::SegmentRecord*> records;
  std::vector<MergeCandidate> segments;
  for (const auto& [index, candidate] : candidates.segments) {
    const auto& [segment, content] = candidate;
    // Merging a damaged segment would fail, and the retries would block all other merges.
    if (repository.is_segment_damaged(storage::SegmentId::from_bytes(segment.id))) {
      continue;
    }
    records.push_back(&segment);
    segments.push_back(
        {segment.size_bytes, content, find_upload_period(*snapshot.state, segment, retention)});
  }
  const std::vector<std::vector<size_t>> merges = choose_merges(segments, tier_);
  if (merges.empty()) {
    candidates.checked_index = record.last_segment_index;
  }
  for (const std::vector<size_t>& indexes : merges) {
    std::vector<storage::SegmentPointer> sources;
    uint64_t source_bytes = 0;
    std::optional<uint64_t> upload_clock_ms;
    for (const size_t index : indexes) {
      sources.push_back(get_catalog_segment(snapshot, records[index]->id));
      source_bytes += segments[index].size_bytes;
      if (segments[index].upload_period) {
        upload_clock_ms = std::max(upload_clock_ms, records[index]->upload_clock_ms);
      }
    }
    if (disk_.has_free_space(source_bytes * kUsableSpaceDivisor)) {
      const DiskSpace::Allocation allocation(disk_, source_bytes, SpaceUse::new_data);
      merge_segments(repository, snapshot, sources, upload_clock_ms, stop_token);
    }
  }
}

// A segment that the database has lost since the snapshot's state is about to leave the catalog.
// One that is not indexed yet is left to a later leader.
void Compactor::update_candidates(const Snapshot& snapshot, Candidates& candidates) const {
  const replication::CatalogCursor::Changes changes = candidates.catalog.move_to(*snapshot.state);
  for (const replication::SegmentRecord& record : changes.removed) {
    candidates.segments.erase(record.index);
  }
  for (const replication::SegmentRecord& record : changes.added) {
    if (!tier_.contains(record.size_bytes)) {
      continue;
    }
    const auto id = storage::SegmentId::from_bytes(record.id);
    if (const std::optional<uint32_t> chunk_count = snapshot.objects.find_chunk_count(id)) {
      if (*chunk_count < kFullSegmentChunkCount) {
        candidates.segments[record.index] = {record, SegmentContent::chunks};
        if (record.size_bytes >= kLargeMergeTier.min_segment_bytes) {
          candidates.large_upload_time = Clock::now();
        }
      }
    } else if (const storage::SegmentPointer segment =
                   id.has_chunk_tag() ? nullptr : snapshot.objects.find_segment(id)) {
      candidates.segments[record.index] = {record, classify_content(segment->get_info())};
    }
  }
}

void Compactor::merge_segments(Repository& repository, const Snapshot& snapshot,
                               std::span<const storage::SegmentPointer> sources,
                               std::optional<uint64_t> upload_clock_ms,
                               const std::stop_token& stop_token) {
  const Deadline start = Clock::now();
  const storage::ObjectReader& reader = snapshot.objects;
  storage::ObjectSet objects;
  for (const storage::SegmentPointer& source : sources) {
    objects |= reader.list_segment_objects(source->get_id());
  }
  graph::HistoryIndex& history = repository.get_history();
  history.update(reader, stop_token);
  const graph::ObjectVersions versions = graph::list_object_versions(history.get_graph(), objects);
  const storage::RewritePlan plan =
      storage::plan_merge(reader, sources, versions.versions_by_path, versions.commits);

  const SwapSizes swap = swap_segments(repository, replicator_, snapshot, sources,
                                       write_segments(repository, snapshot, plan, stop_token),
                                       SpaceUse::new_data, upload_clock_ms);
  merged_segment_count_.Increment(static_cast<double>(sources.size()));
  written_bytes_.Increment(static_cast<double>(swap.added_bytes));
  spdlog::debug("merged {} segments of {} from {} to {} bytes in {:.3f} s", sources.size(),
                repository.get_name(), swap.removed_bytes, swap.added_bytes,
                get_seconds_since(start));
}

}  // namespace weir::server
