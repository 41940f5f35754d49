// History plans. A slice's key lists runs of segment entries, and segments are identical on every
// node, so any node serves a slice by copying stored bytes.

#pragma once

#include <tuple>

#include "replication/model/repositories.h"
#include "storage/pack/history_run.h"
#include "util/lru_cache.h"
#include "util/single_flight.h"
#include "wire/history.h"

namespace weir::server {

// Cuts selections of objects into slices. It remembers the runs of each large segment with their
// objects, so a clone's plan costs one bitmap comparison for each run, not a step for each object,
// however the refs move. Thread-safe.
class HistoryPlanner {
 public:
  HistoryPlanner();

  // `reader` reads `repository`.
  wire::HistoryPlan plan(replication::RepositoryId repository, const storage::ObjectReader& reader,
                         storage::ObjectSet objects);

 private:
  struct KnownRun {
    storage::HistoryRun run;
    storage::ObjectSet objects;
    wire::SliceKind kind;  // commits or history.
  };
  using KnownRuns = std::vector<KnownRun>;
  // The last element counts the segment's deleted entries, which no run may have.
  using SegmentKey = std::tuple<replication::RepositoryId, storage::SegmentId, uint64_t>;

  std::shared_ptr<const KnownRuns> get_known_runs(const SegmentKey& key,
                                                  const storage::ObjectReader& reader,
                                                  const storage::Segment& segment);
  static KnownRuns cut_segment(const storage::ObjectReader& reader,
                               const storage::Segment& segment);

  LruCache<SegmentKey, KnownRuns> known_runs_;
  SingleFlight<SegmentKey, std::shared_ptr<const KnownRuns>> cuts_;
};

// Throws invalid_input.
std::vector<storage::HistoryRun> decode_history_key(ByteView key);

}  // namespace weir::server
