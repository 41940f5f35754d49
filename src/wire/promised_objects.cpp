#include "wire/promised_objects.h"

#include "util/codec.h"
#include "util/schema.h"

namespace weir::wire {

Bytes join_ids(std::span<const git::ObjectId> ids) {
  Bytes bytes;
  for (const git::ObjectId& id : ids) {
    bytes += id.get_bytes();
  }
  return bytes;
}

std::vector<git::ObjectId> split_ids(git::HashAlgorithm algorithm, ByteView bytes) {
  const size_t hash_size = git::get_hash_size(algorithm);
  if (bytes.size() / hash_size > kMaxQueriedObjects) {
    throw Error(ErrorCode::limit_exceeded, "the message names {} objects; the limit is {}",
                bytes.size() / hash_size, kMaxQueriedObjects);
  }
  std::vector<git::ObjectId> ids;
  for (Decoder decoder(bytes, "list of object ids"); !decoder.is_at_end();) {
    ids.emplace_back(algorithm, decoder.read_raw(hash_size).data());
  }
  return ids;
}

Bytes encode_sizes_response(proto::SizesResponse response) {
  response.set_checksum(compute_checksum(response.SerializeAsString()));
  return response.SerializeAsString();
}

proto::SizesResponse decode_sizes_response(ByteView message) {
  constexpr size_t kChecksumFieldBytes = 1 + sizeof(uint64_t);
  auto response = parse_message<proto::SizesResponse>(message, ErrorCode::corruption);
  if (response.has_checksum() &&
      response.checksum() !=
          compute_checksum(message.substr(0, message.size() - kChecksumFieldBytes))) {
    throw Error(ErrorCode::corruption, "the response with blob sizes does not match its checksum");
  }
  return response;
}

}  // namespace weir::wire
