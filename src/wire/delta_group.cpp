#include "wire/delta_group.h"

#include "git/pack_format.h"

namespace weir::wire {
namespace {

// A longer delta compresses well by itself, and the client stores it as it came.
constexpr uint64_t kMaxGroupedDeltaBytes = 4 * kKibibyte;
// Once a group has half of this size, further deltas are sent as separate records.
constexpr uint64_t kMaxGroupBytes = kMebibyte;

}  // namespace

Bytes group_deltas(git::HashAlgorithm algorithm, ByteView records) {
  const Bytes message = encode_records_header(algorithm).append(records);
  RecordReader reader(message);
  Bytes result;
  std::vector<git::ObjectId> ids;
  Bytes deltas;
  while (const std::optional<Record> record = reader.read_next()) {
    const git::EntryHeader header = record->kind == RecordKind::entry
                                        ? git::parse_entry_header(algorithm, record->entry)
                                        : git::EntryHeader();
    if (header.is_delta() && header.inflated_size <= kMaxGroupedDeltaBytes &&
        deltas.size() <= kMaxGroupBytes / 2) {
      ids.push_back(record->id);
      Encoder(deltas).write_string(
          git::inflate_bytes(record->entry.substr(header.encoded_size), header.inflated_size));
    } else {
      append_record(result, *record);
    }
  }
  if (!ids.empty()) {
    Bytes group = encode_fields(ids, uint64_t{deltas.size()});
    git::append_deflated(group, deltas, git::kDefaultCompression);
    append_record(result, {.kind = RecordKind::delta_group, .entry = group});
  }
  result.shrink_to_fit();
  return result;
}

std::vector<GroupedDelta> decode_delta_group(const Record& group, Bytes& buffer) {
  try {
    MessageDecoder decoder(group.entry, "delta group", group.id.get_algorithm());
    const auto ids = decoder.read<std::vector<git::ObjectId>>();
    const uint64_t size = decoder.read_varint();
    if (size > kMaxGroupBytes) {
      decoder.fail(fmt::format("it declares {} bytes; the limit is {}", size, kMaxGroupBytes));
    }
    buffer.resize(size);
    decoder.read_raw(git::inflate_into(decoder.get_remaining(), buffer));
    decoder.expect_end();

    Decoder deltas(buffer, "delta group");
    std::vector<GroupedDelta> result;
    result.reserve(ids.size());
    for (const git::ObjectId& id : ids) {
      result.push_back({id, deltas.read_string()});
    }
    deltas.expect_end();
    return result;
  } catch (const Error& error) {
    throw Error(ErrorCode::corruption, "{}", error.what());
  }
}

}  // namespace weir::wire
