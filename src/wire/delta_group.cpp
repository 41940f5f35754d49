#include "wire/delta_group.h"

#include "git/pack_format.h"

namespace weir::wire {
namespace {

// A longer delta compresses well by itself, and the client stores it as it came.
constexpr uint64_t kMaxGroupedDeltaBytes = 4 * kKibibyte;
// The size of deflate's window, so a longer group would compress no better.
constexpr uint64_t kTargetGroupBytes = 32 * kKibibyte;
constexpr uint64_t kMaxGroupBytes = kMebibyte;

struct OpenGroup {
  std::vector<git::ObjectId> ids;
  Bytes base_ids;
  Bytes deltas;
};

// Appends `group` to `records` unless it is empty, and leaves it empty.
void finish_group(OpenGroup& group, Bytes& records) {
  if (group.ids.empty()) {
    return;
  }
  Bytes encoded = encode_fields(group.ids) + group.base_ids;
  Encoder(encoded).write_varint(group.deltas.size());
  git::append_deflated(encoded, group.deltas, git::kDefaultCompression);
  append_record(records, {.kind = RecordKind::delta_group, .entry = encoded});
  group = {};
}

}  // namespace

Bytes group_deltas(git::HashAlgorithm algorithm, ByteView records) {
  const Bytes message = encode_records_header(algorithm).append(records);
  RecordReader reader(message);
  Bytes result;
  OpenGroup group;
  while (const std::optional<Record> record = reader.read_next()) {
    const git::EntryHeader header = record->kind == RecordKind::entry
                                        ? git::parse_entry_header(algorithm, record->entry)
                                        : git::EntryHeader();
    if (header.is_delta() && header.inflated_size <= kMaxGroupedDeltaBytes) {
      group.ids.push_back(record->id);
      group.base_ids += header.base_id.get_bytes();
      Encoder(group.deltas)
          .write_string(
              git::inflate_bytes(record->entry.substr(header.encoded_size), header.inflated_size));
    } else {
      append_record(result, *record);
    }
    if (group.deltas.size() >= kTargetGroupBytes) {
      finish_group(group, result);
    }
  }
  finish_group(group, result);
  return result;
}

std::vector<GroupedDelta> decode_delta_group(const Record& group, Bytes& buffer) {
  try {
    MessageDecoder decoder(group.entry, "delta group", group.id.get_algorithm());
    std::vector<GroupedDelta> result;
    for (const git::ObjectId& id : decoder.read<std::vector<git::ObjectId>>()) {
      result.push_back({.id = id});
    }
    for (GroupedDelta& delta : result) {
      delta.base_id = decoder.read<git::ObjectId>();
    }
    const uint64_t size = decoder.read_varint();
    if (size > kMaxGroupBytes) {
      decoder.fail(fmt::format("it declares {} bytes; the limit is {}", size, kMaxGroupBytes));
    }
    buffer.resize(size);
    decoder.read_raw(git::inflate_into(decoder.get_remaining(), buffer));
    decoder.expect_end();

    Decoder deltas(buffer, "delta group");
    for (GroupedDelta& delta : result) {
      delta.delta = deltas.read_string();
    }
    deltas.expect_end();
    return result;
  } catch (const Error& error) {
    throw Error(ErrorCode::corruption, "{}", error.what());
  }
}

}  // namespace weir::wire
