// Stores new segments on a majority of the voters, and submits the command that names them.

#pragma once

#include "server/durability/segment_receiver.h"
#include "server/durability/segment_transport.h"
#include "server/metrics/metrics.h"

namespace weir::server {

struct ReplicationOptions {
  Milliseconds retry_interval{200};
  // How long a failed copy is retried, from its first failure.
  Milliseconds retry_period{5000};
  // Optional. Called before each wait for copies, so that a simulator can run their tasks.
  std::function<void()> before_wait;
};

// What the proposals of one voter share. Its parts must outlive the tasks of `transport`.
struct SegmentReplicator {
  SegmentReplicator(SegmentReceiver& local_receiver, SegmentTransport& peer_transport,
                    Metrics& metrics, ReplicationOptions replication_options = {});

  SegmentReceiver& receiver;
  SegmentTransport& transport;
  const ReplicationOptions options;
  prometheus::Counter& failed_copy_count;
  prometheus::Counter& stale_receipt_count;
};

// Thrown when a command was submitted and no result came: it may or may not take effect.
class UnknownCommitOutcome : public Error {
 public:
  explicit UnknownCommitOutcome(const Error& cause) : Error(cause) {}
};

// The new segments of one command. While it lives, every node keeps its copies of them; afterwards
// those that were not committed are removed within seconds. Copies beyond the majority continue in
// the background, and one that fails is left to repair. Thread-safe, except for commit().
class SegmentProposal {
 public:
  SegmentProposal(const SegmentReplicator& replicator, Repository& repository, SpaceUse use);

  // Starts to sync the staged or durable `segment` here, and to send it to the other voters.
  // A segment that has been added is ignored.
  void add_segment(const storage::SegmentPointer& segment);
  // Adds a segment that the voters probably have. If one lacks it, it gets this node's copy.
  void add_replicated_segment(const storage::SegmentId& id);

  // Returns once a majority of the active voters has synced each segment. Failed copies are retried
  // for some seconds; then it throws unavailable, naming each cause.
  void wait_for_majority();

  // Waits for the majority and submits `command` with the receipts. If too many of them have become
  // invalid, it replicates again. Throws like wait_for_majority() and ReplicatedLog::submit(), but
  // only after UnknownCommitOutcome may the command have taken effect.
  template <replication::Command Type>
  replication::CommandResult<Type> commit(const Type& command,
                                          Milliseconds timeout = replication::kDefaultTimeout) {
    log_.require_format_level(replication::get_required_format_level<Type>(), Type::kName);
    return replication::deserialize<replication::CommandResult<Type>>(
        commit_encoded(replication::encode_command(command), timeout));
  }

 private:
  class Transfer;

  Bytes commit_encoded(ByteView encoded_command, Milliseconds timeout);
  // Returns nullopt if the command was not applied for lack of valid receipts.
  std::optional<Bytes> try_submit(ByteView encoded_command, Milliseconds timeout);

  replication::ReplicatedLog& log_;
  const std::shared_ptr<Transfer> transfer_;  // Shared with the tasks in progress.
};

// The record of `segment` for a command that adds it to a catalog.
replication::SegmentRecord make_catalog_record(const storage::Segment& segment);

}  // namespace weir::server
