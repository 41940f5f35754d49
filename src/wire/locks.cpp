#include "wire/locks.h"

#include "wire/fields.h"
#include "wire/protocol.h"

namespace weir::wire {

Bytes AcquireLocksRequest::encode() const {
  Bytes message;
  Encoder encoder(message);
  write_header(encoder, algorithm);
  write_strings(encoder, paths);
  encoder.write_varint(workspace_id);
  write_ids(encoder, bases);
  write_flag(encoder, is_forced);
  return message;
}

AcquireLocksRequest AcquireLocksRequest::decode(ByteView message) {
  Decoder decoder(message, "lock request");
  AcquireLocksRequest request{.algorithm = read_header(decoder)};
  request.paths = read_strings(decoder, kMaxPathsPerLockRequest);
  request.workspace_id = decoder.read_varint();
  request.bases = read_ids(decoder, request.algorithm);
  request.is_forced = read_flag(decoder);
  decoder.expect_end();
  return request;
}

Bytes ReleaseLocksRequest::encode() const {
  Bytes message;
  Encoder encoder(message);
  encoder.write_varint(kProtocolVersion);
  write_strings(encoder, paths);
  write_flag(encoder, is_forced);
  return message;
}

ReleaseLocksRequest ReleaseLocksRequest::decode(ByteView message) {
  Decoder decoder(message, "unlock request");
  decoder.expect_version(kProtocolVersion);
  ReleaseLocksRequest request{read_strings(decoder, kMaxPathsPerLockRequest), read_flag(decoder)};
  decoder.expect_end();
  return request;
}

Bytes ListLocksRequest::encode() const {
  Bytes message;
  Encoder encoder(message);
  encoder.write_varint(kProtocolVersion);
  encoder.write_string(path);
  write_flag(encoder, is_own_only);
  return message;
}

ListLocksRequest ListLocksRequest::decode(ByteView message) {
  Decoder decoder(message, "lock list request");
  decoder.expect_version(kProtocolVersion);
  ListLocksRequest request{std::string(decoder.read_string()), read_flag(decoder)};
  decoder.expect_end();
  return request;
}

Bytes LockList::encode() const {
  Bytes message;
  Encoder encoder(message);
  encoder.write_varint(kProtocolVersion);
  encoder.write_string(caller);
  write_list(encoder, locks, [&](const Lock& lock) {
    encoder.write_string(lock.path);
    encoder.write_string(lock.owner);
    encoder.write_varint(lock.unix_time);
  });
  append_checksum(message);
  return message;
}

LockList LockList::decode(ByteView message) {
  Decoder decoder(message, "lock list", ErrorCode::corruption);
  decoder.expect_version(kProtocolVersion);
  LockList list{std::string(decoder.read_string())};
  list.locks = read_list(decoder, [&] {
    return Lock{std::string(decoder.read_string()), std::string(decoder.read_string()),
                decoder.read_varint()};
  });
  expect_checksum(decoder, message);
  return list;
}

}  // namespace weir::wire
