#include "git/delta_resolver.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <atomic>
#include <memory_resource>
#include <vector>

#include "git/delta.h"
#include "git/hash_checkpoints.h"
#include "util/error.h"

namespace weir::git {
namespace {

constexpr uint32_t kNoEntry = ResolvedObject::kNoBase;
constexpr uint32_t kExternalBase = ResolvedObject::kExternalBase;
constexpr uint32_t kUnresolvedBase = kExternalBase - 1;

// resolve_run() keeps this much of what it inflates while it looks for the entry boundaries.
constexpr uint64_t kMaxPreinflatedBytes = 64 * kMebibyte;

constexpr uint64_t kMaxSmallDeltaBytes = kKibibyte;

// A larger buffer is not reused, since its capacity would not count as retained.
constexpr size_t kMaxReusedBufferBytes = 64 * kKibibyte;

// Inflates the data of `entry`, which may be followed by other bytes.
Bytes inflate_entry(ByteView entry, const EntryHeader& header, size_t& entry_size,
                    bool uses_zlib = false) {
  if (header.inflated_size > kMaxDeltaObjectBytes) {
    throw Error(ErrorCode::limit_exceeded,
                "a pack entry of {} bytes is needed in memory; the limit is {}",
                header.inflated_size, kMaxDeltaObjectBytes);
  }
  const auto inflate = uses_zlib ? inflate_bytes_with_zlib : inflate_bytes;
  Bytes data = inflate(entry.substr(header.encoded_size), header.inflated_size, &entry_size);
  entry_size += header.encoded_size;
  return data;
}

// What resolve_run() has inflated of a prefix of the entries.
struct PreinflatedEntries {
  std::vector<Bytes> contents;  // Each is used once. It is empty for a small delta.
  // Nearly all entries of a history are deltas of some dozen bytes, which malloc would dominate.
  std::vector<ByteView> small_deltas;
  std::pmr::monotonic_buffer_resource arena;
};

// The entries and the links from bases to deltas. Different threads use different entries, except
// that two copies of one base may race to claim a REF_DELTA.
class DeltaForest {
 public:
  struct RefDelta {
    ObjectId base_id;
    uint32_t index = 0;
  };

  DeltaForest(ByteView data, std::span<const uint64_t> offsets, const ResolveOptions& options,
              PreinflatedEntries& preinflated)
      : data_(data),
        offsets_(offsets),
        algorithm_(options.algorithm),
        uses_zlib_(options.inflates_with_zlib),
        preinflated_(preinflated),
        nodes_(offsets.size()) {
    for (uint32_t index = 0; index < nodes_.size(); ++index) {
      link_entry(index);
    }
    // An OFS_DELTA follows its base, so a weight is final before it is added to the base's.
    for (uint32_t index = nodes_.size(); index-- > 0;) {
      if (const uint32_t base = get_base(index); base < kUnresolvedBase) {
        nodes_[base].weight += nodes_[index].weight;
      }
    }
    std::ranges::sort(ref_deltas_, {}, &RefDelta::base_id);
  }

  uint32_t get_entry_count() const { return nodes_.size(); }
  uint32_t get_base(uint32_t index) const { return nodes_[index].base.load(); }
  const std::vector<RefDelta>& get_ref_deltas() const { return ref_deltas_; }

  // Fills the fields that need no inflation.
  ResolvedObject describe_entry(uint32_t index) const {
    const uint64_t offset = offsets_[index];
    const uint64_t end = index + 1 < offsets_.size() ? offsets_[index + 1] : data_.size();
    const ByteView entry = data_.substr(offset, end - offset);
    return {.index = index,
            .offset = offset,
            .entry = entry,
            .header = parse_entry_header(algorithm_, entry),
            .base_index = get_base(index)};
  }

  // Sets `result` to the content of the delta entry `object`.
  void apply_entry(const ResolvedObject& object, ByteView base, Bytes& result) {
    const std::vector<ByteView>& deltas = preinflated_.small_deltas;
    if (object.index < deltas.size() && !deltas[object.index].empty()) {
      apply_delta(base, deltas[object.index], result);
    } else {
      apply_delta(base, inflate(object), result);
    }
  }

  Bytes inflate(const ResolvedObject& object) {
    std::vector<Bytes>& contents = preinflated_.contents;
    if (object.index < contents.size() && !contents[object.index].empty()) {
      return std::exchange(contents[object.index], {});
    }
    size_t entry_size = 0;
    Bytes data = inflate_entry(object.entry, object.header, entry_size, uses_zlib_);
    if (entry_size != object.entry.size()) {
      throw Error(ErrorCode::invalid_input, "data follows the pack entry at offset {}",
                  object.offset);
    }
    return data;
  }

  // Appends the deltas on the object `id`, which is entry `index` or external. Those with the
  // fewest descendants come last.
  void claim_deltas(uint32_t index, const ObjectId& id, std::vector<uint32_t>& deltas) {
    const size_t start = deltas.size();
    uint32_t child = index == kExternalBase ? kNoEntry : nodes_[index].first_child;
    for (; child != kNoEntry; child = nodes_[child].next_sibling) {
      deltas.push_back(child);
    }
    auto match = std::ranges::lower_bound(ref_deltas_, id, {}, &RefDelta::base_id);
    for (; match != ref_deltas_.end() && match->base_id == id; ++match) {
      uint32_t expected = kUnresolvedBase;
      if (!nodes_[match->index].base.compare_exchange_strong(expected, index)) {
        break;  // Whoever claims the first delta on an id claims them all.
      }
      deltas.push_back(match->index);
    }
    std::sort(deltas.begin() + start, deltas.end(), [&](uint32_t left, uint32_t right) {
      return std::pair(nodes_[left].weight, left) > std::pair(nodes_[right].weight, right);
    });
  }

 private:
  struct Node {
    std::atomic<uint32_t> base = kNoEntry;
    uint32_t first_child = kNoEntry;  // These three cover OFS_DELTA links only.
    uint32_t next_sibling = kNoEntry;
    uint32_t weight = 1;  // The entry and its descendants.
  };

  void link_entry(uint32_t index) {
    const EntryHeader header = describe_entry(index).header;
    if (header.type == EntryType::ref_delta) {
      nodes_[index].base = kUnresolvedBase;
      ref_deltas_.push_back({header.base_id, index});
    } else if (header.type == EntryType::offset_delta) {
      const uint32_t base = find_base(index, header.base_distance);
      nodes_[index].base.store(base, std::memory_order_relaxed);
      nodes_[index].next_sibling = std::exchange(nodes_[base].first_child, index);
    }
  }

  uint32_t find_base(uint32_t index, uint64_t distance) const {
    const uint64_t base_offset = offsets_[index] - distance;
    // A base is mostly a few entries back, so the search starts there.
    uint64_t candidate_count = 1;
    while (candidate_count < index && offsets_[index - candidate_count] > base_offset) {
      candidate_count *= 2;
    }
    candidate_count = std::min<uint64_t>(candidate_count, index);
    const auto candidates = offsets_.subspan(index - candidate_count, candidate_count);
    const auto base = std::ranges::lower_bound(candidates, base_offset);
    if (base == candidates.end() || *base != base_offset) {
      throw Error(ErrorCode::invalid_input,
                  "the delta at offset {} names a base {} bytes earlier, where no entry starts",
                  offsets_[index], distance);
    }
    return &*base - offsets_.data();
  }

  ByteView data_;
  std::span<const uint64_t> offsets_;
  HashAlgorithm algorithm_;
  bool uses_zlib_;
  PreinflatedEntries& preinflated_;
  std::vector<Node> nodes_;
  std::vector<RefDelta> ref_deltas_;  // Sorted by base id.
};

// Resolves whole families on one thread. A base is released when its last delta starts, and the
// largest subtree goes last, so an OFS_DELTA family holds a logarithmic number of bases.
class FamilyWalker {
 public:
  FamilyWalker(DeltaForest& forest, const ResolveOptions& options, ResolvedObjectVisitor visit)
      : forest_(forest), options_(options), visit_(visit) {}

  void walk_from_entry(uint32_t index) {
    ResolvedObject root = forest_.describe_entry(index);
    type_ = root.header.get_object_type();
    const auto known_id = options_.get_known_id ? options_.get_known_id(index) : std::nullopt;
    if (known_id) {
      push_base(index, *known_id, 0, std::nullopt);
    } else {
      Bytes content = forest_.inflate(root);
      HashCheckpoints checkpoints = visit_object(root, content, {});
      push_base(index, root.id, 0, std::move(content), std::move(checkpoints));
    }
    resolve_pending();
  }

  void walk_from_external_base(const ObjectId& id, Object base) {
    type_ = base.type;
    external_content_ = std::move(base.data);
    push_base(kExternalBase, id, 0, std::nullopt);
    resolve_pending();
  }

 private:
  struct Base {
    uint32_t index = 0;
    uint32_t depth = 0;
    size_t pending_start = 0;  // Its unresolved deltas are in `pending_` from here on.
    std::optional<Bytes> content;
    HashCheckpoints checkpoints;  // Of a tree, until its content is dropped.
  };

  HashCheckpoints visit_object(ResolvedObject& object, ByteView content,
                               const HashCheckpoints& base_checkpoints) const {
    HashCheckpoints checkpoints;
    object.type = type_;
    object.content = content;
    object.id = type_ == ObjectType::tree
                    ? checkpoints.hash_tree(options_.algorithm, content, base_checkpoints,
                                            object.base_content)
                    : hash_object(options_.algorithm, type_, content);
    visit_(object);
    return checkpoints;
  }

  void push_base(uint32_t index, const ObjectId& id, uint32_t depth, std::optional<Bytes> content,
                 HashCheckpoints checkpoints = {}) {
    const size_t pending_start = pending_.size();
    forest_.claim_deltas(index, id, pending_);
    if (pending_.size() == pending_start) {
      if (content) {
        recycle_buffer(std::move(*content));
      }
      return;
    }
    if (depth >= kMaxDeltaDepth) {
      throw Error(ErrorCode::limit_exceeded, "a delta chain is longer than {}", kMaxDeltaDepth);
    }
    for (auto base = bases_.begin();
         base != bases_.end() && retained_bytes_ > options_.max_retained_base_bytes; ++base) {
      set_content(*base, std::nullopt);
    }
    set_content(bases_.emplace_back(Base{index, depth, pending_start}), std::move(content));
    bases_.back().checkpoints = std::move(checkpoints);
  }

  void set_content(Base& base, std::optional<Bytes> content) {
    retained_bytes_ -= base.content ? base.content->size() : 0;
    if (base.content) {
      recycle_buffer(std::move(*base.content));
    }
    base.content = std::move(content);
    base.checkpoints = {};
    retained_bytes_ += base.content ? base.content->size() : 0;
  }

  void recycle_buffer(Bytes buffer) {
    if (buffer.capacity() <= kMaxReusedBufferBytes &&
        buffer.capacity() > spare_buffer_.capacity()) {
      spare_buffer_ = std::move(buffer);
    }
  }

  void resolve_pending() {
    while (!pending_.empty()) {
      Base& base = bases_.back();
      if (!base.content && base.index != kExternalBase) {
        set_content(base, build_content(base.index));
      }
      ResolvedObject object = forest_.describe_entry(pending_.back());
      pending_.pop_back();
      object.depth = base.depth + 1;
      object.base_content = base.content ? *base.content : external_content_;
      Bytes content = std::exchange(spare_buffer_, {});
      forest_.apply_entry(object, object.base_content, content);
      HashCheckpoints checkpoints = visit_object(object, content, base.checkpoints);
      if (pending_.size() == base.pending_start) {
        set_content(base, std::nullopt);
        bases_.pop_back();
      }
      push_base(object.index, object.id, object.depth, std::move(content), std::move(checkpoints));
    }
  }

  // Builds entry `index` from the root of its family.
  Bytes build_content(uint32_t index) {
    std::vector<uint32_t> chain;
    for (; index < kUnresolvedBase; index = forest_.get_base(index)) {
      chain.push_back(index);
    }
    Bytes content = index == kExternalBase ? external_content_ : Bytes();
    for (auto link = chain.rbegin(); link != chain.rend(); ++link) {
      const ResolvedObject object = forest_.describe_entry(*link);
      Bytes data = forest_.inflate(object);
      content = object.header.is_delta() ? apply_delta(content, data) : std::move(data);
    }
    return content;
  }

  DeltaForest& forest_;
  const ResolveOptions& options_;
  ResolvedObjectVisitor visit_;
  ObjectType type_ = ObjectType::blob;
  Bytes external_content_;
  Bytes spare_buffer_;       // For the next result.
  std::vector<Base> bases_;  // The ancestors of the current object that have unresolved deltas.
  std::vector<uint32_t> pending_;
  uint64_t retained_bytes_ = 0;
};

// Calls `task` for each index below `count`, with a walker that no other thread uses.
void walk_families(DeltaForest& forest, const ResolveOptions& options, ResolvedObjectVisitor visit,
                   size_t count, absl::FunctionRef<void(FamilyWalker&, size_t)> task) {
  const auto walk_range = [&](const tbb::blocked_range<size_t>& range) {
    FamilyWalker walker(forest, options, visit);
    for (size_t index = range.begin(); index != range.end(); ++index) {
      task(walker, index);
    }
  };
  if (options.is_parallel) {
    // Families differ widely in cost, so the ranges stay small.
    const size_t grain_size = std::clamp<size_t>(count / 4096, 1, 256);
    tbb::parallel_for(tbb::blocked_range<size_t>(0, count, grain_size), walk_range,
                      tbb::simple_partitioner());
  } else {
    walk_range({0, count});
  }
}

void resolve_forest(DeltaForest& forest, const ResolveOptions& options,
                    ResolvedObjectVisitor visit) {
  walk_families(forest, options, visit, forest.get_entry_count(),
                [&](FamilyWalker& walker, size_t index) {
                  if (forest.get_base(index) == kNoEntry) {
                    walker.walk_from_entry(index);
                  }
                });

  const auto& ref_deltas = forest.get_ref_deltas();
  const auto is_unresolved = [&](const DeltaForest::RefDelta& delta) {
    return forest.get_base(delta.index) == kUnresolvedBase;
  };
  if (options.read_external_base) {
    walk_families(forest, options, visit, ref_deltas.size(),
                  [&](FamilyWalker& walker, size_t rank) {
                    const ObjectId& id = ref_deltas[rank].base_id;
                    if ((rank == 0 || ref_deltas[rank - 1].base_id != id) &&
                        is_unresolved(ref_deltas[rank])) {
                      if (std::optional<Object> base = options.read_external_base(id)) {
                        walker.walk_from_external_base(id, std::move(*base));
                      }
                    }
                  });
  }
  if (const auto delta = std::ranges::find_if(ref_deltas, is_unresolved);
      delta != ref_deltas.end()) {
    throw Error(ErrorCode::invalid_input, "the delta base {} is missing", delta->base_id);
  }
}

}  // namespace

void resolve_entries(ByteView data, std::span<const uint64_t> offsets,
                     const ResolveOptions& options, ResolvedObjectVisitor visit) {
  PreinflatedEntries none;
  DeltaForest forest(data, offsets, options, none);
  resolve_forest(forest, options, visit);
}

uint32_t resolve_run(ByteView run, const ResolveOptions& options, ResolvedObjectVisitor visit) {
  std::vector<uint64_t> offsets;
  PreinflatedEntries preinflated;
  uint64_t inflated_bytes = 0;
  for (uint64_t offset = 0; offset < run.size();) {
    const ByteView remaining = run.substr(offset);
    size_t entry_size = 0;
    const EntryHeader header = parse_entry_header(options.algorithm, remaining);
    inflated_bytes += std::min(header.inflated_size, kMaxDeltaObjectBytes);
    if (inflated_bytes > kMaxPreinflatedBytes && !offsets.empty()) {
      inflate_entry(remaining, header, entry_size);
    } else if (header.is_delta() && header.inflated_size <= kMaxSmallDeltaBytes) {
      auto* const delta = static_cast<char*>(preinflated.arena.allocate(header.inflated_size, 1));
      entry_size = header.encoded_size + inflate_into(remaining.substr(header.encoded_size),
                                                      {delta, header.inflated_size});
      preinflated.small_deltas.emplace_back(delta, header.inflated_size);
      preinflated.contents.emplace_back();
    } else {
      preinflated.contents.push_back(inflate_entry(remaining, header, entry_size));
      preinflated.small_deltas.emplace_back();
    }
    offsets.push_back(offset);
    offset += entry_size;
  }
  DeltaForest forest(run, offsets, options, preinflated);
  resolve_forest(forest, options, visit);
  return offsets.size();
}

}  // namespace weir::git
