#include "server/tier/bucket_maintenance.h"

#include <spdlog/spdlog.h>

#include <set>

#include "replication/model/retention.h"
#include "server/tier/segment_objects.h"
#include "server/tier/writer_fence.h"
#include "util/outage.h"

namespace weir::server {
namespace {

using proto::OffloadedSegment;

constexpr int kMaxUploadsPerCommand = 256;

// Calls `submit` with each batch of the uploads that `list` passes to its argument.
void submit_in_batches(
    absl::FunctionRef<void(absl::FunctionRef<void(const proto::Upload&)> add_upload)> list,
    absl::FunctionRef<void(proto::UploadList)> submit) {
  proto::UploadList batch;
  list([&](const proto::Upload& upload) {
    *batch.add_uploads() = upload;
    if (batch.uploads_size() == kMaxUploadsPerCommand) {
      submit(std::exchange(batch, {}));
    }
  });
  if (!batch.uploads().empty()) {
    submit(std::move(batch));
  }
}

void list_cluster_objects(Bucket& bucket, const replication::State& state,
                          absl::FunctionRef<void(std::string_view key)> visit) {
  for (const std::string& key_prefix : list_key_prefixes(state)) {
    bucket.list_objects(key_prefix, visit);
  }
}

// Whether the store answers now, and serves the first or the last block of the object.
bool is_partly_readable(Bucket& bucket, const std::string& key, uint64_t size_bytes) {
  Bytes block(std::min(size_bytes, 64 * kKibibyte), '\0');
  const std::array offsets{uint64_t{0}, size_bytes - block.size()};
  return std::ranges::any_of(offsets, [&](uint64_t offset) {
    return bucket.update_health() && run_unless_unreadable([&] {
             read_fully(*bucket.open_object(key, offset, block.size()), block);
           });
  });
}

// A store that checks its own checksums fails the read of a damaged block, as in an outage. That is
// damage if each of several reads fails at one offset, while other bytes of the object are served.
bool has_persistent_damage(Bucket& bucket, const std::string& key, const storage::EntryTable& table,
                           absl::FunctionRef<void(uint64_t)> on_progress) {
  constexpr int kMinWrongReadCount = 2;  // One may have been damaged on its way.
  constexpr int kMinFailedReadCount = 3;
  // A store that throttles also fails at offset 0, but rarely in strict turn with successes.
  constexpr int kMinRefusedReadCount = 10;
  int wrong_count = 0;
  int failed_count = 0;
  std::optional<uint64_t> failed_offset;
  while (wrong_count < kMinWrongReadCount &&
         failed_count < (failed_offset == 0 ? kMinRefusedReadCount : kMinFailedReadCount)) {
    uint64_t offset = 0;
    const auto count_progress = [&](uint64_t size_bytes) {
      offset += size_bytes;
      on_progress(size_bytes);
    };
    try {
      if (is_object_intact(bucket, key, table, count_progress)) {
        return false;
      }
      ++wrong_count;
    } catch (const Error& error) {
      if (!is_outage(error) || std::exchange(failed_offset, offset).value_or(offset) != offset ||
          !is_partly_readable(bucket, key, table.get_info().size)) {
        throw;
      }
      ++failed_count;
    }
  }
  return true;
}

// Takes the objects out of `due` that a reader of `repository` may still need. A reader of a
// segment that is in the catalog needs none of them: a later upload or the voters have its bytes.
void postpone_borrowed_objects(const replication::State& state, Repository& repository,
                               BorrowQuery find_borrowed, proto::ScheduledDeletionList& due) {
  const uint64_t clock_ms = replication::get_retention_clock_ms(state);
  const auto may_be_borrowed = [&](const proto::ScheduledDeletion& deletion) {
    const proto::Upload& upload = deletion.upload();
    return upload.repository_id() == repository.get_id() &&
           Milliseconds(clock_ms - deletion.retention_clock_ms()) < kMaxBorrowDuration &&
           !find_segment(state, upload.repository_id(), upload.segment_id());
  };
  std::vector<storage::SegmentId> ids;
  for (const proto::ScheduledDeletion& deletion : due.deletions()) {
    if (may_be_borrowed(deletion)) {
      ids.push_back(storage::SegmentId::from_bytes(deletion.upload().segment_id()));
    }
  }
  if (ids.empty()) {
    return;
  }
  const BorrowedSegments borrowed_ids = find_borrowed(repository, ids);
  const auto is_postponed = [&](const proto::ScheduledDeletion& deletion) {
    const auto id = storage::SegmentId::from_bytes(deletion.upload().segment_id());
    return may_be_borrowed(deletion) &&
           (!borrowed_ids || borrowed_ids->contains(id) || repository.is_borrowing_segment(id));
  };
  auto& deletions = *due.mutable_deletions();
  deletions.erase(std::remove_if(deletions.begin(), deletions.end(), is_postponed),
                  deletions.end());
}

}  // namespace

bool scrub_upload(Bucket& bucket, Repository& repository, const proto::Upload& upload,
                  absl::FunctionRef<void(uint64_t)> on_progress) {
  const replication::StatePtr state = repository.get_replica().get_state();
  const auto record = find_offloaded_segment(*state, upload.repository_id(), upload.segment_id());
  const auto id = storage::SegmentId::from_bytes(upload.segment_id());
  const storage::SegmentPointer segment = repository.get_objects().open_reader().find_segment(id);
  if (!segment || !record || record->status() != OffloadedSegment::STORED) {
    return true;
  }
  const std::string key = make_object_key(*state, record->upload());
  if (!has_persistent_damage(bucket, key, segment->get_table(), on_progress)) {
    return true;
  }
  spdlog::error("object {} of the object store is damaged or absent", key);
  repository.get_replica().submit(replication::RecordDamagedUpload{{record->upload()}});
  return false;
}

bool release_erased_uploads(replication::ReplicatedLog& log) {
  const replication::StatePtr state = log.get_state();
  replication::ReleaseUploads command;
  command.arguments.set_round(replication::get_tier(*state).round());
  // The scan skips the records of each repository that exists.
  for (std::optional<proto::Upload> start(std::in_place); start;) {
    const proto::Upload after = *start;
    start.reset();
    visit_offloaded_segments(*state, after, [&](const OffloadedSegment& record) {
      const replication::RepositoryId id = record.upload().repository_id();
      if (find_repository(*state, id)) {
        start.emplace().set_repository_id(id + 1);
        return false;
      }
      if (record.status() != OffloadedSegment::RELEASED) {
        *command.arguments.add_uploads() = record.upload();
      }
      return command.arguments.uploads_size() < kMaxUploadsPerCommand;
    });
  }
  if (command.arguments.uploads().empty()) {
    return false;
  }
  log.submit(command);
  return true;
}

bool release_uploads(const SegmentReplicator& replicator, Repository& repository) {
  const replication::StatePtr state = repository.get_replica().get_state();
  const proto::Tier tier = replication::get_tier(*state);
  if (tier.settings().is_enabled() || tier.segment_count() == 0) {
    return false;
  }
  SegmentProposal proposal(replicator, repository, SpaceUse::new_data);
  replication::ReleaseUploads command;
  command.arguments.set_round(tier.round());
  proto::Upload start;
  start.set_repository_id(repository.get_id());
  visit_offloaded_segments(*state, start, [&](const OffloadedSegment& record) {
    const proto::Upload& upload = record.upload();
    if (upload.repository_id() != repository.get_id()) {
      return false;
    }
    const auto id = storage::SegmentId::from_bytes(upload.segment_id());
    const bool is_listed = find_segment(*state, repository.get_id(), id.get_bytes()).has_value();
    // Repair brings the segments back. This voter's copy is the sign that the others have theirs.
    if (record.status() != OffloadedSegment::RELEASED &&
        (!is_listed || repository.get_segment_store().has_whole_file(id))) {
      *command.arguments.add_uploads() = upload;
      if (is_listed) {
        // The copy may be older than the last scrub. The object can still repair it.
        repository.load_segment(id)->scrub([](uint64_t /*size_bytes*/) {});
        proposal.add_replicated_segment(id);
      }
    }
    return command.arguments.uploads_size() < kMaxUploadsPerCommand;
  });
  if (command.arguments.uploads().empty()) {
    return false;
  }
  proposal.commit(command);
  return true;
}

size_t delete_scheduled_objects(Bucket& bucket, replication::ReplicatedLog& log,
                                std::span<const RepositoryPointer> repositories,
                                Milliseconds grace_period, BorrowQuery find_borrowed) {
  const replication::StatePtr state = log.get_state();
  std::vector<replication::RepositoryId> incomplete_ids;
  for (const RepositoryPointer& repository : repositories) {
    if (repository->count_missing_segments().count > 0) {
      incomplete_ids.push_back(repository->get_id());
    }
  }
  const uint64_t clock_ms = replication::get_retention_clock_ms(*state);
  replication::CompleteDeletions command{{replication::list_due_deletions(
      *state, clock_ms - std::min<uint64_t>(clock_ms, grace_period.count()), kMaxUploadsPerCommand,
      incomplete_ids)}};
  for (const RepositoryPointer& repository : repositories) {
    postpone_borrowed_objects(*state, *repository, find_borrowed, command.arguments);
  }
  if (command.arguments.deletions().empty() || !check_sole_writer(bucket, log)) {
    return 0;
  }
  for (const proto::ScheduledDeletion& deletion : command.arguments.deletions()) {
    bucket.delete_object(make_object_key(*state, deletion.upload()));
  }
  log.submit(command);
  return command.arguments.deletions_size();
}

std::vector<std::string> discard_unused_objects(Bucket& bucket, replication::ReplicatedLog& log) {
  const uint64_t round = log.submit(replication::BeginTierRound{});
  const replication::StatePtr state = log.get_state();
  submit_in_batches(
      [&](auto add_upload) {
        visit_offloaded_segments(*state, {}, [&](const OffloadedSegment& record) {
          if (record.status() != OffloadedSegment::RELEASED &&
              !is_segment_in_use(*state, record.upload())) {
            add_upload(record.upload());
          }
          return true;
        });
      },
      [&](proto::UploadList batch) {
        batch.set_round(round);
        log.submit(replication::ReleaseUploads{{std::move(batch)}});
      });
  std::set<std::string, std::less<>> scheduled_keys;
  const auto scheduled = replication::list_scheduled_deletions(*state, SIZE_MAX);
  for (const proto::ScheduledDeletion& deletion : scheduled.deletions()) {
    scheduled_keys.insert(make_object_key(*state, deletion.upload()));
  }
  std::vector<std::string> unknown_keys;
  submit_in_batches(
      [&](auto add_upload) {
        list_cluster_objects(bucket, *state, [&](std::string_view key) {
          const std::optional<proto::Upload> upload = parse_object_key(*state, key);
          if (!upload || upload->round() == round) {
            return;
          }
          const auto record =
              find_offloaded_segment(*state, upload->repository_id(), upload->segment_id());
          if (record && record->upload().round() == upload->round()) {
            return;
          }
          if (is_upload_open(*state, *upload)) {
            add_upload(*upload);
          } else if (!scheduled_keys.contains(key)) {
            unknown_keys.emplace_back(key);
          }
        });
      },
      [&](proto::UploadList batch) {
        log.submit(replication::DiscardUploads{{std::move(batch)}});
      });
  return unknown_keys;
}

}  // namespace weir::server
