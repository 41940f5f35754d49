#include "server/submit/submit_queue.h"

#include "server/repository/sweep_wait.h"
#include "server/submit/batch_builder.h"
#include "storage/ingest/ingested_pack.h"
#include "util/blocking.h"

namespace weir::server {
namespace {

constexpr size_t kMaxBatchCount = 256;
// A batch takes no further submit past this size of new objects.
constexpr uint64_t kMaxBatchBytes = 16 * kMebibyte;
// How long a batch is built again while pushes to the branch come first.
constexpr std::chrono::seconds kMaxRaceDuration{30};
// A batch that has lost for this long holds back the pushes to its branch.
constexpr Milliseconds kMaxUnheldDuration{500};
// A push that was committing when the hold began can defeat the first of these.
constexpr int kMinHeldAttemptCount = 2;
// A hold lasts this many times as long as the failed attempt, unless the batch lands first.
constexpr int kHoldDurationFactor = 3;
constexpr Milliseconds kMinHoldDuration{1'000};

// Each submit has passed a barrier on the voter that received it. So a state that has reached
// `sequence`, the latest of theirs, is current for all of them. Zero stands for an unknown one.
RefSnapshot read_refs_at(Repository& repository, replication::Sequence sequence) {
  if (sequence > 0) {
    replication::StatePtr state = repository.get_replica().get_state();
    const auto record = find_repository(*state, repository.get_name());
    if (state->get_position().sequence >= sequence && record && record->id == repository.get_id()) {
      return {std::move(state), *record};
    }
  }
  return repository.read_refs();
}

}  // namespace

struct SubmitQueue::Entry {
  const proto::SubmitRequest& request;
  absl::FunctionRef<bool()> should_leave;
  std::optional<proto::SubmitResult> result;
  std::exception_ptr error;
  bool is_done = false;
  std::condition_variable changed;  // It is done, or first in its queue.
};

SubmitQueue::SubmitQueue(const SegmentReplicator& replicator, HoldSetter set_hold, Metrics& metrics)
    : replicator_(replicator),
      set_hold_(std::move(set_hold)),
      batch_count_(metrics.add_counter("weir_submit_batches_total",
                                       "Batches of submits that this node has committed")),
      repeated_batch_count_(metrics.add_counter(
          "weir_submit_repeated_batches_total",
          "Batches that were built again because the branch, a lock or a rule had changed")) {}

std::optional<proto::SubmitResult> SubmitQueue::try_land_submit(
    Repository& repository, const proto::SubmitRequest& request,
    absl::FunctionRef<bool()> should_leave) {
  Entry entry{request, should_leave};
  const std::pair key(repository.get_id(), request.branch());
  std::unique_lock lock(mutex_, std::defer_lock);
  Batch batch;
  {
    const BlockingScope blocking;
    lock.lock();
    std::deque<Entry*>& queue = queues_[key];
    queue.push_back(&entry);
    entry.changed.wait(lock, [&] { return entry.is_done || queue.front() == &entry; });
    if (!entry.is_done) {
      std::copy_n(queue.begin(), std::min(queue.size(), kMaxBatchCount), std::back_inserter(batch));
    }
    lock.unlock();
  }
  if (!batch.empty()) {
    const size_t done_count = land_batch(repository, batch);
    lock.lock();
    std::deque<Entry*>& queue = queues_.at(key);
    for (size_t count = 0; count < done_count; ++count) {
      queue.front()->is_done = true;
      queue.front()->changed.notify_one();
      queue.pop_front();
    }
    if (queue.empty()) {
      queues_.erase(key);
    } else {
      queue.front()->changed.notify_one();
    }
  }
  if (entry.error) {
    std::rethrow_exception(entry.error);
  }
  return std::move(entry.result);
}

size_t SubmitQueue::land_batch(Repository& repository, const Batch& batch) {
  const auto set_hold = [&](Milliseconds duration) {
    proto::BranchHold hold;
    hold.set_repository_id(repository.get_id());
    hold.set_branch(batch.front()->request.branch());
    hold.set_duration_ms(duration.count());
    set_hold_(hold);
  };
  int hold_count = 0;
  const auto release_hold = [&] {
    if (hold_count > 0) {
      set_hold({});
    }
  };
  try {
    const Clock::time_point start_time = Clock::now();
    for (int failure_count = 0;; ++failure_count) {
      if (Entry& first = *batch.front(); first.should_leave()) {
        first.result.reset();
        first.error = nullptr;
        release_hold();
        return 1;
      }
      const Clock::time_point attempt_time = Clock::now();
      if (const size_t count =
              try_land_batch(repository, batch, failure_count >= kMaxInexactFenceCount)) {
        release_hold();
        return count;
      }
      repeated_batch_count_.Increment();
      const Clock::time_point now = Clock::now();
      if (now - start_time >= kMaxRaceDuration && hold_count >= kMinHeldAttemptCount) {
        break;
      }
      if (now - start_time >= kMaxUnheldDuration) {
        ++hold_count;
        set_hold(std::max(kMinHoldDuration, kHoldDurationFactor * std::chrono::ceil<Milliseconds>(
                                                                      now - attempt_time)));
      }
    }
    throw Error(ErrorCode::unavailable, "pushes to the branch came first for {} s",
                kMaxRaceDuration.count());
  } catch (...) {
    for (Entry* entry : batch) {
      entry->error = std::current_exception();
    }
    return batch.size();
  }
}

size_t SubmitQueue::try_land_batch(Repository& repository, const Batch& batch,
                                   bool needs_exact_lock_fence) {
  const auto [oldest, newest] = std::ranges::minmax(
      batch, {}, [](const Entry* entry) { return entry->request.applied_sequence(); });
  const replication::Sequence sequence =
      oldest->request.applied_sequence() == 0 ? 0 : newest->request.applied_sequence();
  const Snapshot snapshot =
      read_snapshot_outside_sweep(repository, read_refs_at(repository, sequence));
  BatchBuilder builder(repository, snapshot, batch.front()->request.branch(),
                       needs_exact_lock_fence);
  size_t count = 0;
  for (; count < batch.size() && builder.can_add_submit() &&
         builder.get_objects().get_size_bytes() < kMaxBatchBytes;
       ++count) {
    Entry& entry = *batch[count];
    entry.error = nullptr;
    try {
      entry.result = builder.add_submit(entry.request);
    } catch (const Error&) {
      entry.error = std::current_exception();
    }
  }
  replication::CommitSubmits& command = builder.get_command();
  if (command.steps.empty()) {
    return count;
  }
  SegmentProposal proposal(replicator_, repository, SpaceUse::new_data);
  std::optional<storage::IngestedPack> pack;
  if (!builder.get_objects().is_empty()) {
    const Bytes encoded_pack = builder.get_objects().encode_pack();
    MemorySource source(encoded_pack);
    // A replayed tree has only the defects of the stored trees that it comes from.
    pack = storage::ingest_pack(
        repository.get_segment_store(), snapshot.objects, source,
        {.epoch = snapshot.record.epoch, .on_malformed_object = [](std::string_view /*text*/) {}});
    for (const storage::SegmentPointer& segment : pack->get_segments()) {
      proposal.add_segment(segment);
      command.steps.front().push.segments.push_back(make_catalog_record(*segment));
    }
  }
  if (!proposal.commit(command)) {
    return 0;
  }
  batch_count_.Increment();
  return count;
}

}  // namespace weir::server
