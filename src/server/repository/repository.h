// One repository on one node: its refs, read from the replicated state, and its objects, read from
// the segments that the state's catalog names.
//
// The object database follows the catalog with a delay. Objects are immutable, so a hit is right at
// any time. A miss proves nothing until the node has passed a read barrier and caught up.
//
// The bytes of a hit may be on other nodes, which keep a replaced segment only while this node
// answers that it borrows it. A catalog is *outdated* if they may have removed one of its segments:
// it lacks a removal that the node learnt of after a start or a silence, or failed to apply.

#pragma once

#include <span>

#include "replication/model/segments.h"
#include "replication/replicated_log.h"
#include "server/repository/missing_segments.h"
#include "server/repository/segment_ledger.h"
#include "server/repository/segment_supplier.h"
#include "storage/copy_checker.h"
#include "storage/ingest/pending_segments.h"
#include "storage/object_database.h"
#include "storage/segment/segment_store.h"
#include "util/single_flight.h"

namespace weir::graph {
class HistoryIndex;
}

namespace weir::server {

class BranchIndex;

// The replicated state of a repository at one log position. Query it with replication/model.
struct RefSnapshot {
  replication::StatePtr state;
  replication::RepositoryRecord record;  // From `state`.
};

// A RefSnapshot with every object of its catalog. It pins segment files: keep it for one request.
struct Snapshot : RefSnapshot {
  // Opened after the catalog was applied, so it is valid for verification under record.epoch.
  storage::ObjectReader objects;
};

// Thread-safe. Methods that wait throw unavailable if the node cannot reach a quorum or a copy of a
// segment, and not_found if the repository has been deleted.
class Repository : public std::enable_shared_from_this<Repository>, public storage::SegmentLoader {
 public:
  // `replica` and `supplier` must outlive it. It starts with no objects.
  Repository(const replication::RepositoryRecord& record, const Path& directory,
             replication::ReplicatedLog& replica, SegmentSupplier& supplier,
             const std::shared_ptr<storage::StorageCaches>& caches);
  ~Repository() override;

  replication::RepositoryId get_id() const { return id_; }
  const std::string& get_name() const { return name_; }
  git::HashAlgorithm get_algorithm() const { return store_.get_algorithm(); }
  // Throws invalid_input unless `algorithm`, that of a request, is the repository's.
  void check_algorithm(git::HashAlgorithm algorithm) const;

  // Takes a read barrier. The refs' objects may not be here yet: open_reader() waits for them.
  RefSnapshot read_refs(Milliseconds timeout = replication::kDefaultTimeout);

  // Takes a read barrier and catches up. For the result, `expired` and `unknown` are final answers.
  Snapshot read_snapshot() { return catch_up(read_refs()); }

  // Waits until the object database has the catalog of `refs`, or a later one. It obeys the
  // thread's CatalogWaitLimit.
  Snapshot catch_up(RefSnapshot refs);

  // Returns a reader whose get_status() is final for each of `ids`. If all are present, it needs no
  // quorum, and waits only if the catalog is outdated.
  storage::ObjectReader open_reader(std::span<const git::ObjectId> ids);

  // Whether the last attempt to apply a catalog has failed.
  bool has_catalog_failure() const { return has_catalog_failure_; }

  // After a start or a long time without one, it first tries a read barrier.
  bool is_catalog_outdated();

  // These may lag behind the catalog by any amount.
  storage::ObjectDatabase& get_objects() { return objects_; }
  graph::HistoryIndex& get_history() { return *history_; }
  BranchIndex& get_branches() { return *branches_; }

  storage::SegmentStore& get_segment_store() { return store_; }
  SegmentLedger& get_ledger() { return ledger_; }
  storage::PendingSegments& get_pending_segments() { return pending_segments_; }
  replication::ReplicatedLog& get_replica() { return replica_; }
  bool is_voter() const;
  // Such a node has no peer to repair a segment from.
  bool is_only_voter() const;

  // Whether the object database has the catalog of `record`, or a later one.
  bool has_catalog(const replication::RepositoryRecord& record) const;

  // The catalog of `state`, in time proportional to its distance from the object database's.
  SegmentTotals count_segments(const replication::State& state) const;
  // For a voter: what it lacks of the object database's catalog.
  MissingSegments& get_missing_segments();
  // The same for the latest catalog.
  SegmentTotals count_missing_segments();
  // Whether this is a voter that has yet to receive a large push, which a majority has committed.
  bool is_copying_large_push();

  // Whether this node's file of the segment has damage that no peer could repair, or the node lacks
  // the file and the segment's object in the store is damaged.
  bool is_segment_damaged(const storage::SegmentId& id);
  // False only if is_segment_damaged() is false for every segment.
  bool may_have_damaged_segments() const;
  // The repository must outlive the result.
  storage::CopyChecker make_copy_checker() {
    return storage::CopyChecker(std::bind_front(&Repository::is_segment_damaged, this));
  }

  // Extends the history index to the object database, and the branch index to the refs.
  void update_history(const std::stop_token& stop_token);
  // As graph::PathIndex::extend().
  bool extend_path_index();
  // Whether the repository has segments, and this process has not yet loaded and indexed them.
  bool is_cold() const { return !is_warm_ && get_latest_record().last_segment_index != 0; }

  // Saves the chunk index if that is due. A voter also indexes the segments that it has not opened.
  void maintain_chunk_index(const std::stop_token& stop_token);

  storage::SegmentPointer find_local_segment(const storage::SegmentId& id) override;
  storage::SegmentPointer load_segment(const storage::SegmentId& id) override;
  std::vector<storage::SegmentId> find_chunk_segments(
      std::span<const git::ObjectId> chunk_ids) override;
  void apply_segment_removal(const storage::SegmentId& id) override;

  // The bytes that load_segment() has downloaded since the last call.
  uint64_t take_loaded_tail_bytes() { return loaded_tail_bytes_.exchange(0); }

  // Downloads `part` of a committed segment. Throws like SegmentSupplier::fetch_segment().
  storage::SegmentPointer fetch_segment(const storage::SegmentId& id, storage::SegmentPart part);

  // Removes the segment's file, once its readers are done, unless the latest catalog or the object
  // database has it.
  bool try_remove_segment(const storage::SegmentId& id);

  // Replaces the whole file by its tail, if the latest state lets the object store keep the rest.
  bool try_evict_segment(const storage::SegmentId& id);

  // SegmentSupplier::read_range_for_peer() for this repository.
  Bytes read_range_for_peer(const storage::SegmentId& id, uint64_t offset, uint64_t length) {
    return supplier_.read_range_for_peer(id_, store_, id, offset, length);
  }

  // Whether this node needs the other nodes' copies: the ledger holds the segment, or a reader here
  // may still need its blob bytes.
  bool is_borrowing_segment(const storage::SegmentId& id);

 private:
  // Both fields only increase along the log.
  struct CatalogVersion {
    uint64_t last_segment_index = 0;
    uint64_t removed_segment_count = 0;
  };

  replication::RepositoryRecord get_latest_record() const;
  // catch_up() without the limit, for code that runs inside a read which other requests may share.
  Snapshot wait_for_catalog(RefSnapshot refs);
  // Moves the object database to the catalog in the replica's latest state. Calls do not overlap.
  void apply_latest_catalog();
  void apply_catalog(const replication::State& state);
  replication::StatePtr get_pending_state() const;
  // Sorts `records` into the segments that must stay open, and the ids of the others.
  void open_added_segments(std::span<const replication::SegmentRecord> records,
                           std::vector<storage::SegmentPointer>& opened,
                           std::vector<storage::SegmentId>& unopened_ids);
  std::vector<storage::SegmentPointer> open_segments(
      std::span<const replication::SegmentRecord> records);
  void save_table_copies(std::span<const storage::SegmentPointer> segments);
  // Returns the segments that this node has files of.
  std::vector<storage::SegmentPointer> retire_segments(std::span<const storage::SegmentId> ids);
  replication::CatalogCursor get_applied_catalog() const;

  // Whether so long has passed since the last read barrier that other nodes may have stopped
  // waiting for this one.
  bool is_barrier_overdue() const;
  // Makes each catalog outdated that lacks a removal of `record`.
  void require_removals(const replication::RepositoryRecord& record);
  bool lacks_required_removals() const;

  bool is_evictable(const storage::SegmentId& id) const;
  // A new round of the tier may have made this voter responsible for segments again.
  void check_tier_round(const replication::State& state);
  // Whether other nodes can say where a chunk is.
  bool can_ask_for_chunks() const;

  const replication::RepositoryId id_;
  const std::string name_;
  replication::ReplicatedLog& replica_;
  SegmentSupplier& supplier_;
  storage::ObjectDatabase objects_;
  storage::SegmentStore store_;
  SegmentLedger ledger_;
  MissingSegments missing_segments_;
  std::mutex round_mutex_;      // Guards the next field.
  uint64_t checked_round_ = 0;  // Of the object-store tier, as `missing_segments_` reflects it.
  // Orders try_remove_segment() and the opening of newly committed segments.
  std::mutex removal_mutex_;
  storage::PendingSegments pending_segments_{objects_};
  const std::unique_ptr<graph::HistoryIndex> history_;
  const std::unique_ptr<BranchIndex> branches_;
  SingleFlight<int, void> catalog_updates_;
  std::atomic<bool> is_warm_ = false;
  std::atomic<bool> has_catalog_failure_ = false;
  std::atomic<uint64_t> loaded_tail_bytes_ = 0;

  mutable std::mutex mutex_;  // Guards the fields below. It is never held during I/O.
  CatalogVersion applied_version_;
  uint64_t required_removal_count_ = 0;            // A catalog with fewer removals is outdated.
  std::optional<Clock::time_point> barrier_time_;  // The start of the last successful read_refs().
  // The log position at which is_catalog_outdated() last found no quorum.
  std::optional<replication::Sequence> failed_barrier_sequence_;
  replication::CatalogCursor applied_catalog_{id_};
  replication::StatePtr pending_state_;  // Whose catalog is being applied, or null.
  Clock::time_point pending_start_time_;
  // Retired segments of which only the tail is here, while readers hold them.
  absl::flat_hash_map<storage::SegmentId, std::weak_ptr<storage::Segment>> retired_tails_;
};

using RepositoryPointer = std::shared_ptr<Repository>;

}  // namespace weir::server
