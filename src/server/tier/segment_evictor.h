// Replaces a voter's whole copies of stored segments by their tails, oldest first.
//
// Safety argument. A voter cannot know that its copy is not the last, so it reads and checks the
// whole object immediately before each eviction. The last check of the log and the replacement
// happen under the segment's file lock. A voter that confirms its copy for ReleaseUploads passes a
// read barrier and then takes the same lock, so it either finds the copy gone or has made every
// later check fail.

#pragma once

#include <deque>
#include <map>

#include "server/metrics/metrics.h"
#include "server/repository/disk_space.h"
#include "server/repository/repository.h"
#include "server/tier/bucket.h"

namespace weir::server {

// Only get_cached_bytes() and has_headroom() are thread-safe.
class SegmentEvictor {
 public:
  // As many objects are checked at a time as the leader uploads.
  static constexpr size_t kDefaultThreadCount = 4;

  // `bucket` and `disk` must outlive the evictor.
  SegmentEvictor(Bucket& bucket, const DiskSpace& disk, uint64_t cache_bytes, Metrics& metrics,
                 size_t thread_count = kDefaultThreadCount);

  // Evicts until the evictable copies fit in the cache, and while the disk is full. Its work
  // follows the number of whole copies here, unless a new round has begun. It skips a copy whose
  // eviction fails, and throws such an error at the end. Only the leader records an absent object
  // as damaged: another voter may be configured with a bucket that the uploads did not go to.
  void evict_segments(std::span<const RepositoryPointer> repositories, bool is_leader = false);

  // The size of the whole copies that could be evicted.
  uint64_t get_cached_bytes() const { return cached_bytes_; }
  // Whether the disk has the free space that eviction aims for.
  bool has_headroom() const;

 private:
  struct LocalCopy {
    replication::RepositoryId repository_id = 0;
    storage::SegmentId id;
    uint64_t size_bytes = 0;
    bool is_evictable = false;  // And whole here. It stays so until a new round or its removal.
    // Set while the object is archived, which only an operator can change.
    std::optional<Error> archive_error;
    Deadline retry_time;
  };

  void update_copies(const replication::State& state,
                     std::span<const RepositoryPointer> repositories);
  void evict_copy(Repository& repository, const LocalCopy& copy, bool is_leader);

  Bucket& bucket_;
  const DiskSpace& disk_;
  const uint64_t cache_bytes_;
  const size_t thread_count_;
  prometheus::Counter& evicted_bytes_;
  uint64_t round_ = 0;
  std::map<replication::RepositoryId, uint64_t> last_segment_indexes_;
  std::deque<LocalCopy> copies_;  // The segments that may be whole here, oldest first.
  std::atomic<uint64_t> cached_bytes_ = 0;
};

}  // namespace weir::server
