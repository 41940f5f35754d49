#include "storage/rewrite/entry_recoder.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "git/delta.h"
#include "git/pack_format.h"
#include "storage/duplicate_reader.h"
#include "util/error.h"

namespace weir::storage {
namespace {

// Versions from different branches alternate in a group, so the previous one is often not the most
// similar. A search tries this many and the root of the current family, or for a large object only
// the previous one. journal/compaction.md has the gain of each part.
constexpr size_t kWindowSize = 16;
constexpr uint64_t kMaxWindowedObjectBytes = 256 * kKibibyte;

using Candidates = absl::InlinedVector<size_t, kWindowSize + 1>;

RecodedEntry copy_entry(const EntryLocation& source, size_t base_distance) {
  RecodedEntry copy{source.get_entry().kind, source.segment->read_entry(source.index)};
  if (copy.kind == EntryKind::delta) {
    const git::EntryHeader header =
        git::parse_entry_header(source.segment->get_info().algorithm, copy.bytes);
    copy.bytes.erase(0, header.encoded_size);
    copy.delta_size = header.inflated_size;
    copy.base_distance = static_cast<uint32_t>(base_distance);
  }
  return copy;
}

ContentPointer read_planned_content(const ObjectReader& reader, const PlannedEntry& entry) {
  try {
    return read_any_copy(reader, entry.source);
  } catch (const Error&) {
    // The preferred copy may be a manifest.
    if (reader.locate(entry.ordinal).segment != entry.source.segment) {
      return reader.read_content(entry.ordinal);
    }
    throw;
  }
}

class Recoder {
 public:
  Recoder(const ObjectReader& reader, std::span<const PlannedEntry> planned)
      : reader_(reader), planned_(planned), contents_(planned.size()) {}

  std::vector<RecodedEntry> recode_all() {
    std::vector<RecodedEntry> recoded;
    for (size_t index = 0; index < planned_.size(); ++index) {
      if (planned_[index].base_distance == 0) {
        group_start_ = index;
        indexes_by_id_.clear();
      }
      const size_t base_distance = recoded.emplace_back(recode(index)).base_distance;
      const size_t base = index - base_distance;
      chains_.push_back(base_distance == 0 ? Chain{index, 0}
                                           : Chain{chains_[base].root, chains_[base].depth + 1});
      const EntryLocation& source = planned_[index].source;
      indexes_by_id_.emplace(source.segment->get_table().get_id(source.index), index);
      if (index >= kWindowSize) {
        contents_[index - kWindowSize].reset();
      }
    }
    return recoded;
  }

 private:
  // Where a recoded entry is in its delta family.
  struct Chain {
    size_t root;
    uint32_t depth;
  };

  RecodedEntry recode(size_t index) {
    const PlannedEntry& entry = planned_[index];
    const Entry& stored = entry.source.get_entry();
    if (const std::optional<size_t> base = find_stored_base(index)) {
      return copy_entry(entry.source, index - *base);
    }
    if (std::optional<RecodedEntry> delta = search_delta(index)) {
      return std::move(*delta);
    }
    if (stored.kind != EntryKind::delta) {
      return copy_entry(entry.source, 0);
    }
    RecodedEntry whole;
    git::append_object_entry(whole.bytes, stored.type, *read_content(index));
    return whole;
  }

  // Returns the base of the stored delta, if the entry may keep it.
  std::optional<size_t> find_stored_base(size_t index) const {
    const PlannedEntry& entry = planned_[index];
    const Entry& stored = entry.source.get_entry();
    if (stored.kind != EntryKind::delta) {
      return std::nullopt;
    }
    const auto base =
        indexes_by_id_.find(entry.source.segment->get_table().get_id(stored.base_index));
    if (base == indexes_by_id_.end() ||
        (entry.may_choose_base && chains_[base->second].depth >= kMaxMergedDeltaDepth)) {
      return std::nullopt;
    }
    return base->second;
  }

  Candidates list_candidates(size_t index) const {
    const PlannedEntry& entry = planned_[index];
    if (entry.base_distance == 0) {
      return {};
    }
    if (!entry.may_choose_base) {
      return {index - entry.base_distance};
    }
    const bool is_large = entry.source.get_entry().content_size > kMaxWindowedObjectBytes;
    const size_t count = std::min(is_large ? 1 : kWindowSize, index - group_start_);
    Candidates candidates;
    for (size_t distance = 1; distance <= count; ++distance) {
      if (chains_[index - distance].depth < kMaxMergedDeltaDepth) {
        candidates.push_back(index - distance);
      }
    }
    if (const size_t root = chains_[index - 1].root; !is_large && index - root > count) {
      candidates.push_back(root);
    }
    return candidates;
  }

  // A delta counts as larger the deeper its base is, because it brings the next whole entry closer.
  std::optional<RecodedEntry> search_delta(size_t index) {
    std::optional<Bytes> best;
    size_t best_base = 0;
    double best_cost = static_cast<double>(planned_[index].source.get_entry().content_size) / 2;
    for (const size_t base : list_candidates(index)) {
      const uint32_t depth = planned_[index].may_choose_base ? chains_[base].depth : 0;
      const double weight = 1 - static_cast<double>(depth) / (kMaxMergedDeltaDepth + 1);
      const ContentPointer base_content = read_content(base);
      if (std::optional<Bytes> delta = git::encode_delta(*base_content, *read_content(index),
                                                         static_cast<size_t>(best_cost * weight))) {
        best_cost = static_cast<double>(delta->size()) / weight;
        best = std::move(delta);
        best_base = base;
      }
    }
    if (!best) {
      return std::nullopt;
    }
    RecodedEntry recoded{
        EntryKind::delta, {}, best->size(), static_cast<uint32_t>(index - best_base)};
    git::append_deflated(recoded.bytes, *best);
    return recoded;
  }

  // Keeps the content while the entry is in the window.
  ContentPointer read_content(size_t index) {
    ContentPointer content = contents_[index];
    if (!content) {
      content = read_planned_content(reader_, planned_[index]);
      if (index + kWindowSize >= chains_.size()) {
        contents_[index] = content;
      }
    }
    return content;
  }

  const ObjectReader& reader_;
  const std::span<const PlannedEntry> planned_;
  std::vector<ContentPointer> contents_;
  std::vector<Chain> chains_;  // One for each entry that has been recoded.
  size_t group_start_ = 0;
  absl::flat_hash_map<git::ObjectId, size_t> indexes_by_id_;  // Of the current group.
};

}  // namespace

std::vector<RecodedEntry> recode_entries(const ObjectReader& reader,
                                         std::span<const PlannedEntry> planned) {
  return Recoder(reader, planned).recode_all();
}

}  // namespace weir::storage
