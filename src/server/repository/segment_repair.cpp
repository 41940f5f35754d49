#include "server/repository/segment_repair.h"

#include <spdlog/spdlog.h>

namespace weir::server {
namespace {

using storage::SegmentPart;

constexpr size_t kMaxParallelRepairs = 4;

// One lost entry fails the download of a whole segment, and must not leave the others with fewer
// copies.
void copy_intact_entries(Repository& repository, const storage::SegmentId& id) {
  try {
    const storage::SegmentPointer segment = repository.load_segment(id);
    if (segment->get_local_part() == SegmentPart::tail) {
      repository.get_segment_store().install_intact_entries(*segment);
    }
  } catch (const Error& error) {
    spdlog::debug("the intact entries of segment {} were not copied: {}", id, error.what());
  }
}

}  // namespace

SegmentTotals count_missing_segments(RepositoryRegistry& repositories) {
  SegmentTotals totals;
  for (const RepositoryPointer& repository : repositories.list_repositories()) {
    const SegmentTotals missing = repository->count_missing_segments();
    totals.count += missing.count;
    totals.size_bytes += missing.size_bytes;
  }
  return totals;
}

SegmentRepair::SegmentRepair(const DiskSpace& disk, Metrics& metrics)
    : disk_(disk),
      repaired_bytes_(metrics.add_counter("weir_repaired_segment_bytes_total",
                                          "Bytes of segments that background repair fetched")) {}

void SegmentRepair::repair_repository(Repository& repository, const std::stop_token& stop_token) {
  const std::vector<MissingSegments::Segment> partial_segments =
      repository.get_missing_segments().list_segments();
  // A segment that fails must not keep the others waiting. One message stands for the pass.
  std::atomic<bool> has_failed = false;
  std::optional<std::string> failure;
  run_on_threads(partial_segments.size(), kMaxParallelRepairs, [&](size_t index) {
    try {
      if (!stop_token.stop_requested()) {
        repair_segment(repository, partial_segments[index]);
      }
    } catch (const Error& error) {
      if (!has_failed.exchange(true)) {
        failure =
            fmt::format("repair of repository {} failed: {}", repository.get_name(), error.what());
        spdlog::warn("{}", *failure);
      }
    }
  });
  repository.get_missing_segments().record_repair_pass(std::move(failure));
}

void SegmentRepair::repair_segment(Repository& repository,
                                   const MissingSegments::Segment& segment) {
  MissingSegments& missing = repository.get_missing_segments();
  if (!repository.get_objects().open_reader().has_segment(segment.id)) {
    missing.remove_segment(segment.id);
  }
  if (!missing.is_still_missing(segment.id) || missing.is_arriving(segment.id, Clock::now())) {
    return;
  }
  const DiskSpace::Allocation allocation(disk_, segment.size_bytes, SpaceUse::maintenance);
  try {
    repository.fetch_segment(segment.id, SegmentPart::whole);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::io_failure) {
      copy_intact_entries(repository, segment.id);
    }
    if (missing.is_still_missing(segment.id)) {
      throw;
    }
  }
  missing.is_still_missing(segment.id);
  repaired_bytes_.Increment(segment.size_bytes);
}

}  // namespace weir::server
