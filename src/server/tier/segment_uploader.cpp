#include "server/tier/segment_uploader.h"

#include "platform/threads.h"
#include "server/tier/segment_objects.h"
#include "server/tier/tier_options.h"

namespace weir::server {
namespace {

// Keeps the threads busy, although a batch ends with its slowest upload.
constexpr size_t kSegmentsPerThread = 4;

bool is_upload_needed(const replication::State& state, replication::RepositoryId repository_id,
                      const replication::SegmentRecord& segment) {
  const auto record = find_offloaded_segment(state, repository_id, segment.id);
  return (!record || record->status() != proto::OffloadedSegment::STORED) &&
         find_segment(state, repository_id, segment.id);
}

bool is_mostly_blobs(const storage::SegmentInfo& info) {
  return info.tail_offset >= info.size / 2;
}

}  // namespace

uint64_t count_unstored_bytes(Repository& repository) {
  const replication::StatePtr state = repository.get_replica().get_state();
  const storage::ObjectReader reader = repository.get_objects().open_reader();
  uint64_t total_bytes = 0;
  for (const replication::SegmentRecord& record : list_segments(*state, repository.get_id(), 0)) {
    if (record.size_bytes >= TierOptions::kMinSegmentBytesLimit &&
        is_upload_needed(*state, repository.get_id(), record)) {
      const auto segment = reader.find_segment(storage::SegmentId::from_bytes(record.id));
      total_bytes += segment && is_mostly_blobs(segment->get_info()) ? record.size_bytes : 0;
    }
  }
  return total_bytes;
}

SegmentUploader::SegmentUploader(Bucket& bucket, uint64_t min_segment_bytes, size_t thread_count,
                                 Metrics& metrics)
    : bucket_(bucket),
      min_segment_bytes_(min_segment_bytes),
      thread_count_(thread_count),
      uploaded_bytes_(metrics.add_counter("weir_object_store_uploaded_bytes_total",
                                          "Segment bytes that this node uploaded and verified")) {}

bool SegmentUploader::is_sealed(const storage::SegmentInfo& info) const {
  return info.size >= min_segment_bytes_ && is_mostly_blobs(info);
}

void SegmentUploader::upload_segment(Repository& repository, const storage::Segment& segment) {
  const replication::StatePtr state = repository.get_replica().read_current_state();
  const storage::SegmentInfo& info = segment.get_info();
  replication::RecordUpload command;
  command.arguments.set_size_bytes(info.size);
  command.arguments.set_tail_offset(info.tail_offset);
  proto::Upload& upload = *command.arguments.mutable_upload();
  upload.set_repository_id(repository.get_id());
  upload.set_segment_id(Bytes(info.id.get_bytes()));
  upload.set_round(replication::get_tier(*state).round());
  const std::string key = make_object_key(*state, upload);

  repository.get_replica().submit(replication::BeginUpload{{upload}});
  const auto open_content = [&](uint64_t offset) {
    return std::make_unique<CheckedSegmentSource>(segment, offset);
  };
  bucket_.put_object(key, open_content, info.size);
  if (!is_object_intact(bucket_, key, segment.get_table())) {
    // Another voter may have recorded the same key, which this upload has now overwritten.
    if (find_offloaded_segment(*repository.get_replica().read_current_state(), repository.get_id(),
                               upload.segment_id())) {
      repository.get_replica().submit(replication::RecordDamagedUpload{{upload}});
    }
    throw Error(ErrorCode::corruption, "the object store returned other bytes for {} than it got",
                key);
  }
  repository.get_replica().submit(command);
  uploaded_bytes_.Increment(static_cast<double>(info.size));
}

bool SegmentUploader::upload_next_segments(Repository& repository) {
  const replication::StatePtr state = repository.get_replica().get_state();
  const RefSnapshot refs{state, replication::get_repository(*state, repository.get_id())};
  Queue& queue = queues_[repository.get_id()];
  update_queue(refs, queue);
  if (queue.segments.empty()) {
    return false;
  }
  const Snapshot snapshot = repository.catch_up(refs);
  const size_t count = std::min(queue.segments.size(), thread_count_ * kSegmentsPerThread);
  std::vector<std::optional<Error>> errors(count);
  run_on_threads(count, thread_count_, [&](size_t index) {
    const replication::SegmentRecord& record = queue.segments[index];
    try {
      const auto segment =
          is_upload_needed(*state, refs.record.id, record)
              ? snapshot.objects.find_segment(storage::SegmentId::from_bytes(record.id))
              : nullptr;
      if (segment && is_mostly_blobs(segment->get_info())) {
        upload_segment(repository, *segment);
      }
    } catch (const Error& error) {
      errors[index] = error;
    }
  });
  for (const std::optional<Error>& error : errors) {
    if (error) {
      queue.segments.push_back(queue.segments.front());
    } else {
      pending_bytes_ -= queue.segments.front().size_bytes;
    }
    queue.segments.pop_front();
  }
  if (const auto error = std::ranges::find_if(errors, &std::optional<Error>::has_value);
      error != errors.end()) {
    throw Error(error->value());
  }
  return !queue.segments.empty();
}

void SegmentUploader::add_unmerged_segments(Repository& repository) {
  const replication::StatePtr state = repository.get_replica().get_state();
  const RefSnapshot refs{state, replication::get_repository(*state, repository.get_id())};
  Queue& queue = queues_[repository.get_id()];
  update_queue(refs, queue);
  if (queue.segments.empty() && replication::get_tier(*state).settings().is_redundant()) {
    add_to_queue(refs, 0, TierOptions::kMinSegmentBytesLimit, queue);
  }
}

void SegmentUploader::reset() {
  queues_.clear();
  pending_bytes_ = 0;
}

void SegmentUploader::update_queue(const RefSnapshot& refs, Queue& queue) {
  const proto::Tier tier = replication::get_tier(*refs.state);
  if (queue.round != tier.round()) {
    for (const replication::SegmentRecord& segment : queue.segments) {
      pending_bytes_ -= segment.size_bytes;
    }
    queue = {.round = tier.round()};
  }
  if (tier.settings().is_enabled()) {
    add_to_queue(refs, std::exchange(queue.last_segment_index, refs.record.last_segment_index),
                 min_segment_bytes_, queue);
  }
}

void SegmentUploader::add_to_queue(const RefSnapshot& refs, uint64_t after_index,
                                   uint64_t min_bytes, Queue& queue) {
  for (replication::SegmentRecord& segment :
       list_segments(*refs.state, refs.record.id, after_index)) {
    if (segment.size_bytes >= min_bytes && is_upload_needed(*refs.state, refs.record.id, segment)) {
      pending_bytes_ += segment.size_bytes;
      queue.segments.push_back(std::move(segment));
    }
  }
}

}  // namespace weir::server
