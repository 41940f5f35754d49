#include "wire/records.h"

#include "wire/fields.h"
#include "wire/protocol.h"

namespace weir::wire {

Bytes ObjectsRequest::encode() const {
  Bytes message;
  Encoder encoder(message);
  write_header(encoder, algorithm);
  write_list(encoder, objects, [&](const WantedObject& object) {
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
  if (record.kind == RecordKind::entry) {
    append_entry_record_prefix(message, record.id, record.entry.size());
    message.append(record.entry);
    return;
  }
  Encoder encoder(message);
  encoder.write_fixed(static_cast<uint8_t>(record.kind));
  encoder.write_raw(record.id.get_bytes());
  if (record.kind == RecordKind::large_blob) {
    encoder.write_varint(record.size);
  }
}

void append_entry_record_prefix(Bytes& message, const git::ObjectId& id, uint64_t entry_size) {
  Encoder encoder(message);
  encoder.write_fixed(static_cast<uint8_t>(RecordKind::entry));
  encoder.write_raw(id.get_bytes());
  encoder.write_varint(entry_size);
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
      record.size = decoder_.read_varint();
      return record;
    case RecordKind::expired:
    case RecordKind::unknown:
      return record;
  }
  decoder_.fail(fmt::format("record kind {} is unknown", static_cast<int>(record.kind)));
}

}  // namespace weir::wire
