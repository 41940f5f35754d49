// Stores new segments on a majority of the voters. A command may name a segment only after that.

#pragma once

#include <map>
#include <span>

#include "replication/model/segments.h"
#include "server/metrics/metrics.h"
#include "server/peer/peer_client.h"
#include "server/peer/work_queue.h"
#include "storage/segment/segment.h"

namespace weir::server {

// For voters. Thread-safe.
//
// Each voter, this one included, has its own bounded queue, so a slow one delays nobody. Copies
// beyond the majority continue in the background; one that fails is left to background repair.
class SegmentReplicator {
 public:
  struct Transfer;
  using TransferPointer = std::shared_ptr<Transfer>;

  // The arguments must outlive the replicator. Stop `peers` before destroying it.
  SegmentReplicator(replication::Replica& replica, PeerClient& peers, Metrics& metrics);

  // Starts to sync the staged or durable `segment` here and to send it to the other voters.
  TransferPointer start_transfer(replication::RepositoryId repository_id,
                                 storage::SegmentPointer segment);

  // Returns the segment's catalog record once a majority of the active voters has synced it.
  // Failed copies are retried for some seconds; then it throws unavailable, naming each cause.
  replication::Segment wait_for_majority(const TransferPointer& transfer);

  // Does both steps for all of `segments`.
  std::vector<replication::Segment> replicate_segments(
      replication::RepositoryId repository_id, std::span<const storage::SegmentPointer> segments);

 private:
  // The caller holds the transfer's mutex.
  void start_copy(const TransferPointer& transfer, const Peer& voter);
  void copy_segment(Transfer& transfer, const Peer& voter);
  WorkQueue& get_queue(const Peer& voter);

  replication::Replica& replica_;
  PeerClient& peers_;
  prometheus::Counter& failed_copy_count_;
  std::mutex mutex_;                         // Guards `queues_`.
  std::map<std::string, WorkQueue> queues_;  // By voter name.
};

}  // namespace weir::server
