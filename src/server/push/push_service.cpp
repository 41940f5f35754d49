#include "server/push/push_service.h"

#include <spdlog/spdlog.h>

#include <map>

#include "replication/model/resent_pushes.h"
#include "server/checks/loss_check.h"
#include "server/checks/push_checks.h"
#include "server/maintenance/entry_deletion.h"
#include "server/push/pushed_objects.h"
#include "server/push/update_check.h"
#include "server/repository/branch_index.h"
#include "server/repository/sweep_wait.h"
#include "util/outage.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::RefRejection;

// Each attempt after the first follows a sweep, or a new lock or rule.
constexpr int kMaxCommitAttempts = 8;
// A segment of this size is sent on while the push is still arriving. A smaller one waits for the
// checks of the ref updates, so that a refused push leaves no file.
constexpr uint64_t kMinEarlyTransferBytes = 16 * kMebibyte;
// Short enough that the read barrier never extends it (ReadBarrier::read_current_state()).
constexpr Milliseconds kSpoolDelay{800};

prometheus::Counter& add_push_counter(Metrics& metrics, const std::string& outcome) {
  return metrics.add_counter("weir_pushes_total", "Pushes that this node executed",
                             {{"outcome", outcome}});
}

// One push. Not thread-safe.
class Push {
 public:
  Push(const SegmentReplicator& replicator, const DiskSpace& disk, storage::IngestOptions options,
       BranchHolds& branch_holds, Repository& repository, const PushRequest& request,
       PushOutcome& outcome)
      : replicator_(replicator),
        branch_holds_(branch_holds),
        repository_(repository),
        request_(request),
        outcome_(outcome),
        copy_checker_(repository.make_copy_checker()),
        options_(std::move(options)) {
    begin_proposal();
    options_.copy_checker = &copy_checker_;
    options_.check_free_space = [&disk] { disk.check_free_space(); };
    options_.on_segment = [this, &disk](const storage::SegmentPointer& segment) {
      disk.check_free_space();
      if (segment->get_info().size >= kMinEarlyTransferBytes) {
        proposal_->add_segment(segment);
      }
    };
  }

  std::vector<RefRejection> execute() {
    return request_.is_repeated ? execute_repetition() : execute_copy();
  }

 private:
  // A refusal of this copy says nothing about the others until the push is finalized.
  std::vector<RefRejection> execute_repetition() {
    std::vector<RefRejection> rejections;
    std::optional<Error> refusal;
    try {
      rejections = execute_copy();
    } catch (const Error& error) {
      // The push stays open, because a further copy may succeed on another node.
      if (error.get_code() == ErrorCode::unavailable || error.get_code() == ErrorCode::overloaded) {
        throw;
      }
      refusal = error;
      for (size_t index = 0; index < request_.updates.size(); ++index) {
        rejections.push_back({.update_index = index, .reason = error.what()});
      }
    }
    rejections = finalize(std::move(rejections));
    if (refusal && rejections.size() == request_.updates.size()) {
      throw Error(*refusal);
    }
    return rejections;
  }

  // Returns `rejections` without the updates that another copy has made.
  std::vector<RefRejection> finalize(std::vector<RefRejection> rejections) {
    if (!rejections.empty()) {
      const std::vector<uint64_t> applied_indexes =
          repository_.get_replica().submit(replication::FinalizePush{
              repository_.get_id(), request_.identity, request_.author, request_.updates});
      outcome_.record_finalization();
      std::erase_if(rejections, [&](const RefRejection& rejection) {
        return std::ranges::binary_search(applied_indexes, rejection.update_index);
      });
    }
    return rejections;
  }

  std::vector<RefRejection> execute_copy() {
    RetrySchedule schedule({.max_attempt_count = kMaxCommitAttempts});
    do {
      const Snapshot snapshot = read_snapshot_outside_sweep(
          repository_,
          pack_ ? repository_.read_refs() : read_refs_for_push(repository_, request_, outcome_));
      if (!pack_ || options_.epoch != snapshot.record.epoch) {
        verify_objects(snapshot);
      }
      outcome_.record_objects();
      std::vector<CheckedUpdate> updates =
          validate_updates(request_.updates, *pack_, repository_.get_algorithm());
      std::vector<proto::EntryDeletion> deletions = list_replaced_entries(snapshot);
      // What the push is about to repair is not lost. The next attempt checks for other losses.
      replication::CommitPush command;
      const auto check = [&] {
        command = check_updates(snapshot, updates, /*checks_losses=*/deletions.empty());
      };
      if (deletions.empty()) {
        check();
      } else if (!run_unless_unreadable(check)) {
        // The checks read stored history, which may include what this push repairs.
        replace_entries(std::move(deletions));
        continue;
      }
      if (command.push.updates.empty() && !updates.empty()) {
        return list_rejections(updates, {});
      }
      if (!deletions.empty()) {
        replace_entries(std::move(deletions));
        continue;
      }
      const replication::UpdateRefsResult result = commit_updates(std::move(command));
      outdated_check_count_ += result.is_check_outdated ? 1 : 0;
      if (!result.is_epoch_stale && !result.is_check_outdated) {
        return list_rejections(updates, result.rejections);
      }
    } while (schedule.wait_for_next_attempt());
    throw Error(ErrorCode::unavailable,
                "garbage collection, new locks or new rules interrupted the push {} times",
                kMaxCommitAttempts);
  }

  void verify_objects(const Snapshot& snapshot) {
    options_.epoch = snapshot.record.epoch;
    storage::SegmentStore& store = repository_.get_segment_store();
    if (!request_.ingest) {
      pack_.emplace(snapshot.objects, std::vector<storage::SegmentPointer>(), storage::ObjectSet());
    } else if (pack_) {
      pack_->restore_dependencies(store, snapshot.objects, options_);
      pack_->revalidate(snapshot.objects);
    } else {
      pack_.emplace(request_.ingest(store, snapshot.objects, options_));
    }
  }

  // The unreadable entries that a lookup on some node might prefer to the copies of this push.
  std::vector<proto::EntryDeletion> list_replaced_entries(const Snapshot& snapshot) {
    const storage::Replacements& replacements = pack_->get_replacements();
    if (replacements.is_empty()) {
      return {};
    }
    const storage::ObjectReader& reader = snapshot.objects;
    std::vector<std::optional<storage::Ordinal>> ordinals =
        reader.find_chunks(replacements.chunk_ids);
    std::ranges::copy(reader.find_all(replacements.object_ids), std::back_inserter(ordinals));
    std::map<storage::SegmentId, std::pair<storage::EntryLocation, Roaring>> entries_by_segment;
    for (const std::optional<storage::Ordinal>& ordinal : ordinals) {
      if (!ordinal) {
        continue;
      }
      for (const storage::EntryLocation& copy : reader.list_copies(*ordinal)) {
        if (!copy_checker_.is_copy_readable(reader, copy)) {
          auto& [any_location, indexes] = entries_by_segment[copy.segment->get_id()];
          any_location = copy;
          indexes.add(copy.index);
        }
      }
    }
    std::vector<proto::EntryDeletion> deletions;
    deletions.reserve(entries_by_segment.size());
    for (const auto& [id, entries] : entries_by_segment) {
      deletions.push_back(make_entry_deletion(repository_, *snapshot.state, *entries.first.segment,
                                              entries.second));
    }
    return deletions;
  }

  // Commits the segments ahead of the ref updates. The next attempt looks the replaced ids up
  // again.
  void replace_entries(std::vector<proto::EntryDeletion> deletions) {
    if (pack_->get_segments().empty()) {
      // This push's copies are committed, and may have been merged into one of `deletions`.
      throw Error(ErrorCode::conflict,
                  "the push has replaced unreadable objects, but segment {} has further unreadable "
                  "copies of them; push again",
                  encode_hex(deletions.front().segment_id()));
    }
    const replication::ReplaceEntries command{repository_.get_id(), options_.epoch,
                                              propose_segments(), std::move(deletions)};
    if (proposal_->commit(command)) {
      spdlog::info("a push to repository {} replaced unreadable entries of {} segments",
                   repository_.get_name(), command.deletions.size());
      pack_->release_segments();
      begin_proposal();
    }
  }

  std::vector<replication::SegmentRecord> propose_segments() {
    std::vector<replication::SegmentRecord> records;
    for (const storage::SegmentPointer& segment : pack_->get_segments()) {
      proposal_->add_segment(segment);
      records.push_back(make_catalog_record(*segment));
    }
    return records;
  }

  void begin_proposal() { proposal_.emplace(replicator_, repository_, SpaceUse::new_data); }

  // Returns the command for the updates that pass.
  replication::CommitPush check_updates(const Snapshot& snapshot, std::span<CheckedUpdate> updates,
                                        bool checks_losses) {
    const proto::RuleSet rules = get_rules(*snapshot.state, snapshot.record.id);
    const StoredHistory stored(snapshot.objects, repository_.get_history());
    const PushedObjects objects(*pack_, repository_.get_algorithm());
    const auto are_on_branches = [&](std::span<const git::ObjectId> commits) {
      return repository_.get_branches().are_on_branches(snapshot, commits);
    };
    const PushContext context{*snapshot.state,
                              snapshot.record,
                              rules,
                              stored,
                              objects,
                              std::bind_front(&storage::IngestedPack::get_size, &*pack_),
                              are_on_branches,
                              request_.author,
                              /*submit_base=*/{},
                              request_.is_administrator,
                              outdated_check_count_ >= kMaxInexactFenceCount};
    PushChecks checks(context, request_.options);
    if (request_.overrides_protection) {
      checks.check_restorations(updates, request_.undone_value);
    } else {
      if (checks_losses && !request_.options.is_import) {
        check_lost_files(context, repository_, snapshot.objects, updates);
      }
      checks.check_updates(updates);
    }
    if (request_.is_atomic) {
      refuse_remaining_updates(updates);
    }
    return checks.make_command(updates);
  }

  replication::UpdateRefsResult commit_updates(replication::CommitPush command) {
    command.push.is_atomic = request_.is_atomic;
    command.push.push = request_.identity;
    command.push.segments = propose_segments();
    for (const replication::RefUpdate& update : command.push.updates) {
      branch_holds_.wait_for_release(repository_.get_id(), update.name);
    }
    try {
      return proposal_->commit(command);
    } catch (const UnknownCommitOutcome&) {
      outcome_.record_uncertainty();
      throw;
    }
  }

  const SegmentReplicator& replicator_;
  BranchHolds& branch_holds_;
  Repository& repository_;
  const PushRequest& request_;
  PushOutcome& outcome_;
  storage::CopyChecker copy_checker_;
  storage::IngestOptions options_;
  std::optional<storage::IngestedPack> pack_;
  std::optional<SegmentProposal> proposal_;
  int outdated_check_count_ = 0;
};

RefSnapshot read_refs_with_spooling(Repository& repository, const PushRequest& request) {
  if (!request.spool_pack) {
    return repository.read_refs();
  }
  const Deadline spool_time = get_deadline_after(kSpoolDelay);
  try {
    if (RefSnapshot refs = repository.read_refs(kSpoolDelay); !refs.record.is_sweeping) {
      return refs;
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::unavailable || Clock::now() < spool_time) {
      throw;
    }
  }
  request.spool_pack();
  return repository.read_refs(replication::kDefaultTimeout - kSpoolDelay);
}

}  // namespace

RefSnapshot read_refs_for_push(Repository& repository, const PushRequest& request,
                               PushOutcome& outcome) {
  try {
    return request.refs ? *request.refs : read_refs_with_spooling(repository, request);
  } catch (const Error& error) {
    if (request.may_be_resent && error.get_code() == ErrorCode::unavailable) {
      outcome.record_uncertainty();
    }
    throw;
  }
}

PushService::PushService(const SegmentReplicator& replicator, const DiskSpace& disk,
                         storage::IngestOptions ingest_options, Metrics& metrics)
    : replicator_(replicator),
      disk_(disk),
      ingest_options_(std::move(ingest_options)),
      accepted_count_(add_push_counter(metrics, "accepted")),
      rejected_count_(add_push_counter(metrics, "rejected")),
      failed_count_(add_push_counter(metrics, "failed")),
      duration_(metrics.add_duration_histogram("weir_push_duration_seconds",
                                               "Time from the start of a push to its result")) {}

std::vector<RefRejection> PushService::execute_push(Repository& repository,
                                                    const PushRequest& request) {
  PushOutcome outcome(request.is_repeated);
  try {
    return execute_push(repository, request, outcome);
  } catch (const Error& error) {
    throw outcome.record_failure(error);
  }
}

std::vector<RefRejection> PushService::execute_push(Repository& repository,
                                                    const PushRequest& request,
                                                    PushOutcome& outcome) {
  const Clock::time_point start = Clock::now();
  try {
    repository.get_replica().require_format_level(replication::kMinWritableFormatLevel, "a push");
    std::vector<RefRejection> rejections =
        Push(replicator_, disk_, ingest_options_, branch_holds_, repository, request, outcome)
            .execute();
    (rejections.empty() ? accepted_count_ : rejected_count_).Increment();
    duration_.Observe(get_seconds_since(start));
    return rejections;
  } catch (const Error& error) {
    failed_count_.Increment();
    spdlog::warn("a push by {} to repository {} failed: {}", quote_text(request.author),
                 repository.get_name(), escape_text(error.what()));
    throw;
  }
}

}  // namespace weir::server
