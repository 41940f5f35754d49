#include "replication/model/offloaded_segments.h"

#include "replication/model/receipts.h"
#include "replication/model/retention.h"
#include "util/text.h"

namespace weir::replication {
namespace {

using proto::OffloadedSegment;

constexpr Table<proto::Tier> kTier{TableId::tier};
// By repository and segment id. It is no RepositoryTable, so that a backup does not carry it to
// another cluster, and the objects of an erased repository are not forgotten.
constexpr Table<OffloadedSegment> kRecords{TableId::offloaded_segments};
constexpr Table<proto::ScheduledDeletion> kDeletions{TableId::scheduled_deletions};
// The number of writes of an object whose outcome is unknown. A failed write's row stays, because
// the store may carry it out after the object's deletion.
constexpr Table<uint64_t> kOpenUploads{TableId::open_uploads};

Key<uint64_t> make_open_upload_key(const proto::Upload& upload) {
  return kOpenUploads.make_key(upload.repository_id(), upload.round(), upload.segment_id());
}

Key<OffloadedSegment> make_record_key(const proto::Upload& upload) {
  return kRecords.make_key(upload.repository_id(), upload.segment_id());
}

Key<proto::ScheduledDeletion> make_deletion_key(const proto::ScheduledDeletion& deletion) {
  const proto::Upload& upload = deletion.upload();
  return kDeletions.make_key(deletion.retention_clock_ms(), upload.repository_id(), upload.round(),
                             upload.segment_id());
}

// Returns nullopt if the segment's record is of another upload.
std::optional<OffloadedSegment> find_record(const State& state, const proto::Upload& upload) {
  std::optional<OffloadedSegment> record = state.find(make_record_key(upload));
  return record && record->upload().round() == upload.round() ? record : std::nullopt;
}

// `sign` is 1 or -1.
void add_to_totals(proto::Tier& tier, const OffloadedSegment& record, int sign) {
  if (record.status() != OffloadedSegment::RELEASED) {
    tier.set_segment_count(tier.segment_count() + sign);
    tier.set_size_bytes(tier.size_bytes() + (sign * record.size_bytes()));
  }
  if (record.status() == OffloadedSegment::DAMAGED) {
    tier.set_damaged_segment_count(tier.damaged_segment_count() + sign);
  }
}

void put_record(State& state, const OffloadedSegment& record) {
  proto::Tier tier = get_tier(state);
  if (const auto previous = state.find(make_record_key(record.upload()))) {
    add_to_totals(tier, *previous, -1);
  }
  add_to_totals(tier, record, 1);
  put_tier(state, tier);
  state.put(make_record_key(record.upload()), record);
}

void schedule_deletion(State& state, const proto::Upload& upload) {
  proto::ScheduledDeletion deletion;
  *deletion.mutable_upload() = upload;
  deletion.set_retention_clock_ms(get_retention_clock_ms(state));
  state.put(make_deletion_key(deletion), deletion);
}

void check_round(const proto::Tier& tier, uint64_t round) {
  if (round != tier.round()) {
    throw Error(ErrorCode::conflict, "the object store has moved from round {} to round {}", round,
                tier.round());
  }
}

void check_upload_needed(const State& state, const proto::Upload& upload) {
  const proto::Tier tier = get_tier(state);
  check_round(tier, upload.round());
  if (!tier.settings().is_enabled() || !is_segment_in_use(state, upload)) {
    throw Error(ErrorCode::conflict, "the object store does not need segment {}",
                encode_hex(upload.segment_id()));
  }
}

}  // namespace

proto::Tier get_tier(const State& state) {
  return state.find(kTier.make_key()).value_or(proto::Tier());
}

void put_tier(State& state, const proto::Tier& tier) {
  state.put(kTier.make_key(), tier);
}

void inherit_objects(State& state, ByteView cluster_id) {
  proto::Tier tier = get_tier(state);
  if (tier.round() == 0) {
    return;
  }
  tier.set_round(state.allocate_id());
  proto::EarlierClusterId& earlier = *tier.add_earlier_cluster_ids();
  earlier.set_cluster_id(tier.settings().cluster_id());
  earlier.set_end_round(tier.round());
  tier.mutable_settings()->set_cluster_id(Bytes(cluster_id));
  tier.set_first_owned_round(tier.round());
  tier.set_has_second_writer(false);
  put_tier(state, tier);
}

std::optional<OffloadedSegment> find_offloaded_segment(const State& state,
                                                       RepositoryId repository_id,
                                                       ByteView segment_id) {
  return state.find(kRecords.make_key(repository_id, segment_id));
}

void visit_offloaded_segments(const State& state, const proto::Upload& after,
                              absl::FunctionRef<bool(const OffloadedSegment&)> visitor) {
  state.scan(kRecords.make_key(), {make_record_key(after).bytes + '\0'},
             [&](ByteView /*key*/, const OffloadedSegment& record) { return visitor(record); });
}

bool is_segment_evictable(const State& state, RepositoryId repository_id, ByteView segment_id) {
  const auto record = find_offloaded_segment(state, repository_id, segment_id);
  if (!record || record->status() != OffloadedSegment::STORED) {
    return false;
  }
  const proto::Tier tier = get_tier(state);
  return tier.settings().is_enabled() && tier.settings().is_redundant();
}

bool is_upload_open(const State& state, const proto::Upload& upload) {
  return state.find(make_open_upload_key(upload)).has_value();
}

bool is_segment_in_use(const State& state, const proto::Upload& upload) {
  const std::optional<RepositoryRecord> repository = find_repository(state, upload.repository_id());
  return repository && (repository->last_segment_index == 0 ||
                        find_segment(state, repository->id, upload.segment_id()));
}

proto::ScheduledDeletionList list_scheduled_deletions(const State& state, size_t max_count) {
  proto::ScheduledDeletionList list;
  state.scan(kDeletions.make_key(), [&](ByteView /*key*/, proto::ScheduledDeletion deletion) {
    *list.add_deletions() = std::move(deletion);
    return std::cmp_less(list.deletions_size(), max_count);
  });
  return list;
}

proto::ScheduledDeletionList list_due_deletions(const State& state, uint64_t cutoff_clock_ms,
                                                size_t max_count,
                                                std::span<const RepositoryId> skipped_ids) {
  const proto::Tier tier = get_tier(state);
  proto::ScheduledDeletionList list;
  if (tier.has_second_writer() || tier.adoption_clock_ms() >= cutoff_clock_ms) {
    return list;
  }
  state.scan(kDeletions.make_key(), [&](ByteView /*key*/, proto::ScheduledDeletion deletion) {
    if (deletion.retention_clock_ms() >= cutoff_clock_ms) {
      return false;
    }
    const proto::Upload& upload = deletion.upload();
    const bool is_owned = upload.round() >= tier.first_owned_round();
    if (is_owned && std::ranges::count(skipped_ids, upload.repository_id()) == 0) {
      *list.add_deletions() = std::move(deletion);
    }
    return std::cmp_less(list.deletions_size(), max_count);
  });
  return list;
}

void release_offloaded_segment(State& state, RepositoryId repository_id, ByteView segment_id) {
  std::optional<OffloadedSegment> record = find_offloaded_segment(state, repository_id, segment_id);
  if (record && record->status() != OffloadedSegment::RELEASED) {
    record->set_status(OffloadedSegment::RELEASED);
    put_record(state, *record);
    schedule_deletion(state, record->upload());
  }
}

Empty ConfigureTier::apply(State& state) const {
  proto::Tier tier = get_tier(state);
  const Bytes cluster_id = tier.settings().cluster_id();
  *tier.mutable_settings() = arguments;
  if (!cluster_id.empty()) {
    tier.mutable_settings()->set_cluster_id(cluster_id);
  }
  put_tier(state, tier);
  BeginTierRound{}.apply(state);
  return {};
}

// Ids are also unique across a recovery, which loses the end of the log.
uint64_t BeginTierRound::apply(State& state) const {
  proto::Tier tier = get_tier(state);
  tier.set_round(state.allocate_id());
  put_tier(state, tier);
  return tier.round();
}

Empty BeginUpload::apply(State& state) const {
  check_upload_needed(state, arguments);
  const Key<uint64_t> key = make_open_upload_key(arguments);
  state.put(key, state.find(key).value_or(0) + 1);
  return {};
}

Empty RecordUpload::apply(State& state) const {
  const proto::Upload& upload = arguments.upload();
  check_upload_needed(state, upload);
  const Key<uint64_t> key = make_open_upload_key(upload);
  if (const uint64_t open_count = state.find(key).value_or(0); open_count > 1) {
    state.put(key, open_count - 1);
  } else {
    state.erase(key);
  }
  if (!find_record(state, upload)) {
    release_offloaded_segment(state, upload.repository_id(), upload.segment_id());
    put_record(state, arguments);
  }
  return {};
}

Empty RecordDamagedUpload::apply(State& state) const {
  std::optional<OffloadedSegment> record = find_record(state, arguments);
  if (record && record->status() == OffloadedSegment::STORED) {
    record->set_status(OffloadedSegment::DAMAGED);
    put_record(state, *record);
    BeginTierRound{}.apply(state);
  }
  return {};
}

Empty ReleaseUploads::apply(State& state) const {
  const proto::Tier tier = get_tier(state);
  check_round(tier, arguments.round());
  for (const proto::Upload& upload : arguments.uploads()) {
    if (tier.settings().is_enabled() && is_segment_in_use(state, upload)) {
      throw Error(ErrorCode::conflict, "the object store still needs segment {}",
                  encode_hex(upload.segment_id()));
    }
    if (find_segment(state, upload.repository_id(), upload.segment_id())) {
      check_segment_durability(state, upload.segment_id());
    }
    release_offloaded_segment(state, upload.repository_id(), upload.segment_id());
  }
  return {};
}

Empty DiscardUploads::apply(State& state) const {
  const uint64_t round = get_tier(state).round();
  for (const proto::Upload& upload : arguments.uploads()) {
    if (upload.round() < round && is_upload_open(state, upload) && !find_record(state, upload)) {
      schedule_deletion(state, upload);
    }
  }
  return {};
}

Empty CompleteDeletions::apply(State& state) const {
  for (const proto::ScheduledDeletion& deletion : arguments.deletions()) {
    state.erase(make_deletion_key(deletion));
    const std::optional<OffloadedSegment> record = find_record(state, deletion.upload());
    if (record && record->status() == OffloadedSegment::RELEASED) {
      state.erase(make_record_key(deletion.upload()));
    }
  }
  return {};
}

}  // namespace weir::replication
