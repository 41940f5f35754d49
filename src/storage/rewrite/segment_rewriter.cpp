#include "storage/rewrite/segment_rewriter.h"

#include <algorithm>
#include <numeric>

#include "git/delta.h"
#include "git/pack_format.h"
#include "storage/segment/segment_writer.h"
#include "util/error.h"
#include "util/pipeline.h"

namespace weir::storage {
namespace {

// A batch, which one thread encodes, ends at the first whole entry past either limit.
constexpr size_t kBatchEntryCount = 512;
constexpr uint64_t kBatchStoredBytes = 4 * kMebibyte;

struct EncodedEntry {
  EntryKind kind = EntryKind::full;
  Bytes bytes;              // The stored entry; for a delta, only its zlib stream.
  uint64_t delta_size = 0;  // Inflated.
};

struct Batch {
  std::span<const PlannedEntry> planned;
  std::vector<EncodedEntry> encoded;
};

ByteView get_id_bytes(const EntryLocation& location) {
  return location.segment->get_table().get_id_bytes(location.index);
}

bool is_delta_against(const EntryLocation& location, const EntryLocation& base) {
  const Entry& entry = location.get_entry();
  return entry.kind == EntryKind::delta &&
         get_id_bytes({location.segment, entry.base_index}) == get_id_bytes(base);
}

EncodedEntry copy_entry(const EntryLocation& source) {
  EncodedEntry copy{source.get_entry().kind, source.segment->read_entry(source.index)};
  if (copy.kind == EntryKind::delta) {
    const git::EntryHeader header =
        git::parse_entry_header(source.segment->get_info().algorithm, copy.bytes);
    copy.bytes.erase(0, header.encoded_size);
    copy.delta_size = header.inflated_size;
  }
  return copy;
}

std::optional<EncodedEntry> try_encode_delta(const ObjectReader& reader, const PlannedEntry& entry,
                                             const PlannedEntry& base) {
  const ContentPointer base_content = reader.read_content(base.ordinal);
  const ContentPointer content = reader.read_content(entry.ordinal);
  const std::optional<Bytes> delta =
      git::encode_delta(*base_content, *content, content->size() / 2);
  if (!delta) {
    return std::nullopt;
  }
  EncodedEntry encoded{.kind = EntryKind::delta, .delta_size = delta->size()};
  git::append_deflated(encoded.bytes, *delta);
  return encoded;
}

EncodedEntry encode_entry(const ObjectReader& reader, std::span<const PlannedEntry> planned,
                          size_t index) {
  const PlannedEntry& entry = planned[index];
  if (entry.base_distance > 0) {
    const PlannedEntry& base = planned[index - entry.base_distance];
    if (is_delta_against(entry.source, base.source)) {
      return copy_entry(entry.source);
    }
    if (std::optional<EncodedEntry> delta = try_encode_delta(reader, entry, base)) {
      return std::move(*delta);
    }
  }
  if (entry.source.get_entry().kind != EntryKind::delta) {
    return copy_entry(entry.source);
  }
  EncodedEntry whole;
  git::append_object_entry(whole.bytes, entry.source.get_entry().type,
                           *reader.read_content(entry.ordinal));
  return whole;
}

std::span<const PlannedEntry> take_batch(std::span<const PlannedEntry>& remaining) {
  size_t count = 0;
  for (uint64_t stored_bytes = 0; count < remaining.size(); ++count) {
    const PlannedEntry& entry = remaining[count];
    if (entry.base_distance == 0 &&
        (count >= kBatchEntryCount || stored_bytes >= kBatchStoredBytes)) {
      break;
    }
    stored_bytes += entry.source.segment->get_table().get_stored_size(entry.source.index);
  }
  return std::exchange(remaining, remaining.subspan(count)).first(count);
}

// A planned delta that was stored whole starts a family of its own, which must be contiguous too.
std::vector<size_t> sort_by_family(const Batch& batch) {
  std::vector<size_t> order(batch.planned.size());
  std::iota(order.begin(), order.end(), 0);
  std::vector<size_t> roots = order;
  for (size_t index = 0; index < roots.size(); ++index) {
    if (batch.encoded[index].kind == EntryKind::delta) {
      roots[index] = roots[index - batch.planned[index].base_distance];
    }
  }
  std::ranges::stable_sort(order, {}, [&](size_t index) { return roots[index]; });
  return order;
}

void write_batch(SegmentWriter& writer, const Batch& batch) {
  std::vector<EntryIndex> written_indexes(batch.planned.size());
  for (const size_t index : sort_by_family(batch)) {
    const auto& [source, ordinal, base_distance] = batch.planned[index];
    const EncodedEntry& encoded = batch.encoded[index];
    const EntryDescription description{source.segment->get_table().get_id(source.index),
                                       source.get_entry().type, source.get_entry().content_size};
    written_indexes[index] =
        encoded.kind == EntryKind::delta
            ? writer.add_delta(description, written_indexes[index - base_distance],
                               encoded.delta_size, encoded.bytes)
            : writer.add_entry(description, encoded.kind, encoded.bytes);
  }
}

void write_entries(SegmentWriter& writer, const ObjectReader& reader,
                   std::span<const PlannedEntry> remaining, const std::stop_token& stop_token) {
  run_pipeline<Batch>(
      [&] {
        if (stop_token.stop_requested()) {
          throw Error(ErrorCode::unavailable, "the node is shutting down");
        }
        return remaining.empty() ? std::nullopt : std::optional(Batch{take_batch(remaining)});
      },
      [&](Batch& batch) {
        for (size_t index = 0; index < batch.planned.size(); ++index) {
          batch.encoded.push_back(encode_entry(reader, batch.planned, index));
        }
      },
      [&](const Batch& batch) { write_batch(writer, batch); });
}

}  // namespace

std::vector<SegmentPointer> write_planned_segments(SegmentStore& store, const ObjectReader& reader,
                                                   const RewritePlan& plan,
                                                   const RewriteOptions& options) {
  SegmentWriter writer(store, {.epoch = options.epoch});
  write_entries(writer, reader, plan.blobs, options.stop_token);
  writer.flush();
  write_entries(writer, reader, plan.history, options.stop_token);
  for (const Ordinal ordinal : plan.tombstones) {
    writer.add_entry({.id = reader.get_id(ordinal)}, EntryKind::tombstone, {});
  }
  return writer.flush();
}

}  // namespace weir::storage
