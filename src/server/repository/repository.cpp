#include "server/repository/repository.h"

#include <absl/cleanup/cleanup.h>

#include "graph/history_index.h"
#include "replication/model/offloaded_segments.h"
#include "server/repository/branch_index.h"
#include "server/repository/catalog_wait.h"
#include "server/repository/reader_grace_period.h"
#include "util/blocking.h"
#include "util/outage.h"
#include "util/retry.h"

namespace weir::server {
namespace {

// Without a quorum, a read of present objects waits this long once, and then goes on.
constexpr Milliseconds kCatalogCheckTimeout{3000};
constexpr Milliseconds kCatalogUpdateTimeout{500};
constexpr Milliseconds kCatalogPollInterval{2};

bool has_all_objects(const storage::ObjectReader& reader, std::span<const git::ObjectId> ids) {
  return std::ranges::all_of(reader.find_all(ids), &std::optional<storage::Ordinal>::has_value);
}

}  // namespace

Repository::Repository(const replication::RepositoryRecord& record, const Path& directory,
                       replication::ReplicatedLog& replica, SegmentSupplier& supplier,
                       const std::shared_ptr<storage::StorageCaches>& caches)
    : id_(record.id),
      name_(record.name),
      replica_(replica),
      supplier_(supplier),
      objects_(record.hash_algorithm, {directory / "chunk-index", caches->chunk_keys}),
      store_(directory / "segments", record.hash_algorithm, caches,
             supplier.make_range_reader(record.id), objects_.make_duplicate_finder()),
      missing_segments_(store_, std::bind_front(&Repository::is_evictable, this)),
      history_(std::make_unique<graph::HistoryIndex>(directory / graph::HistoryIndex::kFileName)),
      branches_(std::make_unique<BranchIndex>(*history_)) {}

Repository::~Repository() = default;

void Repository::check_algorithm(git::HashAlgorithm algorithm) const {
  if (algorithm != get_algorithm()) {
    throw Error(ErrorCode::invalid_input, "the request has {} ids, but repository {} uses {}",
                git::to_string(algorithm), name_, git::to_string(get_algorithm()));
  }
}

RefSnapshot Repository::read_refs(Milliseconds timeout) {
  const Clock::time_point start_time = Clock::now();
  replication::StatePtr state = replica_.read_current_state(timeout);
  replication::RepositoryRecord record = replication::get_repository(*state, name_);
  if (record.id != id_) {
    throw Error(ErrorCode::unavailable, "repository {} has just been deleted and created again",
                name_);
  }
  if (is_barrier_overdue()) {
    require_removals(record);
  }
  const std::scoped_lock lock(mutex_);
  barrier_time_ = std::max(barrier_time_.value_or(start_time), start_time);
  return {std::move(state), std::move(record)};
}

Snapshot Repository::catch_up(RefSnapshot refs) {
  while (!has_catalog(refs.record)) {
    std::unique_lock lock(mutex_);
    const bool is_updating = pending_state_ != nullptr;
    const Clock::time_point start_time = pending_start_time_;
    lock.unlock();
    if (!is_updating || !CatalogWaitLimit::wait_for_update(start_time)) {
      break;
    }
  }
  return wait_for_catalog(std::move(refs));
}

Snapshot Repository::wait_for_catalog(RefSnapshot refs) {
  while (!has_catalog(refs.record)) {
    const uint64_t removed_count = get_latest_record().removed_segment_count;
    try {
      catalog_updates_.run(0, [this] { apply_latest_catalog(); });
    } catch (const Error& error) {
      // A segment that no peer supplies may have left the catalog meanwhile.
      if (get_latest_record().removed_segment_count == removed_count) {
        throw Error(ErrorCode::unavailable, "this node cannot load repository {}: {}", name_,
                    error.what());
      }
    }
  }
  return {std::move(refs), objects_.open_reader()};
}

storage::ObjectReader Repository::open_reader(std::span<const git::ObjectId> ids) {
  const auto apply_known_catalog = [this] {
    wait_for_catalog({replica_.get_state(), get_latest_record()});
  };
  if (objects_.open_reader().is_empty()) {
    // The process has just started. Its own disk may have the objects, so no quorum is needed yet.
    apply_known_catalog();
  }
  // Opened before the check, so that is_borrowing_segment() counts it if the check passes.
  storage::ObjectReader reader = objects_.open_reader();
  // If no voter answers, the old catalog still serves what this node has cached.
  if (is_catalog_outdated() && run_unless_unreadable(apply_known_catalog)) {
    reader = objects_.open_reader();
  }
  if (has_all_objects(reader, ids)) {
    return reader;
  }
  // After a ref read, the objects are usually in tails that this edge is still downloading. A
  // barrier would be followed by the same wait.
  if (const replication::RepositoryRecord record = get_latest_record();
      !is_voter() && !has_catalog(record)) {
    const BlockingScope blocking;
    poll_until([&] { return has_catalog(record); }, kCatalogUpdateTimeout, kCatalogPollInterval);
  }
  reader = objects_.open_reader();
  return has_all_objects(reader, ids) ? reader : read_snapshot().objects;
}

bool Repository::is_catalog_outdated() {
  const replication::StatePtr state = replica_.get_state();
  if (is_voter() && replication::get_tier(*state).round() == 0 &&
      !missing_segments_.is_missing_at_least(1)) {
    return false;  // It reads only its own files.
  }
  const replication::Sequence sequence = state->get_position().sequence;
  std::unique_lock lock(mutex_);
  const bool is_cut_off = failed_barrier_sequence_ == sequence;
  lock.unlock();
  if (!is_cut_off && is_barrier_overdue() &&
      !run_unless_unreadable([this] { read_refs(kCatalogCheckTimeout); })) {
    require_removals(get_latest_record());
    lock.lock();
    failed_barrier_sequence_ = sequence;
    lock.unlock();
  }
  return lacks_required_removals();
}

void Repository::apply_segment_removal(const storage::SegmentId& id) {
  // A voter reads entries while it applies a catalog, and would wait for itself.
  if (is_voter() || !objects_.open_reader().has_segment(id)) {
    return;
  }
  is_catalog_outdated();
  const replication::StatePtr state = replica_.get_state();
  if (!find_segment(*state, id_, id.get_bytes())) {
    wait_for_catalog({state, replication::get_repository(*state, id_)});
  }
}

bool Repository::is_barrier_overdue() const {
  const Milliseconds interval = get_reader_grace_period(replica_.get_options().retention) / 2;
  const std::scoped_lock lock(mutex_);
  return !barrier_time_ || Clock::now() >= *barrier_time_ + interval;
}

void Repository::require_removals(const replication::RepositoryRecord& record) {
  const std::scoped_lock lock(mutex_);
  required_removal_count_ = std::max(required_removal_count_, record.removed_segment_count);
}

bool Repository::lacks_required_removals() const {
  const std::scoped_lock lock(mutex_);
  return applied_version_.removed_segment_count < required_removal_count_;
}

bool Repository::has_catalog(const replication::RepositoryRecord& record) const {
  const std::scoped_lock lock(mutex_);
  return applied_version_.last_segment_index >= record.last_segment_index &&
         applied_version_.removed_segment_count >= record.removed_segment_count;
}

void Repository::update_history(const std::stop_token& stop_token) {
  const bool has_segments = get_applied_catalog().get_segment_count() > 0;
  const replication::StatePtr state = replica_.get_state();
  const replication::RepositoryRecord record = replication::get_repository(*state, id_);
  const bool has_objects_of_refs = has_catalog(record);
  // The index drops the commits that it does not find at its first use.
  if (const storage::ObjectReader reader = objects_.open_reader(); reader.get_ordinal_limit() > 0) {
    history_->update(reader, stop_token);
    if (has_objects_of_refs && !stop_token.stop_requested()) {
      branches_->read_ref_changes({{state, record}, reader});
    }
  }
  is_warm_ = is_warm_ || has_segments;
}

bool Repository::extend_path_index() {
  return is_warm_ && history_->get_path_index().extend(objects_.open_reader());
}

SegmentTotals Repository::count_segments(const replication::State& state) const {
  replication::CatalogCursor catalog = get_applied_catalog();
  catalog.move_to(state);
  return {catalog.get_segment_count(), catalog.get_size_bytes()};
}

MissingSegments& Repository::get_missing_segments() {
  const replication::StatePtr state = replica_.get_state();
  check_tier_round(*state);
  for (const storage::SegmentId& id : store_.get_damaged_segments().list_ids()) {
    if (const auto record = find_segment(*state, id_, id.get_bytes())) {
      const MissingSegments::Segment damaged{id, record->size_bytes};
      missing_segments_.check_segments({&damaged, 1});
    }
  }
  return missing_segments_;
}

SegmentTotals Repository::count_missing_segments() {
  replication::CatalogCursor catalog = get_applied_catalog();
  SegmentTotals missing = get_missing_segments().count_segments();
  for (const replication::SegmentRecord& unapplied : catalog.move_to(*replica_.get_state()).added) {
    ++missing.count;
    missing.size_bytes += unapplied.size_bytes;
  }
  return missing;
}

bool Repository::is_copying_large_push() {
  // A client needs less time to ask another node than a voter needs to copy this much.
  constexpr uint64_t kMinCopiedBytes = 16 * kMebibyte;
  // Further behind, the node is starting, and listing the difference would slow each request.
  constexpr uint64_t kMaxUnappliedSegmentCount = 1024;
  const replication::StatePtr state = replica_.get_state();
  std::unique_lock lock(mutex_);
  if (!is_voter() || replication::get_repository(*state, id_).last_segment_index >
                         applied_version_.last_segment_index + kMaxUnappliedSegmentCount) {
    return false;
  }
  replication::CatalogCursor catalog = applied_catalog_;
  lock.unlock();
  uint64_t absent_bytes = 0;
  for (const replication::SegmentRecord& record : catalog.move_to(*state).added) {
    const auto id = storage::SegmentId::from_bytes(record.id);
    absent_bytes +=
        exists(store_.get_path(id, storage::SegmentPart::whole)) ? 0 : record.size_bytes;
  }
  return absent_bytes >= kMinCopiedBytes ||
         missing_segments_.is_missing_at_least(kMinCopiedBytes - absent_bytes);
}

bool Repository::is_segment_damaged(const storage::SegmentId& id) {
  if (store_.get_damaged_segments().contains(id)) {
    return true;
  }
  const auto record = find_offloaded_segment(*replica_.get_state(), id_, id.get_bytes());
  return record && record->status() == proto::OffloadedSegment::DAMAGED &&
         !store_.has_whole_file(id);
}

bool Repository::may_have_damaged_segments() const {
  return !store_.get_damaged_segments().list_ids().empty() ||
         replication::get_tier(*replica_.get_state()).damaged_segment_count() > 0;
}

storage::SegmentPointer Repository::fetch_segment(const storage::SegmentId& id,
                                                  storage::SegmentPart part) {
  // The segment may leave the catalog during the download.
  const absl::Cleanup add_file = [&] { ledger_.add_file(id); };
  return supplier_.fetch_segment(id_, store_, id, part);
}

bool Repository::try_remove_segment(const storage::SegmentId& id) {
  const std::scoped_lock lock(removal_mutex_);
  if (find_segment(*replica_.get_state(), id_, id.get_bytes()) ||
      objects_.open_reader().has_segment(id)) {
    return false;
  }
  store_.remove(id);
  return true;
}

bool Repository::try_evict_segment(const storage::SegmentId& id) {
  const storage::SegmentPointer segment = store_.try_evict(id, [&] { return is_evictable(id); });
  if (segment && !is_evictable(id)) {
    // A new round has just begun, and its check may have found the whole file.
    const MissingSegments::Segment evicted{id, segment->get_info().size};
    missing_segments_.check_segments({&evicted, 1});
  }
  return segment != nullptr;
}

bool Repository::is_borrowing_segment(const storage::SegmentId& id) {
  if (ledger_.is_held(id)) {
    return true;
  }
  // A segment goes from the latest catalog to the one that is being applied, to the database, and
  // to the retired ones. Reading them in that order cannot miss one that moves on meanwhile.
  const auto is_listed_in = [&](const replication::StatePtr& state) {
    return state && find_segment(*state, id_, id.get_bytes());
  };
  const bool is_in_catalog =
      is_listed_in(replica_.get_state()) || is_listed_in(get_pending_state());
  if (objects_.open_reader().has_segment(id)) {
    // No new reader uses an outdated catalog, so a node that cannot leave it holds nothing back.
    return !store_.has_whole_file(id) &&
           (is_in_catalog || !lacks_required_removals() || objects_.has_readers());
  }
  if (is_in_catalog || objects_.is_needed_from_peers(id)) {
    return true;
  }
  const std::scoped_lock lock(mutex_);
  const auto retired = retired_tails_.find(id);
  return retired != retired_tails_.end() && !retired->second.expired();
}

replication::RepositoryRecord Repository::get_latest_record() const {
  return replication::get_repository(*replica_.get_state(), id_);
}

replication::StatePtr Repository::get_pending_state() const {
  const std::scoped_lock lock(mutex_);
  return pending_state_;
}

replication::CatalogCursor Repository::get_applied_catalog() const {
  const std::scoped_lock lock(mutex_);
  return applied_catalog_;
}

bool Repository::is_evictable(const storage::SegmentId& id) const {
  return is_segment_evictable(*replica_.get_state(), id_, id.get_bytes());
}

void Repository::check_tier_round(const replication::State& state) {
  const proto::Tier tier = replication::get_tier(state);
  const std::scoped_lock lock(round_mutex_);
  if (checked_round_ >= tier.round()) {
    return;
  }
  std::vector<MissingSegments::Segment> segments;
  for (const replication::SegmentRecord& record : list_segments(state, id_)) {
    segments.push_back({storage::SegmentId::from_bytes(record.id), record.size_bytes});
  }
  missing_segments_.check_segments(segments);
  checked_round_ = tier.round();
}

bool Repository::is_only_voter() const {
  return is_voter() && replica_.get_membership().list_voters().size() <= 1;
}

bool Repository::is_voter() const {
  return replica_.get_options().self.role == replication::Role::voter;
}

}  // namespace weir::server
