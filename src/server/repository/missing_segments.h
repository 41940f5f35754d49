#pragma once

#include <map>
#include <mutex>

#include "storage/segment/segment_store.h"
#include "util/clock.h"

namespace weir::server {

struct SegmentTotals {
  uint64_t count = 0;
  uint64_t size_bytes = 0;
};

// The segments of one catalog that a voter may not hold whole, synced and intact. It follows the
// changes of the catalog, so that repair and metrics need not look at the rest. Thread-safe.
class MissingSegments {
 public:
  struct Segment {
    storage::SegmentId id;
    uint64_t size_bytes = 0;
  };

  // The bytes of a segment that another voter is sending. A push is committed by a majority, so the
  // last voter often sees the segment in the catalog first, and must not download it a second time.
  class Arrival final : public Source {
   public:
    Arrival(MissingSegments& missing, const storage::SegmentId& id, Source& input)
        : missing_(missing), id_(id), input_(input) {}
    Arrival(Arrival&&) = delete;
    ~Arrival() override;

    size_t read(MutableByteView buffer) override;

   private:
    MissingSegments& missing_;
    const storage::SegmentId id_;
    Source& input_;
  };

  // Whether the object store is responsible for a segment, which then counts as stored.
  using EvictionCheck = std::function<bool(const storage::SegmentId&)>;

  // `store` must outlive it.
  MissingSegments(storage::SegmentStore& store, EvictionCheck is_evictable)
      : store_(store), is_evictable_(std::move(is_evictable)) {}

  // Adds those of `segments` that are not stored.
  void check_segments(std::span<const Segment> segments);
  void remove_segment(const storage::SegmentId& id);

  // Returns false, and erases the entry, if it is stored by now.
  bool is_still_missing(const storage::SegmentId& id);

  // Whether an Arrival of `id` exists and has had input within the last two seconds.
  bool is_arriving(const storage::SegmentId& id, Clock::time_point now) const;

  // Records the cause of a pass of repair that failed, or that a pass had no failure.
  void record_repair_pass(std::optional<std::string> failure);
  // The latest cause, if several passes in a row have failed.
  std::optional<std::string> find_persistent_failure() const;

  std::vector<Segment> list_segments() const;
  // Exact, unless so many are missing that checking them is left to repair.
  SegmentTotals count_segments();
  // Whether at least `size_bytes` are missing. It checks no more segments than it needs to.
  bool is_missing_at_least(uint64_t size_bytes);

 private:
  bool is_stored(const storage::SegmentId& id) const;

  storage::SegmentStore& store_;
  const EvictionCheck is_evictable_;
  mutable std::mutex mutex_;  // Guards the fields below.
  std::map<storage::SegmentId, uint64_t> sizes_;
  uint64_t total_bytes_ = 0;
  size_t failed_pass_count_ = 0;
  std::optional<std::string> last_failure_;
  std::map<storage::SegmentId, Clock::time_point> last_input_times_;
};

}  // namespace weir::server
