// How a Repository moves its object database to a new catalog, and opens segments for it.

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "graph/history_index.h"
#include "platform/threads.h"
#include "replication/model/entry_deletions.h"
#include "server/repository/repository.h"
#include "util/outage.h"

namespace weir::server {
namespace {

using storage::SegmentId;
using storage::SegmentPart;
using storage::SegmentPointer;

constexpr size_t kMaxParallelDownloads = 16;
// A voter takes a segment up to this size whole. For a larger one it waits only for the tail.
constexpr uint64_t kMaxEagerSegmentBytes = kMebibyte;
// This many segments are open at a time while they are indexed. If a voter has more segments of
// chunks to index, as after the loss of its disk, it serves meanwhile.
constexpr size_t kMaxOpenSegmentCount = 1024;
// A smaller repository has too few commits for a saved history index.
constexpr uint64_t kMinIndexCopyCatalogBytes = 32 * kKibibyte;

SegmentId get_segment_id(const replication::SegmentRecord& record) {
  return SegmentId::from_bytes(record.id);
}

std::vector<SegmentId> list_segment_ids(std::span<const replication::SegmentRecord> records) {
  std::vector<SegmentId> ids(records.size());
  std::ranges::transform(records, ids.begin(), get_segment_id);
  return ids;
}

std::vector<storage::DeletedEntries> list_deleted_entries(const replication::State& state,
                                                          replication::RepositoryId repository_id,
                                                          uint64_t after_index) {
  std::vector<storage::DeletedEntries> deleted;
  visit_entry_deletions(state, repository_id, after_index, [&](const auto& record) {
    deleted.push_back(storage::DeletedEntries::decode(record.segment_id(), record.entry_indexes()));
    return true;
  });
  return deleted;
}

}  // namespace

void Repository::apply_latest_catalog() {
  std::unique_lock lock(mutex_);
  pending_state_ = replica_.get_state();
  pending_start_time_ = Clock::now();
  const replication::StatePtr state = pending_state_;
  lock.unlock();
  const absl::Cleanup clear_pending_state = [this] {
    const std::scoped_lock cleanup_lock(mutex_);
    pending_state_.reset();
  };
  try {
    apply_catalog(*state);
    has_catalog_failure_ = false;
  } catch (const Error&) {
    has_catalog_failure_ = true;
    require_removals(replication::get_repository(*state, id_));
    throw;
  }
}

void Repository::apply_catalog(const replication::State& state) {
  const replication::RepositoryRecord record = replication::get_repository(state, id_);
  replication::CatalogCursor catalog = get_applied_catalog();
  const replication::CatalogCursor::Changes changes = catalog.move_to(state);
  objects_.set_loader(weak_from_this());
  // The index is first used once there are objects, so nothing has read its file yet.
  if (applied_version_.last_segment_index == 0 &&
      catalog.get_size_bytes() >= kMinIndexCopyCatalogBytes &&
      objects_.open_reader().get_ordinal_limit() == 0 && !exists(history_->get_file_path()) &&
      !find_local_segment(get_segment_id(changes.added.front()))) {
    supplier_.copy_history_index(id_, history_->get_file_path());
  }
  std::vector<SegmentPointer> opened;
  std::vector<SegmentId> unopened_ids;
  open_added_segments(changes.added, opened, unopened_ids);
  const std::vector<SegmentId> removed_ids = list_segment_ids(changes.removed);
  const std::vector<SegmentPointer> retired = retire_segments(removed_ids);
  // Only this method writes `applied_version_`, so it reads it without the lock.
  objects_.apply_change({removed_ids, opened, unopened_ids,
                         list_deleted_entries(state, id_, applied_version_.last_segment_index)});
  supplier_.handle_removed_segments(id_, retired);

  if (is_voter()) {
    std::vector<MissingSegments::Segment> added;
    added.reserve(changes.added.size());
    for (const replication::SegmentRecord& segment : changes.added) {
      added.push_back({get_segment_id(segment), segment.size_bytes});
    }
    // No file of this catalog is removed after the lock, and none is half removed during it.
    const std::scoped_lock removal_lock(removal_mutex_);
    missing_segments_.check_segments(added);
    for (const SegmentId& id : removed_ids) {
      missing_segments_.remove_segment(id);
    }
  }
  const std::scoped_lock lock(mutex_);
  applied_version_ = {record.last_segment_index, record.removed_segment_count};
  std::swap(applied_catalog_, catalog);
}

void Repository::open_added_segments(std::span<const replication::SegmentRecord> records,
                                     std::vector<SegmentPointer>& opened,
                                     std::vector<SegmentId>& unopened_ids) {
  std::vector<replication::SegmentRecord> needed;
  for (const replication::SegmentRecord& record : records) {
    if (objects_.covers_segment(get_segment_id(record))) {
      unopened_ids.push_back(get_segment_id(record));
    } else {
      needed.push_back(record);
    }
  }
  const auto has_chunk_tag = [](const auto& record) {
    return get_segment_id(record).has_chunk_tag();
  };
  if (can_ask_for_chunks() && (!is_voter() || std::ranges::count_if(needed, has_chunk_tag) >
                                                  std::ptrdiff_t{kMaxOpenSegmentCount})) {
    const auto deferred = std::ranges::stable_partition(needed, std::not_fn(has_chunk_tag));
    std::ranges::transform(deferred, std::back_inserter(unopened_ids), get_segment_id);
    needed.erase(deferred.begin(), deferred.end());
  }
  for (std::span<const replication::SegmentRecord> rest = needed; !rest.empty();) {
    const size_t count = std::min(rest.size(), kMaxOpenSegmentCount);
    std::vector<SegmentPointer> segments = open_segments(rest.first(count));
    save_table_copies(segments);
    for (SegmentPointer& segment : segments) {
      objects_.prepare_segment(*segment);
      if (objects_.covers_segment(segment->get_id()) && segment->is_synced()) {
        unopened_ids.push_back(segment->get_id());
      } else {
        opened.push_back(std::move(segment));
      }
    }
    rest = rest.subspan(count);
  }
}

std::vector<SegmentPointer> Repository::open_segments(
    std::span<const replication::SegmentRecord> records) {
  const std::vector<SegmentId> ids = list_segment_ids(records);
  std::unique_lock removal_lock(removal_mutex_);
  std::vector<SegmentPointer> segments = store_.find_segments(ids);
  removal_lock.unlock();
  std::vector<size_t> missing_indexes;
  for (size_t index = 0; index < segments.size(); ++index) {
    if (!segments[index] || store_.is_being_removed(ids[index])) {
      missing_indexes.push_back(index);
    }
  }
  run_on_threads(missing_indexes.size(), kMaxParallelDownloads, [&](size_t task_index) {
    const size_t index = missing_indexes[task_index];
    const auto fetch_whole = [&] {
      segments[index] = fetch_segment(ids[index], SegmentPart::whole);
    };
    // One lost entry fails the download of a whole segment, but not that of its tail.
    if (!is_voter() || records[index].size_bytes > kMaxEagerSegmentBytes ||
        !run_unless_unreadable(fetch_whole)) {
      segments[index] = fetch_segment(ids[index], SegmentPart::tail);
    }
  });
  return segments;
}

// The scrubber checks the copies, and adds those that are skipped or fail here.
void Repository::save_table_copies(std::span<const SegmentPointer> segments) {
  if (!is_only_voter()) {
    return;
  }
  try {
    for (const SegmentPointer& segment : segments) {
      if (!store_.has_table_copy(segment->get_id())) {
        store_.save_table_copy(*segment);
      }
    }
  } catch (const Error& error) {
    spdlog::warn("a table of repository {} has no second copy: {}", name_, error.what());
  }
}

std::vector<SegmentPointer> Repository::retire_segments(std::span<const SegmentId> ids) {
  std::vector<SegmentPointer> segments = store_.find_segments(ids);
  std::erase(segments, nullptr);
  for (const SegmentId& id : ids) {
    ledger_.add_retired_file(id);
  }
  const std::scoped_lock lock(mutex_);
  absl::erase_if(retired_tails_, [](const auto& entry) { return entry.second.expired(); });
  for (const SegmentPointer& segment : segments) {
    if (segment->get_local_part() == SegmentPart::tail) {
      retired_tails_.emplace(segment->get_id(), segment);
    }
  }
  return segments;
}

bool Repository::can_ask_for_chunks() const {
  return !is_only_voter();
}

void Repository::maintain_chunk_index(const std::stop_token& stop_token) {
  // An edge indexes only the segments that its clients read.
  bool has_more = is_voter() || !can_ask_for_chunks();
  while (has_more && !stop_token.stop_requested()) {
    has_more = objects_.index_more_segments();
  }
  objects_.save_chunk_index();
}

SegmentPointer Repository::find_local_segment(const SegmentId& id) {
  return store_.find_segments({&id, 1}).front();
}

SegmentPointer Repository::load_segment(const SegmentId& id) {
  if (SegmentPointer segment = find_local_segment(id)) {
    return segment;
  }
  SegmentPointer segment = fetch_segment(id, SegmentPart::tail);
  loaded_tail_bytes_ += segment->get_info().size - segment->get_info().tail_offset;
  if (is_voter()) {
    const MissingSegments::Segment missing{id, segment->get_info().size};
    missing_segments_.check_segments({&missing, 1});
  }
  return segment;
}

std::vector<SegmentId> Repository::find_chunk_segments(std::span<const git::ObjectId> chunk_ids) {
  std::vector<SegmentId> ids = supplier_.find_chunk_segments(id_, chunk_ids);
  const storage::ObjectReader reader = objects_.open_reader();
  if (!std::ranges::all_of(ids, [&](const SegmentId& id) { return reader.has_segment(id); })) {
    wait_for_catalog(read_refs());
  }
  return ids;
}

}  // namespace weir::server
