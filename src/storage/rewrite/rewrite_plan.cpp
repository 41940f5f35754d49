#include "storage/rewrite/rewrite_plan.h"

#include <absl/container/flat_hash_set.h>

#include <optional>

namespace weir::storage {
namespace {

// One thread encodes a group in memory, so a long version list is cut at these sizes.
constexpr size_t kMaxGroupEntryCount = 2048;
constexpr uint64_t kMaxGroupStoredBytes = 16 * kMebibyte;

class RewritePlanner {
 public:
  RewritePlanner(const ObjectReader& reader, std::span<const SegmentPointer> sources)
      : reader_(reader) {
    for (const SegmentPointer& source : sources) {
      sources_.insert(source.get());
    }
  }

  void add_commits(std::span<const Ordinal> commits) {
    for (const Ordinal commit : commits) {
      if (planned_.addChecked(commit)) {
        plan_.history.push_back({locate_in_sources(commit), commit});
      }
    }
  }

  void add_versions(const VersionList& versions) {
    size_t group_size = 0;
    uint64_t group_bytes = 0;
    for (const Ordinal version : versions) {
      const EntryLocation source = locate_in_sources(version);
      if (source.get_entry().kind == EntryKind::manifest || !planned_.addChecked(version)) {
        continue;
      }
      if (group_size == kMaxGroupEntryCount || group_bytes >= kMaxGroupStoredBytes) {
        group_size = 0;
        group_bytes = 0;
      }
      get_list(source.get_entry()).push_back({source, version, group_size == 0 ? 0U : 1U, true});
      ++group_size;
      group_bytes += source.segment->get_table().get_stored_size(source.index);
    }
  }

  // Adds the entries of `segment` that are neither planned already nor deleted.
  void add_remaining_entries(const Segment& segment) {
    const ObjectSet stored = reader_.list_stored_entries(segment.get_id());
    const uint32_t entry_count = segment.get_info().entry_count;
    const EntryOrdinals ordinals = reader_.get_entry_ordinals(segment.get_id());
    // For each entry: the index in the plan of the base for its deltas, which is the entry itself
    // or else its nearest planned ancestor.
    std::vector<std::optional<size_t>> bases(entry_count);
    std::optional<size_t> family_start;
    for (EntryIndex index = 0; index < entry_count; ++index) {
      const Entry& entry = segment.get_table().get_entry(index);
      const Ordinal ordinal = ordinals[index];
      if (entry.kind == EntryKind::delta) {
        bases[index] = bases[entry.base_index];
      } else {
        family_start.reset();
      }
      if (entry.kind == EntryKind::tombstone || !stored.contains(ordinal)) {
        add_tombstone(entry, ordinal);
      } else if (entry.kind == EntryKind::chunk
                     ? planned_chunk_ids_.insert(segment.get_table().get_id(index)).second
                     : planned_.addChecked(ordinal)) {
        std::vector<PlannedEntry>& list = get_list(entry);
        family_start = family_start.value_or(list.size());
        const size_t base = bases[index].value_or(*family_start);
        bases[index] = list.size();
        list.push_back({{&segment, index}, ordinal, static_cast<uint32_t>(list.size() - base)});
      }
    }
  }

  RewritePlan take_plan() { return std::move(plan_); }

 private:
  // A duplicate in another segment may be damaged.
  EntryLocation locate_in_sources(Ordinal ordinal) const {
    EntryLocation preferred = reader_.locate(ordinal);
    if (!sources_.contains(preferred.segment)) {
      for (const EntryLocation& copy : reader_.list_copies(ordinal)) {
        if (sources_.contains(copy.segment)) {
          return copy;
        }
      }
    }
    return preferred;
  }

  std::vector<PlannedEntry>& get_list(const Entry& entry) {
    return entry.type == git::ObjectType::blob ? plan_.blobs : plan_.history;
  }

  // Chunks need no tombstone, since no request asks whether one has expired. Neither does a revived
  // object.
  void add_tombstone(const Entry& entry, Ordinal ordinal) {
    if (entry.kind != EntryKind::chunk && !reader_.is_present(ordinal)) {
      plan_.tombstones.add(ordinal);
    }
  }

  const ObjectReader& reader_;
  absl::flat_hash_set<const Segment*> sources_;
  RewritePlan plan_;
  ObjectSet planned_;
  absl::flat_hash_set<git::ObjectId> planned_chunk_ids_;  // Copies of a chunk differ in ordinal.
};

}  // namespace

RewritePlan plan_merge(const ObjectReader& reader, std::span<const SegmentPointer> sources,
                       std::span<const VersionList> version_lists,
                       std::span<const Ordinal> commit_order) {
  RewritePlanner planner(reader, sources);
  planner.add_commits(commit_order);
  for (const VersionList& versions : version_lists) {
    planner.add_versions(versions);
  }
  for (const SegmentPointer& source : sources) {
    planner.add_remaining_entries(*source);
  }
  return planner.take_plan();
}

RewritePlan plan_copy(const ObjectReader& reader, std::span<const SegmentPointer> sources) {
  RewritePlanner planner(reader, sources);
  for (const SegmentPointer& source : sources) {
    planner.add_remaining_entries(*source);
  }
  return planner.take_plan();
}

}  // namespace weir::storage
