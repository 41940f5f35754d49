#include "replication/model/entry_deletions.h"

#include "replication/model/update_refs.h"
#include "util/text.h"

namespace weir::replication {
namespace {

constexpr RepositoryTable<proto::EntryDeletion> kDeletions{TableId::entry_deletions};  // By index.
constexpr RepositoryTable<uint64_t> kIndexesBySegment{TableId::entry_deletion_indexes};
// The index of each record whose rewrite is due, by retained bytes and index.
constexpr RepositoryTable<uint64_t> kDueRewrites{TableId::due_rewrites};
constexpr RepositoryTable<uint64_t> kDeletedBytes{TableId::deleted_bytes};
constexpr RepositoryTable<proto::ChunkMark> kChunkMark{TableId::chunk_mark};

void put_entry_deletion(State& state, RepositoryId repository_id,
                        const proto::EntryDeletion& deletion) {
  state.put(kDeletions.make_key(repository_id, deletion.index()), deletion);
  state.put(kIndexesBySegment.make_key(repository_id, deletion.segment_id()), deletion.index());
  if (deletion.is_rewrite_due()) {
    state.put(kDueRewrites.make_key(repository_id, deletion.retained_bytes(), deletion.index()),
              deletion.index());
  }
  state.put(kDeletedBytes.make_key(repository_id),
            get_deleted_bytes(state, repository_id) + deletion.deleted_bytes());
}

}  // namespace

std::optional<proto::EntryDeletion> find_entry_deletion(const State& state,
                                                        RepositoryId repository_id,
                                                        ByteView segment_id) {
  const auto index = state.find(kIndexesBySegment.make_key(repository_id, segment_id));
  return index ? state.find(kDeletions.make_key(repository_id, *index)) : std::nullopt;
}

void visit_entry_deletions(const State& state, RepositoryId repository_id, uint64_t after_index,
                           EntryDeletionVisitor visitor) {
  state.scan(
      kDeletions.make_key(repository_id), kDeletions.make_key(repository_id, after_index + 1),
      [&](ByteView /*key*/, const proto::EntryDeletion& deletion) { return visitor(deletion); });
}

void visit_due_rewrites(const State& state, RepositoryId repository_id,
                        EntryDeletionVisitor visitor) {
  state.scan(kDueRewrites.make_key(repository_id), [&](ByteView /*key*/, uint64_t index) {
    return visitor(state.find(kDeletions.make_key(repository_id, index)).value());
  });
}

uint64_t get_deleted_bytes(const State& state, RepositoryId repository_id) {
  return state.find(kDeletedBytes.make_key(repository_id)).value_or(0);
}

void erase_entry_deletion(State& state, RepositoryId repository_id, ByteView segment_id) {
  const auto deletion = find_entry_deletion(state, repository_id, segment_id);
  if (!deletion) {
    return;
  }
  state.erase(kDeletions.make_key(repository_id, deletion->index()));
  state.erase(kIndexesBySegment.make_key(repository_id, segment_id));
  state.erase(kDueRewrites.make_key(repository_id, deletion->retained_bytes(), deletion->index()));
  state.put(kDeletedBytes.make_key(repository_id),
            get_deleted_bytes(state, repository_id) - deletion->deleted_bytes());
}

Empty DeleteEntries::apply(State& state) const {
  RepositoryRecord repository = get_repository(state, arguments.repository_id());
  check_sweep_is_open(repository, arguments.epoch());
  for (proto::EntryDeletion deletion : arguments.deletions()) {
    if (!find_segment(state, repository.id, deletion.segment_id())) {
      throw Error(ErrorCode::conflict, "segment {} is not in the catalog of repository {}",
                  encode_hex(deletion.segment_id()), repository.name);
    }
    erase_entry_deletion(state, repository.id, deletion.segment_id());
    deletion.set_index(++repository.last_segment_index);
    put_entry_deletion(state, repository.id, deletion);
  }
  end_sweep(state, repository);
  return {};
}

bool ReplaceEntries::apply(State& state) const {
  const auto is_in_catalog = [&](const proto::EntryDeletion& deletion) {
    return find_segment(state, repository_id, deletion.segment_id()).has_value();
  };
  const UpdateRefs upload{.repository_id = repository_id, .epoch = epoch, .segments = segments};
  if (!std::ranges::all_of(deletions, is_in_catalog) || upload.apply(state).is_epoch_stale) {
    return false;
  }
  DeleteEntries command;
  command.arguments.set_repository_id(repository_id);
  command.arguments.set_epoch(BeginSweep{repository_id, epoch}.apply(state));
  command.arguments.mutable_deletions()->Assign(deletions.begin(), deletions.end());
  command.apply(state);
  return true;
}

std::optional<proto::ChunkMark> find_chunk_mark(const State& state,
                                                const RepositoryRecord& repository) {
  const std::optional<proto::ChunkMark> mark = state.find(kChunkMark.make_key(repository.id));
  return mark && mark->epoch() == repository.epoch ? mark : std::nullopt;
}

Empty RecordChunkMark::apply(State& state) const {
  if (get_repository(state, mark.repository_id()).epoch == mark.epoch()) {
    state.put(kChunkMark.make_key(mark.repository_id()), mark);
  }
  return {};
}

}  // namespace weir::replication
