#include "wire/history.h"

#include "util/schema.h"
#include "wire/fields.h"
#include "wire/promised_objects.h"
#include "wire/shallow.pb.h"

namespace weir::wire {
namespace {

std::vector<git::ObjectId> split_ids(ByteView bytes, git::HashAlgorithm algorithm, ErrorCode code) {
  Decoder decoder(bytes, "list of shallow commits", code);
  std::vector<git::ObjectId> ids;
  while (!decoder.is_at_end()) {
    ids.emplace_back(algorithm, decoder.read_raw(git::get_hash_size(algorithm)).data());
  }
  return ids;
}

Bytes encode_shallow_request(const ShallowRequest& request) {
  proto::ShallowRequest message;
  message.set_boundary(join_ids(request.boundary));
  message.set_depth(request.depth);
  message.set_bases(join_ids(request.bases));
  message.set_prefers_connection(request.prefers_connection);
  return message.SerializeAsString();
}

ShallowRequest decode_shallow_request(ByteView bytes, git::HashAlgorithm algorithm) {
  const auto message = parse_message<proto::ShallowRequest>(bytes);
  return {split_ids(message.boundary(), algorithm, ErrorCode::invalid_input), message.depth(),
          split_ids(message.bases(), algorithm, ErrorCode::invalid_input),
          message.prefers_connection()};
}

Bytes encode_boundary_change(const BoundaryChange& change) {
  proto::BoundaryChange message;
  message.set_added(join_ids(change.added));
  message.set_removed(join_ids(change.removed));
  return message.SerializeAsString();
}

BoundaryChange decode_boundary_change(ByteView bytes, git::HashAlgorithm algorithm) {
  const auto message = parse_message<proto::BoundaryChange>(bytes, ErrorCode::corruption);
  return {split_ids(message.added(), algorithm, ErrorCode::corruption),
          split_ids(message.removed(), algorithm, ErrorCode::corruption)};
}

}  // namespace

static void read_field(MessageDecoder& decoder, SliceKind& kind) {
  kind = static_cast<SliceKind>(decoder.read_fixed<uint8_t>());
  if (kind > SliceKind::blobs) {
    decoder.fail(fmt::format("slice kind {} is unknown", static_cast<int>(kind)));
  }
}

Bytes HistoryRequest::encode() const {
  return shallow ? encode_message(*this, encode_shallow_request(*shallow)) : encode_message(*this);
}

HistoryRequest HistoryRequest::decode(ByteView message) {
  MessageDecoder decoder(message, "history request");
  auto request = decoder.read<HistoryRequest>();
  if (!decoder.is_at_end()) {
    request.shallow = decode_shallow_request(decoder.read_string(), request.algorithm);
  }
  decoder.expect_end();
  return request;
}

Bytes HistoryPlan::encode() const {
  if (!tree_bundles.empty()) {
    return encode_checked_message(
        *this, encode_boundary_change(boundary_change.value_or(BoundaryChange())), tree_bundles);
  }
  return boundary_change ? encode_checked_message(*this, encode_boundary_change(*boundary_change))
                         : encode_checked_message(*this);
}

HistoryPlan HistoryPlan::decode(ByteView message) {
  MessageDecoder decoder(message, "history plan", ErrorCode::corruption);
  auto plan = decoder.read<HistoryPlan>();
  if (decoder.get_remaining().size() > sizeof(uint64_t)) {
    plan.boundary_change = decode_boundary_change(decoder.read_string(), plan.algorithm);
  }
  if (decoder.get_remaining().size() > sizeof(uint64_t)) {
    plan.tree_bundles = decoder.read_string();
  }
  decoder.expect_checksum();
  return plan;
}

}  // namespace weir::wire
