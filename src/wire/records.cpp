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
  Bytes message;
  Encoder encoder(message);
  write_header(encoder, algorithm);
  write_list(encoder, objects, [&](const RequestedObject& object) {
    encoder.write_raw(object.id.get_bytes());
    write_optional_id(encoder, object.base_id);
  });
  return message;
}

ObjectsRequest ObjectsRequest::decode(ByteView message) {
  Decoder decoder(message, "objects request");
  ObjectsRequest request{.algorithm = read_header(decoder)};
  const size_t count = decoder.read_count();
  if (count > kMaxObjectsPerRequest) {
    throw Error(ErrorCode::limit_exceeded, "the request names {} objects; the limit is {}", count,
                kMaxObjectsPerRequest);
  }
  for (size_t index = 0; index < count; ++index) {
    request.objects.push_back({.id = read_id(decoder, request.algorithm),
                               .base_id = read_optional_id(decoder, request.algorithm)});
  }
  decoder.expect_end();
  return request;
}

Bytes encode_records_header(git::HashAlgorithm algorithm) {
  Bytes header;
  Encoder encoder(header);
  write_header(encoder, algorithm);
  return header;
}

void append_record(Bytes& message, const Record& record) {
  Encoder encoder(message);
  encoder.write_fixed(static_cast<uint8_t>(record.kind));
  encoder.write_raw(record.id.get_bytes());
  if (record.kind == RecordKind::entry) {
    encoder.write_string(record.entry);
    return;
  }
  encoder.write_varint(record.size);
  encoder.write_fixed(compute_status_checksum(record));
}

RecordReader::RecordReader(ByteView message)
    : decoder_(message, "object records", ErrorCode::corruption),
      algorithm_(read_header(decoder_)) {}

std::optional<Record> RecordReader::read_next() {
  if (decoder_.is_at_end()) {
    return std::nullopt;
  }
  Record record{.kind = static_cast<RecordKind>(decoder_.read_fixed<uint8_t>()),
                .id = read_id(decoder_, algorithm_)};
  switch (record.kind) {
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
