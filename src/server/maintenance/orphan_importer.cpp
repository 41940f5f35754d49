#include "server/maintenance/orphan_importer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <set>

#include "git/object_walk.h"
#include "replication/model/entry_deletions.h"
#include "replication/model/history.h"
#include "replication/model/lost_segments.h"
#include "replication/model/retention.h"
#include "storage/chunk_reader.h"
#include "storage/rewrite/segment_rewriter.h"
#include "util/outage.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;
using storage::EntryIndex;
using storage::EntryKind;
using storage::ObjectReader;
using storage::Ordinal;
using storage::SegmentId;
using storage::SegmentPointer;

constexpr Milliseconds kPollInterval = 1s;
constexpr Milliseconds kMaxRetryDelay = 1h;

// Chunks and objects have separate indexes.
struct EntryKey {
  git::ObjectId id;
  bool is_chunk = false;
};

std::optional<Ordinal> find_entry(const ObjectReader& reader, const EntryKey& key) {
  return key.is_chunk ? reader.find_chunk(key.id) : reader.find(key.id);
}

// Some segments with an index of their own, and the entries that are to be copied from them.
class CopySource {
 public:
  explicit CopySource(git::HashAlgorithm algorithm) : objects_(algorithm) {}

  void add_segments(const std::vector<SegmentPointer>& segments,
                    std::span<const storage::DeletedEntries> deleted = {}) {
    objects_.replace_segments({}, segments, deleted);
    segments_.insert(segments_.end(), segments.begin(), segments.end());
    reader_ = objects_.open_reader();
  }

  const ObjectReader& get_reader() const { return reader_; }
  const std::vector<SegmentPointer>& get_segments() const { return segments_; }
  // Returns false if the entry was selected already.
  bool select_entry(Ordinal ordinal) { return selected_.addChecked(ordinal); }

  // Removes the entries that are not selected from the reader, and plans a copy of the others.
  storage::RewritePlan plan_selected_entries() {
    // An unselected object has not expired.
    storage::ObjectSet tombstones = storage::plan_copy(reader_, segments_).tombstones;
    std::vector<storage::DeletedEntries> unselected;
    for (const SegmentPointer& segment : segments_) {
      const storage::EntryOrdinals ordinals = reader_.get_entry_ordinals(segment->get_id());
      storage::DeletedEntries& entries = unselected.emplace_back(segment->get_id());
      const storage::ObjectSet stored = reader_.list_stored_entries(segment->get_id()) & selected_;
      for (EntryIndex index = 0; index < segment->get_info().history.end; ++index) {
        if (!stored.contains(ordinals[index])) {
          entries.indexes.add(index);
        }
      }
    }
    add_segments({}, unselected);
    storage::RewritePlan plan = storage::plan_copy(reader_, segments_);
    plan.tombstones = std::move(tombstones);
    return plan;
  }

 private:
  storage::ObjectDatabase objects_;
  ObjectReader reader_ = objects_.open_reader();
  std::vector<SegmentPointer> segments_;
  storage::ObjectSet selected_;
};

// One attempt to replace the lost segments of one repository.
class ImportAttempt {
 public:
  ImportAttempt(Repository& repository, std::stop_token stop_token)
      : repository_(repository),
        stop_token_(std::move(stop_token)),
        state_(repository.get_replica().read_current_state()),
        record_(replication::get_live_repository(*state_, repository.get_id())) {}

  // Returns whether there is any.
  bool load_orphans() {
    SegmentLedger& ledger = repository_.get_ledger();
    std::set<SegmentId> recent_ids;
    for (const SegmentLedger::File& file : ledger.list_files()) {
      if (file.is_retired || file.receipt_serial != 0) {
        recent_ids.insert(file.id);
      }
    }
    std::vector<SegmentId> ids;
    for (const storage::StoredSegment& file : repository_.get_segment_store().list_segments()) {
      if (file.part == storage::SegmentPart::whole && !recent_ids.contains(file.id) &&
          !ledger.is_held(file.id) && !find_segment(*state_, record_.id, file.id.get_bytes())) {
        ids.push_back(file.id);
      }
    }
    std::vector<SegmentPointer> segments = repository_.get_segment_store().find_segments(ids);
    std::erase(segments, nullptr);
    orphans_.add_segments(segments);
    return !segments.empty();
  }

  // Sorts the catalog into the segments that stay and those to replace. Returns whether there is
  // any of the latter.
  bool load_catalog() {
    std::set<SegmentId> missing_ids;
    for (const auto& missing : repository_.get_missing_segments().list_segments()) {
      missing_ids.insert(missing.id);
    }
    std::vector<SegmentPointer> stored_segments;
    std::vector<SegmentPointer> partial_segments;
    for (const replication::SegmentRecord& record : list_segments(*state_, record_.id)) {
      check_not_stopped();
      const auto id = SegmentId::from_bytes(record.id);
      SegmentPointer segment;
      if (run_unless_unreadable([&] { segment = repository_.load_segment(id); })) {
        (missing_ids.contains(id) ? partial_segments : stored_segments).push_back(segment);
      } else {
        lost_ids_.push_back(record.id);
        has_unknown_objects_ = true;
      }
    }
    add_catalog_segments(kept_, stored_segments);
    for (const SegmentPointer& segment : partial_segments) {
      const bool is_replaceable = has_copy_of_each_blob(*segment);
      add_catalog_segments(is_replaceable ? lost_tails_ : kept_, {segment});
      if (is_replaceable) {
        lost_ids_.emplace_back(segment->get_id().get_bytes());
      }
    }
    return !lost_ids_.empty();
  }

  // Throws not_found if an object that must stay is in no file.
  void select_entries() {
    for (const SegmentPointer& segment : lost_tails_.get_segments()) {
      for (const EntryKey& key : list_live_entries(*segment, segment->get_info().history.end)) {
        require_closure(key);
      }
    }
    if (!has_unknown_objects_) {
      return;
    }
    for (const git::ObjectId& root : list_gc_roots(*state_, record_.id)) {
      require_closure({root});
    }
    const ObjectReader& reader = kept_.get_reader();
    using enum git::ObjectType;
    for (const git::ObjectType type : {commit, tag, tree, blob}) {
      for (const Ordinal ordinal : reader.list_objects(type)) {
        for (const EntryKey& key : list_references(reader, ordinal)) {
          require_closure(key);
        }
      }
    }
  }

  void commit_replacement(const SegmentReplicator& replicator, const DiskSpace& disk) {
    SegmentProposal proposal(replicator, repository_, SpaceUse::maintenance);
    replication::CommitCompaction command{record_.id, record_.epoch, lost_ids_};
    for (CopySource* source : {&orphans_, &lost_tails_}) {
      for (const SegmentPointer& output : copy_entries(*source, disk)) {
        proposal.add_segment(output);
        command.added_segments.push_back(make_catalog_record(*output));
        command.added_segments.back().upload_clock_ms = find_upload_clock_ms();
      }
    }
    if (has_unknown_objects_) {
      proposal.commit(replication::ReplaceLostSegments{
          command, compute_reachability_checksum(*state_, record_.id)});
    } else {
      proposal.commit(command);
    }
    spdlog::info("replaced {} lost segments of repository {} from files outside its catalog",
                 lost_ids_.size(), record_.name);
  }

 private:
  void check_not_stopped() const {
    if (stop_token_.stop_requested()) {
      throw Error(ErrorCode::unavailable, "the node is shutting down");
    }
  }

  storage::DeletedEntries get_deleted_entries(const SegmentId& id) const {
    const auto deletion = find_entry_deletion(*state_, record_.id, id.get_bytes());
    return deletion ? storage::DeletedEntries::decode(id.get_bytes(), deletion->entry_indexes())
                    : storage::DeletedEntries{id};
  }

  void add_catalog_segments(CopySource& source, const std::vector<SegmentPointer>& segments) const {
    std::vector<storage::DeletedEntries> deleted;
    for (const SegmentPointer& segment : segments) {
      if (auto entries = get_deleted_entries(segment->get_id()); !entries.indexes.isEmpty()) {
        deleted.push_back(std::move(entries));
      }
    }
    source.add_segments(segments, deleted);
  }

  std::vector<EntryKey> list_live_entries(const storage::Segment& segment,
                                          EntryIndex end_index) const {
    const storage::DeletedEntries deleted = get_deleted_entries(segment.get_id());
    const storage::EntryTable& table = segment.get_table();
    std::vector<EntryKey> keys;
    for (EntryIndex index = 0; index < end_index; ++index) {
      if (!deleted.indexes.contains(index)) {
        keys.push_back({table.get_id(index), table.get_kind(index) == EntryKind::chunk});
      }
    }
    return keys;
  }

  bool has_copy_of_each_blob(const storage::Segment& segment) const {
    return std::ranges::all_of(
        list_live_entries(segment, segment.get_info().history.begin),
        [&](const EntryKey& key) { return find_entry(orphans_.get_reader(), key).has_value(); });
  }

  std::vector<EntryKey> list_references(const ObjectReader& reader, Ordinal ordinal) const {
    check_not_stopped();
    std::vector<EntryKey> keys;
    const storage::EntryLocation location = reader.locate(ordinal);
    if (location.get_kind() == EntryKind::manifest) {
      for (const git::ChunkReference& chunk : storage::read_manifest(reader, ordinal).chunks) {
        keys.push_back({chunk.id, true});
      }
    } else if (location.get_type() != git::ObjectType::blob) {
      git::for_each_reference(
          reader.get_algorithm(), location.get_type(), *reader.read_content(ordinal),
          [&](const git::ObjectId& id, git::ObjectType /*type*/) { keys.push_back({id}); });
    }
    return keys;
  }

  // Selects `start` and what it reaches, up to the entries of the segments that stay.
  void require_closure(const EntryKey& start) {
    for (std::vector<EntryKey> pending{start}; !pending.empty();) {
      const EntryKey key = pending.back();
      pending.pop_back();
      if (find_entry(kept_.get_reader(), key)) {
        continue;
      }
      CopySource& source = find_entry(orphans_.get_reader(), key) ? orphans_ : lost_tails_;
      const std::optional<Ordinal> ordinal = find_entry(source.get_reader(), key);
      if (!ordinal) {
        throw Error(ErrorCode::not_found, "no file of this voter has {} {}",
                    key.is_chunk ? "chunk" : "object", key.id);
      }
      if (source.select_entry(*ordinal) && !key.is_chunk) {
        std::ranges::copy(list_references(source.get_reader(), *ordinal),
                          std::back_inserter(pending));
      }
    }
  }

  std::vector<SegmentPointer> copy_entries(CopySource& source, const DiskSpace& disk) {
    const storage::RewritePlan plan = source.plan_selected_entries();
    uint64_t size_bytes = 0;
    for (const auto* entries : {&plan.blobs, &plan.history}) {
      for (const storage::PlannedEntry& entry : *entries) {
        size_bytes += entry.source.segment->get_table().get_stored_size(entry.source.index);
      }
    }
    const DiskSpace::Allocation allocation(disk, size_bytes, SpaceUse::maintenance);
    return write_planned_segments(repository_.get_segment_store(), source.get_reader(), plan,
                                  {.epoch = record_.epoch, .stop_token = stop_token_});
  }

  // The steps of an upload stay roots.
  std::optional<uint64_t> find_upload_clock_ms() const {
    std::optional<uint64_t> clock_ms;
    for (const Bytes& id : lost_ids_) {
      clock_ms = std::max(clock_ms, find_segment(*state_, record_.id, id).value().upload_clock_ms);
    }
    return clock_ms;
  }

  Repository& repository_;
  const std::stop_token stop_token_;
  const replication::StatePtr state_;
  const replication::RepositoryRecord record_;
  CopySource orphans_{record_.hash_algorithm};
  CopySource kept_{record_.hash_algorithm};        // Nothing is selected in it.
  CopySource lost_tails_{record_.hash_algorithm};  // The lost segments whose tail is readable.
  std::vector<Bytes> lost_ids_;
  bool has_unknown_objects_ = false;  // Whether a lost segment has no readable tail.
};

// Whether the catalog cannot be loaded, or repair keeps failing.
bool has_unavailable_segment(Repository& repository) {
  const replication::StatePtr state = repository.get_replica().get_state();
  return !run_unless_unreadable([&] {
    repository.catch_up({state, replication::get_repository(*state, repository.get_id())});
  }) || repository.get_missing_segments().find_persistent_failure();
}

}  // namespace

OrphanImporter::OrphanImporter(RepositoryRegistry& repositories,
                               const SegmentReplicator& replicator, const DiskSpace& disk)
    : repositories_(repositories),
      replicator_(replicator),
      disk_(disk),
      task_("orphan import", kPollInterval,
            std::bind_front(&OrphanImporter::import_into_repositories, this)) {}

void OrphanImporter::import_into_repositories(const std::stop_token& stop_token) {
  if (!repositories_.is_loaded() ||
      repositories_.get_replica().get_options().self.role != replication::Role::voter ||
      count_recoveries(get_membership(*repositories_.get_replica().get_state())) == 0) {
    return;
  }
  for (const RepositoryPointer& repository : repositories_.list_repositories()) {
    try {
      import_if_due(*repository, stop_token);
    } catch (const Error& error) {
      spdlog::warn("the files outside the catalog of repository {} replace no lost segment: {}",
                   repository->get_name(), error.what());
    }
  }
}

void OrphanImporter::import_if_due(Repository& repository, const std::stop_token& stop_token) {
  if (stop_token.stop_requested() || !has_unavailable_segment(repository)) {
    retry_states_.erase(repository.get_id());
    return;
  }
  const auto [entry, is_first_failure] = retry_states_.try_emplace(
      repository.get_id(), RetryState{Backoff(kPollInterval, kMaxRetryDelay)});
  RetryState& retry = entry->second;
  if (is_first_failure || Clock::now() < retry.next_attempt) {
    return;
  }
  const absl::Cleanup delay_next_attempt = [&] {
    retry.next_attempt = get_deadline_after(retry.backoff.get_next_delay());
  };
  ImportAttempt attempt(repository, stop_token);
  if (attempt.load_orphans() && attempt.load_catalog()) {
    attempt.select_entries();
    attempt.commit_replacement(replicator_, disk_);
  }
}

}  // namespace weir::server
