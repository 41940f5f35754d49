#include "wire/records.h"

#include "wire/fields.h"
#include "wire/protocol.h"

namespace weir::wire {
namespace {

// An entry is checked against its id. The other kinds of record carry this checksum instead.
uint64_t compute_status_checksum(const Record& record) {
  return compute_checksum(record.id.get_bytes(), record.size * 4 + static_cast<int>(record.kind));
}

}  // namespace

Bytes ObjectsRequest::encode() const {
  return encode_message(*this);
}

ObjectsRequest ObjectsRequest::decode(ByteView message) {
  return decode_request<ObjectsRequest>(message, "objects request", kMaxObjectsPerRequest);
}

Bytes encode_records_header(git::HashAlgorithm algorithm) {
  return encode_message(algorithm);
}

void append_record(Bytes& message, const Record& record) {
  Encoder encoder(message);
  encoder.write_fixed(static_cast<uint8_t>(record.kind));
  if (record.kind != RecordKind::delta_group) {
    encoder.write_raw(record.id.get_bytes());
  }
  if (record.kind == RecordKind::entry || record.kind == RecordKind::delta_group) {
    encoder.write_string(record.entry);
    return;
  }
  encoder.write_varint(record.size);
  encoder.write_fixed(compute_status_checksum(record));
}

RecordReader::RecordReader(ByteView message)
    : decoder_(message, "object records", ErrorCode::corruption) {
  decoder_.read<git::HashAlgorithm>();
}

std::optional<Record> RecordReader::read_next() {
  if (decoder_.is_at_end()) {
    return std::nullopt;
  }
  Record record{.kind = static_cast<RecordKind>(decoder_.read_fixed<uint8_t>())};
  record.id = record.kind == RecordKind::delta_group ? git::ObjectId(decoder_.get_algorithm())
                                                     : decoder_.read<git::ObjectId>();
  switch (record.kind) {
    case RecordKind::delta_group:
    case RecordKind::entry:
      record.entry = decoder_.read_string();
      return record;
    case RecordKind::large_blob:
    case RecordKind::expired:
    case RecordKind::unknown:
      record.size = decoder_.read_varint();
      if (decoder_.read_fixed<uint64_t>() != compute_status_checksum(record)) {
        decoder_.fail("the checksum of a record does not match");
      }
      return record;
  }
  decoder_.fail(fmt::format("record kind {} is unknown", static_cast<int>(record.kind)));
}

}  // namespace weir::wire
