#include "server/peer/segment_replicator.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "server/peer/segment_protocol.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxParallelCopiesPerVoter = 32;
constexpr size_t kMaxQueuedCopiesPerVoter = 2048;
// The receiver is silent while it syncs the file.
constexpr Milliseconds kStallTimeout = 30s;
constexpr Milliseconds kRetryInterval = 200ms;
// Counted, for each voter, from its first failure.
constexpr Milliseconds kRetryPeriod = 5s;

enum class CopyStatus : uint8_t { not_started, running, synced, failed };

struct Copy {
  bool can_start() const {
    return status == CopyStatus::not_started ||
           (status == CopyStatus::failed && Clock::now() < retry_deadline);
  }

  void record_failure(std::string cause) {
    status = CopyStatus::failed;
    failure = std::move(cause);
    retry_deadline = std::min(retry_deadline, get_deadline_after(kRetryPeriod));
  }

  CopyStatus status = CopyStatus::not_started;
  std::string failure;
  Deadline retry_deadline = Deadline::max();
};

// The whole segment, unchecked: the receiver checks every byte before it answers.
class SegmentSource final : public Source {
 public:
  explicit SegmentSource(const storage::Segment& segment) : segment_(segment) {}

  size_t read(MutableByteView buffer) override {
    const size_t length = std::min(buffer.size(), segment_.get_info().size - offset_);
    if (length > 0) {
      segment_.read_local_range(offset_, buffer.first(length));
    }
    offset_ += length;
    return length;
  }

 private:
  const storage::Segment& segment_;
  uint64_t offset_ = 0;
};

}  // namespace

struct SegmentReplicator::Transfer {
  // The caller of these holds `mutex`.
  size_t count_copies(const std::vector<Peer>& voters, CopyStatus status) {
    return std::ranges::count(voters, status,
                              [&](const Peer& voter) { return copies[voter.name].status; });
  }

  std::string describe_failures() const {
    std::vector<std::string> failures;
    for (const auto& [name, copy] : copies) {
      if (copy.status == CopyStatus::failed) {
        failures.push_back(fmt::format("{}: {}", name, copy.failure));
      }
    }
    return fmt::to_string(fmt::join(failures, "; "));
  }

  replication::RepositoryId repository_id = 0;
  storage::SegmentPointer segment;
  std::atomic<bool> has_started_sync = false;

  std::mutex mutex;  // Guards `copies`. It is taken before SegmentReplicator::mutex_.
  std::condition_variable copy_synced;
  std::map<std::string, Copy> copies;  // By voter name.
};

SegmentReplicator::SegmentReplicator(replication::Replica& replica, PeerClient& peers,
                                     Metrics& metrics)
    : replica_(replica),
      peers_(peers),
      failed_copy_count_(metrics.add_counter("weir_segment_copy_failures_total",
                                             "New segments that a voter did not store")) {}

SegmentReplicator::TransferPointer SegmentReplicator::start_transfer(
    replication::RepositoryId repository_id, storage::SegmentPointer segment) {
  auto transfer = std::make_shared<Transfer>();
  transfer->repository_id = repository_id;
  transfer->segment = std::move(segment);
  const std::scoped_lock lock(transfer->mutex);
  for (const Peer& voter : replica_.get_membership().list_voters()) {
    start_copy(transfer, voter);
  }
  return transfer;
}

replication::Segment SegmentReplicator::wait_for_majority(const TransferPointer& transfer) {
  const storage::SegmentInfo& info = transfer->segment->get_info();
  std::unique_lock lock(transfer->mutex);
  while (true) {
    const std::vector<Peer> voters = replica_.get_membership().list_active_voters();
    const size_t majority = replication::get_majority(voters.size());
    const auto count = [&](CopyStatus status) { return transfer->count_copies(voters, status); };
    if (transfer->copy_synced.wait_for(lock, kRetryInterval,
                                       [&] { return count(CopyStatus::synced) >= majority; })) {
      return {.id = Bytes(info.id.get_bytes()), .size_bytes = info.size};
    }
    for (const Peer& voter : voters) {
      if (transfer->copies[voter.name].can_start()) {
        start_copy(transfer, voter);
      }
    }
    if (count(CopyStatus::synced) + count(CopyStatus::running) < majority) {
      throw Error(ErrorCode::unavailable, "{} of {} voters stored the objects, but {} must [{}]",
                  count(CopyStatus::synced), voters.size(), majority,
                  transfer->describe_failures());
    }
  }
}

std::vector<replication::Segment> SegmentReplicator::replicate_segments(
    replication::RepositoryId repository_id, std::span<const storage::SegmentPointer> segments) {
  // Keeps a large job from occupying the threads that pushes need.
  constexpr size_t kMaxParallelTransfers = 4;
  std::vector<replication::Segment> records(segments.size());
  run_on_threads(segments.size(), kMaxParallelTransfers, [&](size_t index) {
    records[index] = wait_for_majority(start_transfer(repository_id, segments[index]));
  });
  return records;
}

void SegmentReplicator::start_copy(const TransferPointer& transfer, const Peer& voter) {
  Copy& copy = transfer->copies[voter.name];
  const auto run_copy = [this, transfer, voter, &copy] {
    try {
      copy_segment(*transfer, voter);
      const std::scoped_lock lock(transfer->mutex);
      copy.status = CopyStatus::synced;
      transfer->copy_synced.notify_all();
    } catch (const std::exception& error) {
      failed_copy_count_.Increment();
      spdlog::debug("voter {} did not store a segment: {}", voter.name, error.what());
      const std::scoped_lock lock(transfer->mutex);
      copy.record_failure(error.what());
    }
  };
  copy.status = CopyStatus::running;
  if (!get_queue(voter).try_add_task(run_copy)) {
    copy.record_failure("its queue is full");
  }
}

void SegmentReplicator::copy_segment(Transfer& transfer, const Peer& voter) {
  storage::Segment& segment = *transfer.segment;
  if (voter.name == peers_.get_self().name) {
    // A second sync after a failed one can succeed although the data is lost.
    if (transfer.has_started_sync.exchange(true)) {
      throw Error(ErrorCode::io_failure, "the file could not be synced");
    }
    segment.make_durable();
    return;
  }
  const std::string target =
      make_segment_target(transfer.repository_id, segment.get_id(), storage::SegmentPart::whole);
  net::ClientRequest request =
      peers_.make_request(voter, "PUT", fmt::format("{}?size={}", target, segment.get_info().size));
  SegmentSource source(segment);
  request.body_source = &source;
  request.stall_timeout = kStallTimeout;
  peers_.send(voter, request);
}

WorkQueue& SegmentReplicator::get_queue(const Peer& voter) {
  const std::scoped_lock lock(mutex_);
  return queues_.try_emplace(voter.name, kMaxParallelCopiesPerVoter, kMaxQueuedCopiesPerVoter)
      .first->second;
}

}  // namespace weir::server
