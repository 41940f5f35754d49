#include "server/durability/segment_replicator.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <map>
#include <set>

#include "replication/model/receipts.h"
#include "util/retry.h"

namespace weir::server {
namespace {

using replication::Member;
using storage::SegmentId;

// Each attempt after the first follows a restart of a voter, a revocation or a membership change.
constexpr int kMaxCommitAttempts = 8;

enum class CopyStatus : uint8_t { unconfirmed, absent, running, synced, failed };

// One segment on one voter.
struct Copy {
  bool can_start() const {
    return status == CopyStatus::absent ||
           (status == CopyStatus::failed && Clock::now() < retry_deadline);
  }

  CopyStatus status = CopyStatus::absent;
  std::string failure;
  Deadline retry_deadline = Deadline::max();
};

struct ProposedSegment {
  SegmentId id;
  storage::SegmentPointer staged;  // Null for a segment that was replicated earlier.
  bool has_started_sync = false;
  std::map<std::string, Copy> copies;  // By voter name.

  Copy& get_copy(const Member& voter) {
    const CopyStatus initial_status = staged ? CopyStatus::absent : CopyStatus::unconfirmed;
    return copies.try_emplace(voter.name, Copy{initial_status}).first->second;
  }
};

}  // namespace

// No lock is held while a task is started or a voter is called.
class SegmentProposal::Transfer : public std::enable_shared_from_this<Transfer> {
 public:
  Transfer(const SegmentReplicator& replicator, Repository& repository, SpaceUse use)
      : replicator_(replicator), repository_(repository.shared_from_this()), use_(use) {}
  Transfer(Transfer&&) = delete;

  ~Transfer() {
    for (const SegmentId& id : ids_) {
      repository_->get_ledger().remove_hold(id);
    }
  }

  void add_segment(const SegmentId& id, const storage::SegmentPointer& staged) {
    std::unique_lock lock(mutex_);
    if (!ids_.insert(id).second) {
      return;
    }
    repository_->get_ledger().add_hold(id);
    const size_t index = segments_.size();
    segments_.push_back({id, staged});
    lock.unlock();
    if (staged) {
      for (const Member& voter : get_membership().list_voters()) {
        start_copy(voter, index);
      }
    }
  }

  void wait_for_majority() {
    clear_failures();
    while (true) {
      const std::vector<Member> voters = get_membership().list_active_voters();
      for (const Member& voter : voters) {
        start_tasks(voter);
      }
      if (replicator_.options.before_wait) {
        replicator_.options.before_wait();
      }
      std::unique_lock lock(mutex_);
      size_t durable_count = 0;
      const auto is_durable = [&] {
        while (durable_count < segments_.size() &&
               count_copies(segments_[durable_count], voters, {CopyStatus::synced}) >=
                   replication::get_majority(voters.size())) {
          ++durable_count;
        }
        return durable_count == segments_.size();
      };
      if (copy_synced_.wait_for(lock, replicator_.options.retry_interval, is_durable)) {
        return;
      }
      check_majority_is_possible(segments_[durable_count], voters);
    }
  }

  proto::CommitWithReceipts make_arguments(ByteView encoded_command) const {
    proto::CommitWithReceipts arguments;
    arguments.set_encoded_command(Bytes(encoded_command));
    const std::scoped_lock lock(mutex_);
    for (const ProposedSegment& segment : segments_) {
      arguments.add_segment_ids(Bytes(segment.id.get_bytes()));
    }
    arguments.mutable_receipts()->Add(receipts_.begin(), receipts_.end());
    return arguments;
  }

  // The valid ones go too, since an old receipt is the most likely to be revoked next.
  void discard_receipts() {
    replicator_.stale_receipt_count.Increment();
    const std::scoped_lock lock(mutex_);
    receipts_.clear();
    for (ProposedSegment& segment : segments_) {
      for (auto& [voter_name, copy] : segment.copies) {
        if (copy.status != CopyStatus::running) {
          copy = {CopyStatus::unconfirmed};
        }
      }
    }
  }

 private:
  using Indexes = std::vector<size_t>;

  replication::Membership get_membership() const {
    return repository_->get_replica().get_membership();
  }

  bool is_self(const Member& voter) const {
    return voter.name == repository_->get_replica().get_options().self.name;
  }

  static size_t count_copies(ProposedSegment& segment, const std::vector<Member>& voters,
                             std::initializer_list<CopyStatus> statuses) {
    return std::ranges::count_if(voters, [&](const Member& voter) {
      return std::ranges::count(statuses, segment.get_copy(voter).status) > 0;
    });
  }

  static void check_majority_is_possible(ProposedSegment& segment,
                                         const std::vector<Member>& voters) {
    std::vector<std::string> failures;
    for (const Member& voter : voters) {
      const Copy& copy = segment.get_copy(voter);
      if (copy.status == CopyStatus::failed && !copy.can_start()) {
        failures.push_back(fmt::format("{}: {}", voter.name, copy.failure));
      }
    }
    const size_t majority = replication::get_majority(voters.size());
    if (voters.size() - failures.size() < majority) {
      throw Error(ErrorCode::unavailable, "{} of {} voters stored the objects, but {} must [{}]",
                  count_copies(segment, voters, {CopyStatus::synced}), voters.size(), majority,
                  fmt::join(failures, "; "));
    }
  }

  // A copy that began while the push was still arriving may have failed long ago.
  void clear_failures() {
    const std::scoped_lock lock(mutex_);
    for (ProposedSegment& segment : segments_) {
      for (auto& [voter_name, copy] : segment.copies) {
        if (copy.status == CopyStatus::failed && !copy.can_start()) {
          copy = {CopyStatus::absent};
        }
      }
    }
  }

  // One call confirms all segments, so that its receipt is as recent as possible.
  void start_tasks(const Member& voter) {
    Indexes unconfirmed;
    Indexes absent;
    std::vector<SegmentId> unconfirmed_ids;
    std::unique_lock lock(mutex_);
    for (size_t index = 0; index < segments_.size(); ++index) {
      const Copy& copy = segments_[index].get_copy(voter);
      if (copy.status == CopyStatus::unconfirmed) {
        unconfirmed.push_back(index);
        unconfirmed_ids.push_back(segments_[index].id);
      } else if (copy.can_start()) {
        absent.push_back(index);
      }
    }
    lock.unlock();
    if (!unconfirmed.empty()) {
      start_task(voter, unconfirmed, CopyStatus::unconfirmed, [this, voter, unconfirmed_ids] {
        return is_self(voter) ? replicator_.receiver.confirm_segments(*repository_, unconfirmed_ids)
                              : replicator_.transport.confirm_segments(voter, repository_->get_id(),
                                                                       unconfirmed_ids);
      });
    }
    for (const size_t index : absent) {
      start_copy(voter, index);
    }
  }

  void start_copy(const Member& voter, size_t index) {
    start_task(voter, {index}, CopyStatus::absent,
               [this, voter, index] { return copy_segment(voter, index); });
  }

  proto::Receipt copy_segment(const Member& voter, size_t index) {
    std::unique_lock lock(mutex_);
    const SegmentId id = segments_[index].id;
    storage::SegmentPointer segment = segments_[index].staged;
    const bool is_staged = segment != nullptr;
    const bool may_sync =
        is_staged && is_self(voter) && !std::exchange(segments_[index].has_started_sync, true);
    lock.unlock();
    if (may_sync) {
      return replicator_.receiver.sync_segment(*repository_, *segment);
    }
    segment = segment ? segment : repository_->get_segment_store().find_segment(id);
    if (is_self(voter) || !segment) {
      throw Error(ErrorCode::not_found, "it has no synced copy of segment {}", id);
    }
    SegmentTransport& transport = replicator_.transport;
    const proto::Receipt receipt =
        transport.store_segment(voter, repository_->get_id(), *segment, use_);
    // The segment may be in the object store, and only a confirmation rules out its eviction.
    return is_staged ? receipt : transport.confirm_segments(voter, repository_->get_id(), {&id, 1});
  }

  // `call` returns the voter's receipt for some of `indexes`, which have the status `kind`.
  void start_task(const Member& voter, const Indexes& indexes, CopyStatus kind,
                  std::function<proto::Receipt()> call) {
    std::unique_lock lock(mutex_);
    for (const size_t index : indexes) {
      segments_[index].get_copy(voter).status = CopyStatus::running;
    }
    lock.unlock();
    const auto task = [self = shared_from_this(), voter, indexes, kind, call = std::move(call)] {
      try {
        self->record_receipt(voter, indexes, call());
      } catch (const std::exception& error) {
        spdlog::debug("voter {} did not store a segment: {}", voter.name, error.what());
        self->record_failure(voter, indexes, kind, error.what());
      }
    };
    if (!replicator_.transport.try_start_task(voter, task)) {
      record_failure(voter, indexes, kind, "its queue is full");
    }
  }

  void record_receipt(const Member& voter, const Indexes& indexes, const proto::Receipt& receipt) {
    const std::set<ByteView> stored_ids(receipt.segment_ids().begin(), receipt.segment_ids().end());
    const std::scoped_lock lock(mutex_);
    for (const size_t index : indexes) {
      const bool is_stored = stored_ids.contains(segments_[index].id.get_bytes());
      segments_[index].get_copy(voter) = {is_stored ? CopyStatus::synced : CopyStatus::absent};
    }
    receipts_.push_back(receipt);
    copy_synced_.notify_all();
  }

  // A confirmation is repeated as such, since the voter probably has the bytes.
  void record_failure(const Member& voter, const Indexes& indexes, CopyStatus kind,
                      std::string_view cause) {
    replicator_.failed_copy_count.Increment();
    const std::scoped_lock lock(mutex_);
    for (const size_t index : indexes) {
      Copy& copy = segments_[index].get_copy(voter);
      copy.failure = cause;
      copy.retry_deadline =
          std::min(copy.retry_deadline, get_deadline_after(replicator_.options.retry_period));
      const bool is_confirmed_again =
          kind == CopyStatus::unconfirmed && Clock::now() < copy.retry_deadline;
      copy.status = is_confirmed_again ? CopyStatus::unconfirmed : CopyStatus::failed;
    }
  }

  const SegmentReplicator replicator_;
  const RepositoryPointer repository_;
  const SpaceUse use_;

  mutable std::mutex mutex_;  // Guards the fields below.
  std::condition_variable copy_synced_;
  std::vector<ProposedSegment> segments_;
  std::set<SegmentId> ids_;
  std::vector<proto::Receipt> receipts_;
};

SegmentReplicator::SegmentReplicator(SegmentReceiver& local_receiver,
                                     SegmentTransport& peer_transport, Metrics& metrics,
                                     ReplicationOptions replication_options)
    : receiver(local_receiver),
      transport(peer_transport),
      options(std::move(replication_options)),
      failed_copy_count(metrics.add_counter("weir_segment_copy_failures_total",
                                            "New segments that a voter did not store")),
      stale_receipt_count(metrics.add_counter("weir_stale_receipts_total",
                                              "Commands that were repeated with new receipts")) {}

SegmentProposal::SegmentProposal(const SegmentReplicator& replicator, Repository& repository,
                                 SpaceUse use)
    : log_(repository.get_replica()),
      transfer_(std::make_shared<Transfer>(replicator, repository, use)) {}

void SegmentProposal::add_segment(const storage::SegmentPointer& segment) {
  transfer_->add_segment(segment->get_id(), segment);
}

void SegmentProposal::add_replicated_segment(const SegmentId& id) {
  transfer_->add_segment(id, nullptr);
}

void SegmentProposal::wait_for_majority() {
  transfer_->wait_for_majority();
}

Bytes SegmentProposal::commit_encoded(ByteView encoded_command, Milliseconds timeout) {
  RetrySchedule schedule({.max_attempt_count = kMaxCommitAttempts});
  do {
    transfer_->wait_for_majority();
    try {
      if (std::optional<Bytes> result = try_submit(encoded_command, timeout)) {
        return std::move(*result);
      }
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::unavailable) {
        throw UnknownCommitOutcome(error);
      }
      throw;
    }
    transfer_->discard_receipts();
  } while (schedule.wait_for_next_attempt());
  throw Error(ErrorCode::unavailable, "the voters' receipts for the objects were revoked {} times",
              kMaxCommitAttempts);
}

std::optional<Bytes> SegmentProposal::try_submit(ByteView encoded_command, Milliseconds timeout) {
  const proto::CommitWithReceiptsResult result = log_.submit(
      replication::CommitWithReceipts{transfer_->make_arguments(encoded_command)}, timeout);
  return result.lacks_majority() ? std::nullopt : std::optional(result.encoded_result());
}

replication::SegmentRecord make_catalog_record(const storage::Segment& segment) {
  return {.id = Bytes(segment.get_id().get_bytes()), .size_bytes = segment.get_info().size};
}

}  // namespace weir::server
