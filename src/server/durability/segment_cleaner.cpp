#include "server/durability/segment_cleaner.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <set>

#include "replication/model/receipts.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;
using storage::SegmentId;

// The ledger learns of every file that this process stores. The listing is a safety net.
constexpr Milliseconds kListingInterval = 6h;
// A revocation also hits older receipts, so it leaves this long for the commands in progress.
constexpr Milliseconds kMinUncommittedAge = 2s;
// How long a file stays for the sake of another command's receipts. It exceeds the time that the
// largest command needs to pass through the log.
constexpr Milliseconds kMaxRevocationDelay = 2min;
constexpr size_t kMaxFilesPerPass = 100'000;

bool is_voter(Repository& repository) {
  return repository.get_replica().get_options().self.role == replication::Role::voter;
}

// Returns false while the repository is loading, when every file would seem unreferenced.
bool try_list_directory(Repository& repository) {
  if (!repository.has_catalog(
          get_repository(*repository.get_replica().get_state(), repository.get_id()))) {
    return false;
  }
  for (const storage::StoredSegment& file : repository.get_segment_store().list_segments()) {
    if (!repository.get_objects().open_reader().has_segment(file.id)) {
      repository.get_ledger().add_file(file.id);
    }
  }
  return true;
}

}  // namespace

SegmentCleaner::SegmentCleaner(Incarnation& incarnation, BorrowerPoll& borrowers,
                               const DiskSpace& disk, Metrics& metrics)
    : incarnation_(incarnation),
      borrowers_(borrowers),
      disk_(disk),
      removed_count_(metrics.add_counter("weir_removed_segments_total",
                                         "Segment files that this node deleted")) {
  metrics.observe_gauge("weir_unreferenced_segment_bytes",
                        "Size of the uncommitted and replaced segment files on this node",
                        [this] { return get_unreferenced_bytes(); });
}

void SegmentCleaner::clean_repositories(std::span<const RepositoryPointer> repositories,
                                        Clock::time_point now) {
  decltype(progress_) previous_progress = std::exchange(progress_, {});
  for (const RepositoryPointer& repository : repositories) {
    progress_[repository->get_id()] = std::move(previous_progress[repository->get_id()]);
  }
  uint64_t unreferenced_bytes = 0;
  for (const RepositoryPointer& repository : repositories) {
    RepositoryProgress& progress = progress_[repository->get_id()];
    try {
      clean_repository(*repository, progress, now);
    } catch (const Error& error) {
      spdlog::warn("cleanup of repository {} failed: {}", repository->get_name(), error.what());
    }
    for (const auto& [id, file] : progress.files) {
      unreferenced_bytes += file.size_bytes;
    }
  }
  unreferenced_bytes_ = unreferenced_bytes;
}

void SegmentCleaner::clean_repository(Repository& repository, RepositoryProgress& progress,
                                      Clock::time_point now) {
  SegmentLedger& ledger = repository.get_ledger();
  ledger.erase_leases(Clock::now());
  if (now >= progress.next_listing && try_list_directory(repository)) {
    progress.next_listing = now + kListingInterval;
  }
  // The files come first: the state is then at least as new as any retirement among them.
  const std::vector<SegmentLedger::File> files = ledger.list_files();
  const replication::StatePtr state = repository.get_replica().get_state();
  // A restore needs an empty repository, so it has ended or cannot, whichever node served it.
  if (const auto record = find_repository(*state, repository.get_id());
      record && record->last_segment_index != 0) {
    ledger.erase_restore_leases();
  }
  const bool can_revoke =
      repository.get_replica().has_format_level(replication::kReceiptsFormatLevel);
  UnreferencedFiles previous_files = std::exchange(progress.files, {});
  std::vector<SegmentId> due_ids;
  for (const SegmentLedger::File& file : files) {
    if (find_segment(*state, repository.get_id(), file.id.get_bytes())) {
      // The database reports the retirement only of a segment that it has seen.
      if (repository.get_objects().open_reader().has_segment(file.id)) {
        ledger.try_erase_file(file);
      }
      continue;
    }
    const auto previous = previous_files.find(file.id);
    const UnreferencedFile& current = progress.files[file.id] =
        previous != previous_files.end() && previous->second.file == file
            ? previous->second
            : UnreferencedFile{file, repository.get_segment_store().get_file_size(file.id), now};
    if (due_ids.size() < kMaxFilesPerPass && !ledger.is_held(file.id) &&
        (file.is_retired || (can_revoke && now >= current.unchanged_since + kMinUncommittedAge))) {
      due_ids.push_back(file.id);
    }
  }
  if (!due_ids.empty() && is_voter(repository) && disk_.has_free_space() &&
      repository.count_missing_segments().count > 0) {
    std::erase_if(due_ids, [&](const SegmentId& id) {
      const SegmentLedger::File& file = progress.files.at(id).file;
      return !file.is_retired && file.receipt_serial == 0;
    });
  }
  const BorrowedSegments borrowed_ids =
      due_ids.empty() ? std::nullopt : borrowers_.find_borrowed_segments(repository, due_ids, now);
  std::erase_if(due_ids, [&](const SegmentId& id) {
    return !borrowed_ids || (borrowed_ids->contains(id) &&
                             now < progress.files.at(id).unchanged_since + kMaxBorrowDuration);
  });
  postpone_revocations(progress, due_ids, now);
  remove_files(repository, due_ids, progress.files);
}

void SegmentCleaner::postpone_revocations(RepositoryProgress& progress,
                                          std::vector<SegmentId>& due_ids, Clock::time_point now) {
  const std::set<SegmentId> due(due_ids.begin(), due_ids.end());
  progress.min_active_serial = UINT64_MAX;
  for (const auto& [id, unreferenced] : progress.files) {
    const SegmentLedger::File& file = unreferenced.file;
    if (!file.is_retired && file.receipt_serial != 0 && !due.contains(id) &&
        now < unreferenced.unchanged_since + kMaxRevocationDelay) {
      progress.min_active_serial = std::min(progress.min_active_serial, file.receipt_serial);
    }
  }
  // Pushes that fail for lack of space matter more.
  if (due_ids.empty() || !disk_.has_free_space()) {
    return;
  }
  uint64_t min_active_serial = UINT64_MAX;
  for (const auto& [repository_id, other] : progress_) {
    min_active_serial = std::min(min_active_serial, other.min_active_serial);
  }
  std::erase_if(due_ids, [&](const SegmentId& id) {
    const UnreferencedFile& unreferenced = progress.files.at(id);
    return !unreferenced.file.is_retired && unreferenced.file.receipt_serial >= min_active_serial &&
           now < unreferenced.unchanged_since + kMaxRevocationDelay;
  });
}

void SegmentCleaner::remove_files(Repository& repository, std::span<const SegmentId> ids,
                                  UnreferencedFiles& files) {
  std::optional<uint64_t> max_serial;
  for (const SegmentId& id : ids) {
    if (const SegmentLedger::File& file = files.at(id).file; !file.is_retired) {
      max_serial = std::max(max_serial.value_or(0), file.receipt_serial);
    }
  }
  if (max_serial && is_voter(repository)) {
    incarnation_.revoke_receipts(*max_serial);
  } else if (max_serial) {
    repository.get_replica().read_current_state();  // An edge's file may be ahead of its state.
  }
  SegmentLedger& ledger = repository.get_ledger();
  for (const SegmentId& id : ids) {
    if (!ledger.try_begin_removal(files.at(id).file)) {
      continue;
    }
    bool is_removed = false;
    const absl::Cleanup end_removal = [&] { ledger.end_removal(id, is_removed); };
    is_removed = repository.try_remove_segment(id);
    if (is_removed) {
      repository.get_pending_segments().release(id);
      files.erase(id);
      removed_count_.Increment();
    }
  }
}

}  // namespace weir::server
