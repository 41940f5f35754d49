#include "server/maintenance/replacement_bases.h"

#include "replication/model/entry_deletions.h"

namespace weir::server {
namespace {

using storage::EntryIndex;
using storage::ObjectSet;
using storage::SegmentId;

// For each segment, the unreached objects of which it has an entry, deleted or not, and another
// segment has one that is not deleted.
std::map<SegmentId, ObjectSet> list_duplicates(
    const Snapshot& snapshot, const std::map<SegmentId, ObjectSet>& unreached_by_segment) {
  ObjectSet unreached;
  ObjectSet duplicated;
  for (const auto& [id, objects] : unreached_by_segment) {
    duplicated |= unreached & objects;
    unreached |= objects;
  }
  std::map<SegmentId, ObjectSet> duplicates;
  for (const auto& [id, objects] : unreached_by_segment) {
    if (objects.intersect(duplicated)) {
      duplicates[id] = objects & duplicated;
    }
  }
  visit_entry_deletions(*snapshot.state, snapshot.record.id, 0, [&](const auto& record) {
    const auto id = SegmentId::from_bytes(record.segment_id());
    // A merge may have replaced it since the snapshot's state.
    const storage::SegmentPointer segment =
        id.has_chunk_tag() ? nullptr : snapshot.objects.find_segment(id);
    if (!segment || segment->get_table().get_chunk_count() == segment->get_info().entry_count) {
      return true;
    }
    const auto ordinals = snapshot.objects.get_entry_ordinals(id);
    const auto deleted =
        storage::DeletedEntries::decode(record.segment_id(), record.entry_indexes());
    for (const EntryIndex index : deleted.indexes) {
      if (unreached.contains(ordinals[index])) {
        duplicates[id].add(ordinals[index]);
      }
    }
    return true;
  });
  return duplicates;
}

}  // namespace

ObjectSet list_replacement_bases(Repository& repository, const Snapshot& snapshot,
                                 const ObjectSet& live,
                                 const std::map<SegmentId, ObjectSet>& unreached_by_segment) {
  storage::CopyChecker checker = repository.make_copy_checker();
  ObjectSet bases;
  for (const auto& [id, candidates] : list_duplicates(snapshot, unreached_by_segment)) {
    const storage::SegmentPointer segment = snapshot.objects.find_segment(id);
    if (!segment) {
      continue;  // Its replacement was written from readable bytes.
    }
    const storage::EntryTable& table = segment->get_table();
    const auto ordinals = snapshot.objects.get_entry_ordinals(id);
    // A base precedes its deltas.
    std::vector<bool> has_live_delta(segment->get_info().history.end);
    for (EntryIndex index = segment->get_info().history.end; index-- > 0;) {
      if (table.get_kind(index) == storage::EntryKind::delta &&
          (has_live_delta[index] || live.contains(ordinals[index]))) {
        has_live_delta[table.get_entry(index).base_index] = true;
      }
      if (has_live_delta[index] && candidates.contains(ordinals[index]) &&
          !checker.is_entry_readable({segment.get(), index})) {
        bases.add(ordinals[index]);
      }
    }
  }
  return bases;
}

}  // namespace weir::server
