#include "server/native/history_plan.h"

#include "util/codec.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

constexpr storage::HistoryRunLimits kRunLimits;
// This many commits go first, so that the client builds its commit-graph while the trees arrive.
constexpr uint64_t kMinSeparateCommitCount = 10'000;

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

// Joins the small runs of small pushes, so that they do not cost a request each.
void add_slices(const storage::ObjectReader& reader, const storage::ObjectSet& objects,
                wire::SliceKind kind, wire::HistoryPlan& plan) {
  wire::HistorySlice* slice = nullptr;
  uint64_t content_bytes = 0;
  for (const storage::HistoryRun& run : storage::cut_history_runs(reader, objects, kRunLimits)) {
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

}  // namespace

wire::HistoryPlan plan_history(const storage::ObjectReader& reader,
                               const storage::ObjectSet& objects) {
  wire::HistoryPlan plan{.algorithm = reader.get_algorithm()};
  storage::ObjectSetBuilder commit_builder;
  storage::ObjectSetBuilder small_blob_builder;
  storage::ObjectSet large_blobs;
  for (const storage::Ordinal ordinal : objects) {
    const storage::Entry& entry = reader.locate(ordinal).get_entry();
    if (entry.type == git::ObjectType::commit) {
      commit_builder.add(ordinal);
    }
    if (entry.type != git::ObjectType::blob) {
      continue;
    }
    if (entry.content_size < wire::kLargeBlobBytes) {
      small_blob_builder.add(ordinal);
    } else {
      large_blobs.add(ordinal);
      plan.large_blobs.push_back({.id = reader.get_id(ordinal), .size = entry.content_size});
    }
  }
  const storage::ObjectSet commits = commit_builder.finish();
  const storage::ObjectSet small_blobs = small_blob_builder.finish();
  storage::ObjectSet history = objects - small_blobs - large_blobs;
  if (commits.cardinality() >= kMinSeparateCommitCount) {
    add_slices(reader, commits, wire::SliceKind::commits, plan);
    history -= commits;
  }
  add_slices(reader, history, wire::SliceKind::history, plan);
  add_slices(reader, small_blobs, wire::SliceKind::blobs, plan);
  return plan;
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
