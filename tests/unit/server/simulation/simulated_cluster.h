// Voters made of the real components, from the receiver of a segment to its deletion, with real
// files. Only the log, the network, the free space and the object store are simulated.

#pragma once

#include "server/durability/segment_cleaner.h"
#include "server/maintenance/compactor.h"
#include "server/maintenance/garbage_collection.h"
#include "server/push/push_service.h"
#include "server/repository/segment_repair.h"
#include "server/simulation/seeded_entropy.h"
#include "server/simulation/simulated_bucket.h"
#include "server/simulation/simulated_log.h"
#include "server/tier/segment_evictor.h"
#include "server/tier/segment_uploader.h"
#include "server/tier/tiered_supplier.h"

namespace weir::server::simulation {

inline constexpr Milliseconds kRetention{1000};
inline constexpr uint64_t kSegmentBytes = 16 * kKibibyte;
// As with the defaults, three quarters of it hold the largest segment.
inline constexpr uint64_t kReservedBytes = 256 * kKibibyte;

struct SimulatedCluster;
struct Voter;

// The calls of one process to the others. Each runs as a task of the process that is called.
class SimulatedNetwork final : public SegmentTransport, public SegmentSupplier {
 public:
  SimulatedNetwork(SimulatedCluster& cluster, Voter& self) : cluster_(cluster), self_(self) {}

  bool try_start_task(const Member& voter, std::function<void()> task) override;
  proto::Receipt store_segment(const Member& voter, replication::RepositoryId repository_id,
                               const storage::Segment& segment, SpaceUse use) override;
  proto::Receipt confirm_segments(const Member& voter, replication::RepositoryId repository_id,
                                  std::span<const storage::SegmentId> ids) override;
  std::vector<std::optional<SegmentIds>> list_borrowed_segments(
      std::span<const Member> members, replication::RepositoryId repository_id,
      std::span<const storage::SegmentId> ids) override;

  // The callers of these hold locks, so they do not pause.
  storage::SegmentPointer fetch_segment(replication::RepositoryId repository_id,
                                        storage::SegmentStore& store, const storage::SegmentId& id,
                                        storage::SegmentPart part) override;
  std::vector<storage::SegmentId> find_chunk_segments(
      replication::RepositoryId repository_id, std::span<const git::ObjectId> chunk_ids) override;
  std::shared_ptr<storage::RemoteRangeReader> make_range_reader(
      replication::RepositoryId repository_id) override;

 private:
  class RangeReader;

  proto::Receipt call_voter(const Member& voter, std::function<proto::Receipt(Voter&)> handler);
  // Calls `attempt` with each reachable voter until a call returns. Throws unavailable.
  void try_peers(absl::FunctionRef<void(Voter&)> attempt);

  SimulatedCluster& cluster_;
  Voter& self_;
};

// Takes barriers without a pause, for callers that hold locks.
class UnpausedLog;

// One run of a voter's program.
struct Process {
  Process(SimulatedCluster& cluster, Voter& voter, replication::Sequence sequence);
  ~Process();

  SimulatedLog log;
  SimulatedNetwork network;
  Metrics metrics;
  DiskSpace disk;
  BucketReader bucket_reader;
  const std::unique_ptr<UnpausedLog> supplier_log;
  TieredSupplier supplier;
  const RepositoryPointer repository;
  Incarnation incarnation;
  SegmentReceiver receiver;
  SegmentReplicator replicator;
  BorrowerPoll borrowers{network, disk};
  SegmentCleaner cleaner;
  SegmentRepair repair;
  PushService pushes;
  Compactor compactor;
  CollectionCheckpoint checkpoint;
  SegmentUploader uploader;
  SegmentEvictor evictor;
  std::set<std::string_view> running_activities;
};

struct Voter {
  Path get_segment_directory() const { return directory / "segments"; }
  uint64_t get_used_bytes() const;
  bool has_whole_file(ByteView segment_id) const;

  replication::Member member;
  Path directory;
  uint64_t capacity_bytes = kGibibyte;
  replication::Sequence stored_sequence = 0;
  bool is_isolated = false;
  bool is_rebuilding = false;        // It has lost its disk, and has not been found healthy since.
  std::unique_ptr<Process> process;  // Null while it is down.
};

struct SimulatedCluster {
  // All voters are up, and the cluster has one empty repository.
  SimulatedCluster(uint64_t seed, size_t voter_count);
  ~SimulatedCluster();

  void start(Voter& voter);
  void kill(Voter& voter);
  // The voter must be down.
  void replace_disk(Voter& voter);
  void update_quorum();

  const TemporaryDirectory directory;
  const SeededEntropy entropy;
  Scheduler scheduler;
  SharedLog log;
  SimulatedBucket bucket{scheduler};
  replication::RepositoryId repository_id = 0;
  std::deque<Voter> voters;
};

}  // namespace weir::server::simulation
