// The path of every push: verify the objects, store them on a majority, commit the ref transaction.

#pragma once

#include "replication/model/update_refs.h"
#include "server/checks/push_options.h"
#include "server/durability/segment_replicator.h"
#include "server/push/push_outcome.h"
#include "server/repository/disk_space.h"
#include "server/repository/repository.h"
#include "server/submit/branch_holds.h"
#include "storage/ingest/ingested_pack.h"

namespace weir::server {

struct PushRequest {
  std::vector<replication::RefUpdate> updates;  // The service sets each peeled_value.
  bool is_atomic = false;
  replication::PushIdentity identity;
  bool is_repeated = false;    // Another copy with this identity may have been executed.
  bool may_be_resent = false;  // Git may have sent a copy before, with another identity or none.
  std::string author;
  bool is_administrator = false;
  bool overrides_protection = false;  // Only for an administrator's restoration of a ref.
  git::ObjectId undone_value;         // Of a restoration: the new value of the undone change.
  ParsedPushOptions options;
  // From a barrier that began after the request. Without it, the push takes a barrier of its own.
  std::optional<RefSnapshot> refs;

  // Verifies the pushed objects and stages their segments. Empty if the push carries no objects.
  std::function<storage::IngestedPack(storage::SegmentStore&, const storage::ObjectReader&,
                                      const storage::IngestOptions&)>
      ingest;
  // Optional. Receives the rest of the request, without verifying it, for a later `ingest`.
  std::function<void()> spool_pack;
};

// Returns `request.refs`, or else does as Repository::read_refs(). A client gets keepalives only
// once its whole request is received, so the pack is spooled if the barrier is slow or the push has
// to wait for a sweep. If the barrier fails and `request.may_be_resent`, the outcome is unknown:
// this node's state may lack an earlier copy that has taken effect.
RefSnapshot read_refs_for_push(Repository& repository, const PushRequest& request,
                               PushOutcome& outcome);

// For voters: wrap the route's handler with VoterForwarder. Thread-safe.
class PushService {
 public:
  // The references must outlive the service.
  PushService(const SegmentReplicator& replicator, const DiskSpace& disk,
              storage::IngestOptions ingest_options, Metrics& metrics);

  // Returns the rejected updates, in ascending index. Every other update has taken effect, and is
  // synced with its objects on a majority of the voters.
  // Pass an Error that it throws to `outcome.record_failure()`.
  std::vector<replication::RefRejection> execute_push(Repository& repository,
                                                      const PushRequest& request,
                                                      PushOutcome& outcome);
  // The same, but it throws what PushOutcome::record_failure() returns.
  std::vector<replication::RefRejection> execute_push(Repository& repository,
                                                      const PushRequest& request);

  // A push waits for the holds of its refs before it commits.
  BranchHolds& get_branch_holds() { return branch_holds_; }

 private:
  BranchHolds branch_holds_;
  const SegmentReplicator& replicator_;
  const DiskSpace& disk_;
  const storage::IngestOptions ingest_options_;  // Each push sets its epoch and callbacks.
  prometheus::Counter& accepted_count_;
  prometheus::Counter& rejected_count_;
  prometheus::Counter& failed_count_;
  prometheus::Histogram& duration_;
};

}  // namespace weir::server
