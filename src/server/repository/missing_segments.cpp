#include "server/repository/missing_segments.h"

#include <absl/container/flat_hash_set.h>

namespace weir::server {
namespace {

// For more segments than this, one listing of the directory is cheaper than asking for each file.
constexpr size_t kMaxSeparateCheckCount = 4096;
constexpr Milliseconds kMaxArrivalSilence = std::chrono::seconds(2);
constexpr size_t kPersistentFailureCount = 3;

}  // namespace

MissingSegments::Arrival::~Arrival() {
  const std::scoped_lock lock(missing_.mutex_);
  missing_.last_input_times_.erase(id_);
}

size_t MissingSegments::Arrival::read(MutableByteView buffer) {
  const size_t size = input_.read(buffer);
  const std::scoped_lock lock(missing_.mutex_);
  missing_.last_input_times_[id_] = Clock::now();
  return size;
}

bool MissingSegments::is_arriving(const storage::SegmentId& id, Clock::time_point now) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = last_input_times_.find(id);
  return entry != last_input_times_.end() && now - entry->second < kMaxArrivalSilence;
}

void MissingSegments::check_segments(std::span<const Segment> segments) {
  absl::flat_hash_set<storage::SegmentId> listed_ids;
  const bool uses_listing = segments.size() > kMaxSeparateCheckCount;
  for (const storage::StoredSegment& file :
       uses_listing ? store_.list_segments() : std::vector<storage::StoredSegment>()) {
    if (file.part == storage::SegmentPart::whole && !store_.is_being_removed(file.id)) {
      listed_ids.insert(file.id);
    }
  }
  for (const Segment& segment : segments) {
    if (uses_listing ? !listed_ids.contains(segment.id) && !is_evictable_(segment.id)
                     : !is_stored(segment.id)) {
      const std::scoped_lock lock(mutex_);
      total_bytes_ +=
          sizes_.emplace(segment.id, segment.size_bytes).second ? segment.size_bytes : 0;
    }
  }
}

void MissingSegments::remove_segment(const storage::SegmentId& id) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = sizes_.extract(id)) {
    total_bytes_ -= entry.mapped();
  }
}

bool MissingSegments::is_still_missing(const storage::SegmentId& id) {
  if (is_stored(id)) {
    remove_segment(id);
  }
  const std::scoped_lock lock(mutex_);
  return sizes_.contains(id);
}

void MissingSegments::record_repair_pass(std::optional<std::string> failure) {
  const std::scoped_lock lock(mutex_);
  failed_pass_count_ = failure ? failed_pass_count_ + 1 : 0;
  last_failure_ = std::move(failure);
}

std::optional<std::string> MissingSegments::find_persistent_failure() const {
  const std::scoped_lock lock(mutex_);
  return failed_pass_count_ >= kPersistentFailureCount ? last_failure_ : std::nullopt;
}

std::vector<MissingSegments::Segment> MissingSegments::list_segments() const {
  const std::scoped_lock lock(mutex_);
  std::vector<Segment> segments;
  segments.reserve(sizes_.size());
  for (const auto& [id, size_bytes] : sizes_) {
    segments.push_back({id, size_bytes});
  }
  return segments;
}

SegmentTotals MissingSegments::count_segments() {
  std::unique_lock lock(mutex_);
  if (sizes_.size() <= kMaxSeparateCheckCount) {
    lock.unlock();
    for (const Segment& segment : list_segments()) {
      is_still_missing(segment.id);
    }
    lock.lock();
  }
  return {sizes_.size(), total_bytes_};
}

bool MissingSegments::is_missing_at_least(uint64_t size_bytes) {
  uint64_t missing_bytes = 0;
  std::unique_lock lock(mutex_);
  auto entry = sizes_.begin();
  while (missing_bytes < size_bytes && size_bytes <= total_bytes_ && entry != sizes_.end()) {
    const Segment segment{entry->first, entry->second};
    lock.unlock();
    missing_bytes += is_still_missing(segment.id) ? segment.size_bytes : 0;
    lock.lock();
    entry = sizes_.upper_bound(segment.id);
  }
  return missing_bytes >= size_bytes;
}

bool MissingSegments::is_stored(const storage::SegmentId& id) const {
  return !store_.get_damaged_segments().contains(id) &&
         (store_.has_whole_file(id) || is_evictable_(id));
}

}  // namespace weir::server
