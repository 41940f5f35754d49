#include "replication/model/repository_image.h"

#include "replication/model/format_level.h"
#include "replication/model/locks.h"
#include "replication/model/offloaded_segments.h"
#include "replication/model/pins.h"
#include "replication/model/protection.h"
#include "replication/model/receipts.h"
#include "replication/model/refs.h"
#include "replication/model/resent_pushes.h"
#include "replication/model/retention.h"
#include "replication/model/rules.h"
#include "util/text.h"

namespace weir::replication {
namespace {

// The cluster of a backup goes on allocating ids after it. A restore skips this many, so that a
// watcher's position from that cluster is never taken for one that follows the restore.
constexpr uint64_t kIdsSkippedByRestore = 10'000'000'000;
constexpr FormatLevel kCheckedRestoreTargetFormatLevel = 5;

// Serialized images, by restore id and part index.
constexpr RepositoryTable<Bytes> kRestoreParts{TableId::restore_parts};

void put_entries(State& state, RepositoryId repository_id, const RepositoryImage& image) {
  const Bytes prefix = make_repository_prefix(repository_id);
  for (const RepositoryImage::Entry& entry : image.entries) {
    state.put_encoded(prefix + entry.key, entry.value);
  }
}

// The retention clocks of two clusters are unrelated.
template <typename Record>
void restart_retention(State& state, RepositoryId repository_id, TableId table_id,
                       uint64_t Record::* clock_field) {
  const RepositoryTable<Record> table{table_id};
  const uint64_t clock_ms = get_retention_clock_ms(state);
  const State previous_state = state;
  previous_state.scan(table.make_key(repository_id), [&](ByteView key_suffix, Record record) {
    record.*clock_field = clock_ms;
    state.put(table.make_key(repository_id, key_suffix), record);
  });
}

void check_restore_target(const State& state, const RepositoryRecord& target,
                          const RepositoryImage& image) {
  if (target.last_segment_index != 0) {
    throw Error(ErrorCode::conflict, "repository {} is not empty", target.name);
  }
  if (target.epoch != kFirstEpoch && get_format_level(state) < kReceiptsFormatLevel) {
    throw Error(ErrorCode::conflict,
                "garbage collection has run on repository {}; delete it and restore again",
                target.name);
  }
  if (target.hash_algorithm != image.record.hash_algorithm) {
    throw Error(ErrorCode::invalid_input, "repository {} has object format {}, and the backup {}",
                target.name, git::to_string(target.hash_algorithm),
                git::to_string(image.record.hash_algorithm));
  }
  if (get_format_level(state) >= kCheckedRestoreTargetFormatLevel) {
    check_no_own_restrictions(state, target);
  }
}

// Follows put_entries() for every entry. It uses no entry of `image`.
void finish_restore(State& state, const RepositoryRecord& target, const RepositoryImage& image) {
  const RepositoryId repository_id = target.id;
  for (const SegmentRecord& segment : list_segments(state, repository_id)) {
    if (!is_segment_evictable(state, repository_id, segment.id)) {
      check_segment_durability(state, segment.id);
    }
  }
  state.skip_ids_through(image.last_id);
  if (get_format_level(state) >= 2) {
    state.skip_ids_through(image.last_id + kIdsSkippedByRestore);
    restart_ref_history(state, repository_id);
  }
  restart_retention(state, repository_id, TableId::ref_changes,
                    &RefChangeRecord::retention_clock_ms);
  restart_retention(state, repository_id, TableId::pins, &Pin::renewal_clock_ms);
  restart_retention(state, repository_id, TableId::push_finalizations,
                    &PushFinalization::retention_clock_ms);

  RepositoryRecord restored = image.record;
  restored.id = target.id;
  restored.name = target.name;
  ++restored.epoch;
  restored.refs_version = state.allocate_id();
  restored.removed_segment_count = target.removed_segment_count;
  restored.is_sweeping = false;
  restored.staged_segment_ids.clear();
  put_repository(state, restored);
}

}  // namespace

std::vector<SegmentRecord> RepositoryImage::list_segments() const {
  State state;
  const Bytes prefix = make_repository_prefix(record.id);
  const Bytes table_prefix = Table<SegmentRecord>{TableId::segments}.make_key().bytes;
  for (const Entry& entry : entries) {
    if (entry.key.starts_with(table_prefix)) {
      state.put_encoded(prefix + entry.key, entry.value);
    }
  }
  return replication::list_segments(state, record.id);
}

RepositoryImage make_repository_image(const State& state, RepositoryId repository_id) {
  RepositoryImage image{get_repository(state, repository_id), state.get_last_id()};
  const Bytes prefix = make_repository_prefix(repository_id);
  const Bytes restore_prefix = kRestoreParts.make_key(repository_id).bytes;
  state.get_map().scan(prefix, [&](ByteView key, ByteView value) {
    if (!key.starts_with(prefix)) {
      return false;
    }
    if (!key.starts_with(restore_prefix)) {
      image.entries.push_back({Bytes(key.substr(prefix.size())), Bytes(value)});
    }
    return true;
  });
  return image;
}

std::vector<RepositoryImage> split_repository_image(RepositoryImage image, uint64_t part_bytes) {
  std::vector<RepositoryImage> parts{{image.record, image.last_id}};
  uint64_t size_bytes = 0;
  for (RepositoryImage::Entry& entry : image.entries) {
    if (size_bytes >= part_bytes) {
      parts.push_back({image.record, image.last_id});
      size_bytes = 0;
    }
    size_bytes += entry.key.size() + entry.value.size();
    parts.back().entries.push_back(std::move(entry));
  }
  return parts;
}

void check_no_own_restrictions(const State& state, const RepositoryRecord& target) {
  const auto throw_conflict = [&](std::string_view restriction, std::string_view remedy) {
    throw Error(ErrorCode::conflict,
                "repository {} has {}, which the restore would erase; {} and repeat the restore, "
                "or use --as",
                target.name, restriction, remedy);
  };
  visit_locks_after(state, target.id, 0, [&](const LockRecord& lock) {
    throw_conflict(fmt::format("a lock of {} on {}", quote_text(lock.owner), quote_text(lock.path)),
                   "release its locks with 'weir unlock'");
    return false;
  });
  const proto::RuleSet rules = get_rules(state, target.id);
  for (const proto::Rule& rule : rules.rules()) {
    if (rule.kind() != proto::Rule::PORTABLE_PATHS) {
      throw_conflict("the rule " + format_rule_name(rule), "remove its rules");
    }
  }
  for (const std::string& pattern : list_protection_patterns(state, target.id)) {
    if (pattern != kDefaultBranchPattern) {
      throw_conflict("the protection " + quote_text(pattern), "remove its protections");
    }
  }
}

Empty RestoreRepository::apply(State& state) const {
  const RepositoryRecord target = get_repository(state, repository_id);
  check_restore_target(state, target, image);
  state.erase_prefix(make_repository_prefix(repository_id));
  put_entries(state, repository_id, image);
  finish_restore(state, target, image);
  return {};
}

Empty StageRestorePart::apply(State& state) const {
  const RepositoryRecord target = get_repository(state, part.repository_id());
  check_restore_target(state, target, deserialize<RepositoryImage>(part.encoded_image()));
  if (part.index() == 0) {
    state.erase_prefix(kRestoreParts.make_key(target.id).bytes);
  }
  state.put(kRestoreParts.make_key(target.id, part.restore_id(), part.index()),
            part.encoded_image());
  return {};
}

Empty CompleteRestore::apply(State& state) const {
  const RepositoryRecord target = get_repository(state, last_part.repository_id());
  const auto image = deserialize<RepositoryImage>(last_part.encoded_image());
  check_restore_target(state, target, image);
  const Key<Bytes> prefix = kRestoreParts.make_key(target.id, last_part.restore_id());
  if (state.count_prefix(prefix.bytes) != last_part.index()) {
    throw Error(ErrorCode::conflict, "another restore into repository {} has begun", target.name);
  }
  const State staged_state = state;
  state.erase_prefix(make_repository_prefix(target.id));
  staged_state.scan(prefix, [&](ByteView /*key*/, const Bytes& encoded_image) {
    put_entries(state, target.id, deserialize<RepositoryImage>(encoded_image));
  });
  put_entries(state, target.id, image);
  finish_restore(state, target, image);
  return {};
}

void erase_unusable_restore_parts(State& state, const RepositoryRecord& repository) {
  if (repository.last_segment_index != 0) {
    state.erase_prefix(kRestoreParts.make_key(repository.id).bytes);
  }
}

}  // namespace weir::replication
