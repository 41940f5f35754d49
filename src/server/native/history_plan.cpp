#include "server/native/history_plan.h"

#include <algorithm>
#include <ranges>

#include "platform/threads.h"
#include "util/codec.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

constexpr storage::HistoryRunLimits kRunLimits;
// From this many objects on, a plan uses the known runs. It also sends commits first, so that the
// client builds its commit-graph while the trees arrive.
constexpr uint64_t kMinLargePlanObjectCount = 50'000;
constexpr uint64_t kMinKnownSegmentObjectCount = 10'000;
constexpr uint64_t kMinLongLivedSegmentBytes = 32 * kMebibyte;
constexpr uint64_t kKnownRunCacheBytes = 64 * kMebibyte;

struct ObjectsByKind {
  storage::ObjectSet commits;
  storage::ObjectSet small_blobs;
  storage::ObjectSet large_blobs;
  storage::ObjectSet others;
};

ObjectsByKind split_by_kind(const storage::ObjectReader& reader,
                            const storage::ObjectSet& objects) {
  storage::ObjectSetBuilder commits;
  storage::ObjectSetBuilder small_blobs;
  storage::ObjectSetBuilder large_blobs;
  storage::ObjectSetBuilder others;
  for (const storage::Ordinal ordinal : objects) {
    const git::ObjectType type = reader.get_type(ordinal);
    if (type == git::ObjectType::blob) {
      (reader.get_size(ordinal) < wire::kLargeBlobBytes ? small_blobs : large_blobs).add(ordinal);
    } else {
      (type == git::ObjectType::commit ? commits : others).add(ordinal);
    }
  }
  return {commits.finish(), small_blobs.finish(), large_blobs.finish(), others.finish()};
}

storage::ObjectSet list_objects(const storage::ObjectReader& reader,
                                const storage::SegmentId& segment,
                                std::span<const storage::EntryRange> ranges) {
  const storage::EntryOrdinals ordinals = reader.get_entry_ordinals(segment);
  storage::ObjectSetBuilder objects;
  for (const storage::EntryRange range : ranges) {
    for (storage::EntryIndex index = range.begin; index < range.end; ++index) {
      objects.add(ordinals[index]);
    }
  }
  return objects.finish();
}

// A key is the concatenation of its runs.
Bytes encode_run(const storage::HistoryRun& run) {
  Bytes key;
  Encoder encoder(key);
  encoder.write_raw(run.segment_id.get_bytes());
  encoder.write_varint(run.ranges.size());
  storage::EntryIndex previous_end = 0;
  for (const storage::EntryRange& range : run.ranges) {
    encoder.write_varint(range.begin - previous_end);
    encoder.write_varint(range.get_count());
    previous_end = range.end;
  }
  return key;
}

using Runs = std::vector<storage::HistoryRun>;
// Indexed by wire::SliceKind.
using RunsByKind = std::array<Runs, 3>;

Runs& get_runs(RunsByKind& runs, wire::SliceKind kind) {
  return runs.at(static_cast<size_t>(kind));
}

// Joins the small runs of small pushes, so that they do not cost a request each.
void add_slices(const Runs& runs, wire::SliceKind kind, wire::HistoryPlan& plan) {
  wire::HistorySlice* slice = nullptr;
  uint64_t content_bytes = 0;
  for (const storage::HistoryRun& run : runs) {
    const Bytes key = encode_run(run);
    if (slice == nullptr || slice->key.size() + key.size() > wire::kMaxSliceKeyBytes ||
        slice->estimated_bytes + run.stored_bytes > kRunLimits.target_stored_bytes ||
        content_bytes + run.content_bytes > kRunLimits.target_content_bytes) {
      slice = &plan.slices.emplace_back(wire::HistorySlice{.kind = kind});
      content_bytes = 0;
    }
    slice->key += key;
    slice->object_count += run.object_count;
    slice->estimated_bytes += run.stored_bytes;
    content_bytes += run.content_bytes;
  }
}

// Compaction soon replaces a small segment, and a long download would then find its slices gone. So
// a large plan starts with them, which also leaves the rest of it unchanged by later pushes.
void add_all_slices(const storage::ObjectReader& reader, RunsByKind runs, wire::HistoryPlan& plan) {
  uint64_t total_bytes = 0;
  for (const storage::HistoryRun& run : runs | std::views::join) {
    total_bytes += run.stored_bytes;
  }
  const auto is_long_lived = [&](const storage::HistoryRun& run) {
    const storage::SegmentPointer segment = reader.find_segment(run.segment_id);
    return segment && segment->get_info().size >= kMinLongLivedSegmentBytes;
  };
  RunsByKind later_runs;
  for (size_t kind = 0; total_bytes >= kMinLongLivedSegmentBytes && kind < runs.size(); ++kind) {
    const auto later = std::ranges::stable_partition(runs[kind], std::not_fn(is_long_lived));
    std::ranges::move(later, std::back_inserter(later_runs[kind]));
    runs[kind].erase(later.begin(), later.end());
  }
  for (RunsByKind* phase : {&runs, &later_runs}) {
    for (const auto kind :
         {wire::SliceKind::commits, wire::SliceKind::history, wire::SliceKind::blobs}) {
      add_slices(get_runs(*phase, kind), kind, plan);
    }
  }
}

}  // namespace

HistoryPlanner::HistoryPlanner() : known_runs_(kKnownRunCacheBytes, 1) {}

wire::HistoryPlan HistoryPlanner::plan(replication::RepositoryId repository,
                                       const storage::ObjectReader& reader,
                                       storage::ObjectSet objects) {
  const bool is_large = objects.cardinality() >= kMinLargePlanObjectCount;
  std::vector<storage::SegmentPointer> segments =
      is_large ? reader.list_object_segments() : std::vector<storage::SegmentPointer>();
  std::erase_if(segments, [](const storage::SegmentPointer& segment) {
    return segment->get_info().history.get_count() < kMinKnownSegmentObjectCount;
  });
  std::vector<std::shared_ptr<const KnownRuns>> segment_runs(segments.size());
  const auto make_key = [&](const storage::Segment& segment) {
    return SegmentKey{repository, segment.get_id(), reader.count_deleted_entries(segment.get_id())};
  };
  std::vector<size_t> uncut_indexes;
  for (size_t index = 0; index < segments.size(); ++index) {
    segment_runs[index] = known_runs_.find(make_key(*segments[index]));
    if (!segment_runs[index]) {
      uncut_indexes.push_back(index);
    }
  }
  run_on_threads(uncut_indexes.size(), get_core_count(), [&](size_t task) {
    const storage::Segment& segment = *segments[uncut_indexes[task]];
    segment_runs[uncut_indexes[task]] = get_known_runs(make_key(segment), reader, segment);
  });
  RunsByKind runs;
  for (const std::shared_ptr<const KnownRuns>& known_runs : segment_runs) {
    for (const KnownRun& known : *known_runs) {
      if (known.objects.isSubset(objects)) {
        objects -= known.objects;
        get_runs(runs, known.kind).push_back(known.run);
      }
    }
  }

  wire::HistoryPlan plan{.algorithm = reader.get_algorithm()};
  ObjectsByKind rest = split_by_kind(reader, objects);
  if (!is_large) {
    rest.others |= std::exchange(rest.commits, {});
  }
  const auto add_runs = [&](wire::SliceKind kind, const storage::ObjectSet& members) {
    std::ranges::move(storage::cut_history_runs(reader, members, kRunLimits),
                      std::back_inserter(get_runs(runs, kind)));
  };
  add_runs(wire::SliceKind::commits, rest.commits);
  add_runs(wire::SliceKind::history, rest.others);
  add_runs(wire::SliceKind::blobs, rest.small_blobs);
  add_all_slices(reader, std::move(runs), plan);
  for (const storage::Ordinal blob : rest.large_blobs) {
    plan.large_blobs.push_back({.id = reader.get_id(blob), .size = reader.get_size(blob)});
  }
  return plan;
}

std::shared_ptr<const HistoryPlanner::KnownRuns> HistoryPlanner::get_known_runs(
    const SegmentKey& key, const storage::ObjectReader& reader, const storage::Segment& segment) {
  return cuts_.run(key, [&] {
    std::shared_ptr<const KnownRuns> runs = known_runs_.find(key);
    if (!runs) {
      try {
        runs = std::make_shared<const KnownRuns>(cut_segment(reader, segment));
      } catch (const Error&) {
        if (reader.find_segment(segment.get_id()) != nullptr) {
          throw;
        }
        return std::make_shared<const KnownRuns>();  // Compaction has just removed it.
      }
      uint64_t bytes = 0;
      for (const KnownRun& known : *runs) {
        bytes += sizeof(known) + known.objects.getSizeInBytes();
      }
      known_runs_.insert(key, runs, bytes);
    }
    return runs;
  });
}

HistoryPlanner::KnownRuns HistoryPlanner::cut_segment(const storage::ObjectReader& reader,
                                                      const storage::Segment& segment) {
  KnownRuns runs;
  const ObjectsByKind history = split_by_kind(
      reader, list_objects(reader, segment.get_id(), {&segment.get_info().history, 1}) &
                  reader.list_segment_objects(segment.get_id()));
  for (const wire::SliceKind kind : {wire::SliceKind::commits, wire::SliceKind::history}) {
    for (storage::HistoryRun& run : storage::cut_history_runs(
             reader, kind == wire::SliceKind::commits ? history.commits : history.others,
             kRunLimits)) {
      // Skips runs of other segments, which hold duplicates and may be removed before this one.
      if (run.segment_id == segment.get_id()) {
        storage::ObjectSet objects = list_objects(reader, run.segment_id, run.ranges);
        runs.push_back({std::move(run), std::move(objects), kind});
      }
    }
  }
  return runs;
}

std::vector<storage::HistoryRun> decode_history_key(ByteView key) {
  Decoder decoder(key, "history slice key");
  const auto advance = [&](storage::EntryIndex index) {
    const uint64_t distance = decoder.read_varint();
    if (distance > std::numeric_limits<storage::EntryIndex>::max() - index) {
      decoder.fail("an entry index is out of range");
    }
    return static_cast<storage::EntryIndex>(index + distance);
  };
  std::vector<storage::HistoryRun> runs;
  while (!decoder.is_at_end()) {
    storage::HistoryRun& run = runs.emplace_back();
    run.segment_id = storage::SegmentId::from_bytes(decoder.read_raw(storage::SegmentId::kSize));
    storage::EntryRange range;
    for (size_t count = decoder.read_count(); count > 0; --count) {
      range.begin = advance(range.end);
      range.end = advance(range.begin);
      run.ranges.push_back(range);
    }
  }
  return runs;
}

}  // namespace weir::server
