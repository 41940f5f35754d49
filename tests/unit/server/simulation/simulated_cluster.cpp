#include "server/simulation/simulated_cluster.h"

#include "replication/model/format_level.h"
#include "replication/model/receipts.h"
#include "storage/segment/segment_source.h"
#include "util/text.h"

namespace weir::server::simulation {
namespace {

using replication::RepositoryId;
using storage::SegmentId;
using storage::SegmentPart;

constexpr MergeTier kMergeTier = {"simulated", 0, kSegmentBytes / 2, 3};
constexpr uint64_t kMinUploadBytes = 4 * kKibibyte;
constexpr uint64_t kTierCacheBytes = 32 * kKibibyte;
constexpr uint64_t kMaxUnchunkedBlobBytes = 4 * kKibibyte;

// Memory makes each sync free.
Path choose_parent_directory() {
  return std::getenv("TMPDIR") == nullptr && std::filesystem::is_directory("/dev/shm")
             ? "/dev/shm"
             : std::filesystem::temp_directory_path();
}

bool can_reach(const Voter& caller, const Voter& callee) {
  return caller.process && callee.process && !caller.is_isolated && !callee.is_isolated;
}

Voter& get_voter(SimulatedCluster& cluster, std::string_view name) {
  return *std::ranges::find(cluster.voters, name,
                            [](const Voter& voter) -> auto& { return voter.member.name; });
}

}  // namespace

class UnpausedLog final : public replication::ReplicatedLog {
 public:
  explicit UnpausedLog(SimulatedLog& log) : log_(log) {}

  replication::StatePtr get_state() const override { return log_.get_state(); }
  Bytes submit_encoded(ByteView /*encoded_command*/, Milliseconds /*timeout*/) override {
    throw Violation("a supplier wrote to the log");
  }
  replication::Membership get_membership() const override {
    return replication::get_membership(*get_state());
  }
  const replication::ReplicaOptions& get_options() const override { return log_.get_options(); }

 private:
  replication::StatePtr pass_read_barrier(Milliseconds timeout) override {
    const Scheduler::AtomicSection atomic;
    return log_.read_current_state(timeout);
  }
  replication::StatePtr wait_for_sequence(replication::Sequence /*sequence*/, Deadline /*deadline*/,
                                          const std::stop_token& /*stop_token*/) const override {
    return get_state();
  }

  SimulatedLog& log_;
};

class SimulatedNetwork::RangeReader final : public storage::RemoteRangeReader {
 public:
  explicit RangeReader(SimulatedNetwork& network) : network_(network) {}

  void read_range(const SegmentId& id, uint64_t offset, MutableByteView buffer,
                  absl::FunctionRef<bool()> is_intact) override {
    network_.try_peers([&](Voter& peer) {
      const Bytes bytes = peer.process->repository->read_range_for_peer(id, offset, buffer.size());
      std::ranges::copy(bytes, buffer.begin());
      if (!is_intact()) {
        throw Error(ErrorCode::corruption, "its copy does not match the checksum");
      }
    });
  }

 private:
  SimulatedNetwork& network_;
};

bool SimulatedNetwork::try_start_task(const Member& /*voter*/, std::function<void()> task) {
  cluster_.scheduler.start_task(&self_, std::move(task));
  return true;
}

proto::Receipt SimulatedNetwork::store_segment(const Member& voter, RepositoryId /*repository_id*/,
                                               const storage::Segment& segment, SpaceUse use) {
  storage::SegmentSource source(segment);
  return call_voter(voter,
                    [id = segment.get_id(), use,
                     bytes = read_all(source, segment.get_info().size, "a segment")](Voter& peer) {
                      MemorySource input(bytes);
                      return peer.process->receiver.store_segment(*peer.process->repository, id,
                                                                  bytes.size(), use, input);
                    });
}

proto::Receipt SimulatedNetwork::confirm_segments(const Member& voter,
                                                  RepositoryId /*repository_id*/,
                                                  std::span<const SegmentId> ids) {
  return call_voter(voter, [ids = SegmentIds(ids.begin(), ids.end())](Voter& peer) {
    return peer.process->receiver.confirm_segments(*peer.process->repository, ids);
  });
}

std::vector<std::optional<SegmentTransport::SegmentIds>> SimulatedNetwork::list_borrowed_segments(
    std::span<const Member> members, RepositoryId /*repository_id*/,
    std::span<const SegmentId> ids) {
  std::vector<std::optional<SegmentIds>> answers(members.size());
  for (size_t index = 0; index < members.size(); ++index) {
    if (const Voter& peer = get_voter(cluster_, members[index].name); can_reach(self_, peer)) {
      std::ranges::copy_if(
          ids, std::back_inserter(answers[index].emplace()),
          [&](const SegmentId& id) { return peer.process->repository->is_borrowing_segment(id); });
    }
  }
  cluster_.scheduler.pause();
  return answers;
}

storage::SegmentPointer SimulatedNetwork::fetch_segment(RepositoryId /*repository_id*/,
                                                        storage::SegmentStore& store,
                                                        const SegmentId& id, SegmentPart part) {
  Bytes bytes;
  try_peers([&](Voter& peer) {
    const auto segment = peer.process->repository->get_segment_store().find_segment(id);
    if (!segment || segment->get_local_part() < part) {
      throw Error(ErrorCode::not_found, "segment {} is not on this node", id);
    }
    bytes.clear();
    MemorySink sink(bytes);
    segment->write_part(part, sink);
  });
  if (self_.process->disk.get_available_bytes() < bytes.size()) {
    throw Error(ErrorCode::io_failure, "no space is left on the device");
  }
  MemorySource source(bytes);
  return store.install(id, part, source);
}

std::vector<SegmentId> SimulatedNetwork::find_chunk_segments(
    RepositoryId /*repository_id*/, std::span<const git::ObjectId> /*chunk_ids*/) {
  throw Violation("a voter with few segments asked another for chunks");
}

std::shared_ptr<storage::RemoteRangeReader> SimulatedNetwork::make_range_reader(
    RepositoryId /*repository_id*/) {
  return std::make_shared<RangeReader>(*this);
}

proto::Receipt SimulatedNetwork::call_voter(const Member& voter,
                                            std::function<proto::Receipt(Voter&)> handler) {
  struct Call {
    bool is_finished = false;
    std::optional<proto::Receipt> receipt;
  };
  const SimulatedLog& log = self_.process->log;
  Voter& peer = get_voter(cluster_, voter.name);
  log.pause();
  if (!can_reach(self_, peer)) {
    throw Error(ErrorCode::unavailable, "{} is unreachable", voter.name);
  }
  const auto call = std::make_shared<Call>();
  cluster_.scheduler.start_task(&peer, [call, &peer, handler = std::move(handler)] {
    const absl::Cleanup finish = [&] { call->is_finished = true; };
    peer.process->log.pause();
    call->receipt = handler(peer);
  });
  while (!call->is_finished) {
    log.poll();
  }
  log.pause();
  if (!call->receipt) {
    throw Error(ErrorCode::unavailable, "{} has failed the request", voter.name);
  }
  return *call->receipt;
}

void SimulatedNetwork::try_peers(absl::FunctionRef<void(Voter&)> attempt) {
  std::string failures;
  for (Voter& peer : cluster_.voters) {
    try {
      if (&peer != &self_ && can_reach(self_, peer)) {
        attempt(peer);
        return;
      }
    } catch (const Error& error) {
      failures += fmt::format(" [{}: {}]", peer.member.name, error.what());
    }
  }
  throw Error(ErrorCode::unavailable, "no peer supplied the segment{}", failures);
}

Process::Process(SimulatedCluster& cluster, Voter& voter, replication::Sequence sequence)
    : log(cluster.scheduler, cluster.log, {.self = voter.member, .retention = kRetention},
          sequence),
      network(cluster, voter),
      disk(
          [&voter] {
            const uint64_t available_bytes =
                voter.capacity_bytes - std::min(voter.capacity_bytes, voter.get_used_bytes());
            return std::filesystem::space_info{voter.capacity_bytes, available_bytes,
                                               available_bytes};
          },
          kReservedBytes),
      bucket_reader(
          cluster.bucket, voter.directory / "cache", kTierCacheBytes, [] { return true; }, metrics),
      supplier_log(std::make_unique<UnpausedLog>(log)),
      supplier(*supplier_log, network, cluster.bucket, bucket_reader),
      repository(std::make_shared<Repository>(
          replication::get_repository(*cluster.log.get_head(), cluster.repository_id),
          voter.directory, log, supplier, std::make_shared<storage::StorageCaches>())),
      incarnation(log),
      receiver(incarnation, disk),
      replicator(receiver, network, metrics,
                 {Milliseconds(0), Milliseconds(0), [this] { log.poll(); }}),
      cleaner(incarnation, borrowers, disk, metrics),
      repair(disk, metrics),
      pushes(replicator, disk,
             {.target_segment_bytes = kSegmentBytes,
              .max_unchunked_blob_bytes = kMaxUnchunkedBlobBytes},
             metrics),
      compactor(replicator, disk, metrics, kMergeTier),
      uploader(cluster.bucket, kMinUploadBytes, 1, metrics),
      evictor(cluster.bucket, disk, kTierCacheBytes, metrics, /*thread_count=*/1) {}

Process::~Process() = default;

uint64_t Voter::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& file : std::filesystem::directory_iterator(get_segment_directory())) {
    std::error_code error;
    const uint64_t size = file.file_size(error);
    used_bytes += error ? 0 : size;
  }
  return used_bytes;
}

bool Voter::has_whole_file(ByteView segment_id) const {
  return std::filesystem::exists(get_segment_directory() / (encode_hex(segment_id) + ".segment"));
}

SimulatedCluster::SimulatedCluster(uint64_t seed, size_t voter_count)
    : directory(choose_parent_directory()), entropy(seed), scheduler(seed) {
  replication::InitializeMembership membership;
  for (size_t index = 0; index < voter_count; ++index) {
    const std::string name = fmt::format("voter{}", index + 1);
    voters.push_back({.member = {.name = name}, .directory = directory.get_path() / name});
    membership.voters.push_back(voters.back().member);
  }
  log.append(replication::RaiseFormatLevel{});
  log.append(membership);
  log.append(replication::CreateRepository{.name = "game"});
  repository_id = replication::get_repository(*log.get_head(), "game").id;
  for (Voter& voter : voters) {
    voter.stored_sequence = log.get_head()->get_position().sequence;
    start(voter);
  }
}

SimulatedCluster::~SimulatedCluster() {
  log.on_append = nullptr;
  for (Voter& voter : voters) {
    kill(voter);
  }
}

void SimulatedCluster::start(Voter& voter) {
  if (!voter.process) {
    voter.process = std::make_unique<Process>(*this, voter, voter.stored_sequence);
    update_quorum();
  }
}

// The tasks end as in a process that is cut off and then killed.
void SimulatedCluster::kill(Voter& voter) {
  if (voter.process) {
    const bool was_isolated = std::exchange(voter.is_isolated, true);
    voter.process->log.kill();
    scheduler.finish_tasks(&voter);
    voter.process.reset();
    voter.is_isolated = was_isolated;
    update_quorum();
  }
}

void SimulatedCluster::replace_disk(Voter& voter) {
  std::filesystem::remove_all(voter.directory);
  std::filesystem::create_directories(voter.get_segment_directory());
  voter.stored_sequence = log.get_head()->get_position().sequence;
  voter.is_rebuilding = true;
}

void SimulatedCluster::update_quorum() {
  const size_t running_count =
      std::ranges::count_if(voters, [](const Voter& voter) { return voter.process != nullptr; });
  log.has_quorum = running_count >= replication::get_majority(voters.size());
}

}  // namespace weir::server::simulation
