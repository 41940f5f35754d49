#pragma once

#include <deque>
#include <map>

#include "server/metrics/metrics.h"
#include "server/repository/repository.h"
#include "server/tier/bucket.h"

namespace weir::server {

// Copies sealed blob segments to the object store, reads them back, and records that in the log.
// Only upload_segment(), is_sealed() and get_pending_bytes() are thread-safe.
class SegmentUploader {
 public:
  // `bucket` must outlive the uploader.
  SegmentUploader(Bucket& bucket, uint64_t min_segment_bytes, size_t thread_count,
                  Metrics& metrics);

  // Whether the store takes the segment: it is large, and mostly blobs.
  bool is_sealed(const storage::SegmentInfo& info) const;

  // Throws unavailable, corruption if the object reads back wrong, and conflict like RecordUpload.
  void upload_segment(Repository& repository, const storage::Segment& segment);

  // Uploads a few of the segments that the store lacks, and returns whether more are waiting. It
  // looks only at segments that are new since the last call, unless a new round has begun. After a
  // failure it throws, and other segments go first next time.
  bool upload_next_segments(Repository& repository);

  // Makes the next calls also upload the blob segments that are still waiting to be merged. A merge
  // needs free space, so they could otherwise fill the disk for good. It reads the whole catalog.
  void add_unmerged_segments(Repository& repository);

  // Clears the queue of segments, when another voter takes over.
  void reset();
  uint64_t get_pending_bytes() const { return pending_bytes_; }

 private:
  struct Queue {
    uint64_t round = 0;
    uint64_t last_segment_index = 0;
    std::deque<replication::SegmentRecord> segments;
  };

  void update_queue(const RefSnapshot& refs, Queue& queue);
  void add_to_queue(const RefSnapshot& refs, uint64_t after_index, uint64_t min_bytes,
                    Queue& queue);

  Bucket& bucket_;
  const uint64_t min_segment_bytes_;
  const size_t thread_count_;
  prometheus::Counter& uploaded_bytes_;
  std::map<replication::RepositoryId, Queue> queues_;
  std::atomic<uint64_t> pending_bytes_ = 0;
};

// The size of the repository's blob segments that the store will take and has not got yet. It reads
// the whole catalog.
uint64_t count_unstored_bytes(Repository& repository);

}  // namespace weir::server
