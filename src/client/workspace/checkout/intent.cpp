#include "client/workspace/checkout/intent.h"

#include "client/store/lock_file.h"
#include "client/store/staged_file.h"
#include "platform/file_system.h"
#include "util/codec.h"

namespace weir::client {
namespace {

constexpr uint64_t kFormatVersion = 1;
constexpr uint64_t kChangesSparseStateFlag = 1;
constexpr uint64_t kForcedFlag = 2;
constexpr uint64_t kAbandonedFlag = 4;
constexpr uint64_t kAdoptedPathsFlag = 8;
constexpr uint64_t kIndexChecksumFlag = 16;

Path get_intent_path(const GitDirectory& directory) {
  return directory.git_dir / "weir-checkout";
}

void write_id(Encoder& encoder, const std::optional<git::ObjectId>& id) {
  encoder.write_string(id ? id->get_bytes() : "");
}

std::optional<git::ObjectId> read_id(Decoder& decoder) {
  const ByteView bytes = decoder.read_string();
  return bytes.empty() ? std::nullopt : std::optional(git::ObjectId::from_bytes(bytes));
}

void write_head(Encoder& encoder, const Head& head) {
  encoder.write_string(head.branch.value_or(""));
  write_id(encoder, head.commit);
}

Head read_head(Decoder& decoder) {
  const std::string branch(decoder.read_string());
  return {branch.empty() ? std::nullopt : std::optional(branch), read_id(decoder)};
}

}  // namespace

Bytes CheckoutIntent::encode() const {
  Bytes data;
  Encoder encoder(data);
  encoder.write_varint(kFormatVersion);
  write_head(encoder, old_head);
  write_head(encoder, new_head);
  write_id(encoder, branch_base);
  encoder.write_string(sparse.to_sparse_checkout());
  encoder.write_varint((changes_sparse_state ? kChangesSparseStateFlag : 0) |
                       (is_forced ? kForcedFlag : 0) | (is_abandoned ? kAbandonedFlag : 0) |
                       (adopted_paths.empty() ? 0 : kAdoptedPathsFlag) |
                       (old_index_checksum ? kIndexChecksumFlag : 0));
  if (!adopted_paths.empty()) {
    encoder.write_varint(adopted_paths.size());
    for (const std::string& path : adopted_paths) {
      encoder.write_string(path);
    }
  }
  if (old_index_checksum) {
    encoder.write_fixed(*old_index_checksum);
  }
  encoder.write_fixed(compute_checksum(data));
  return data;
}

CheckoutIntent CheckoutIntent::decode(ByteView data) {
  Decoder decoder(data, "checkout log weir-checkout", ErrorCode::corruption);
  decoder.expect_version(kFormatVersion);
  CheckoutIntent intent;
  intent.old_head = read_head(decoder);
  intent.new_head = read_head(decoder);
  intent.branch_base = read_id(decoder);
  const auto sparse = SparseState::parse_sparse_checkout(decoder.read_string());
  const uint64_t flags = decoder.read_varint();
  intent.changes_sparse_state = (flags & kChangesSparseStateFlag) != 0;
  intent.is_forced = (flags & kForcedFlag) != 0;
  intent.is_abandoned = (flags & kAbandonedFlag) != 0;
  const uint64_t adopted_count = (flags & kAdoptedPathsFlag) != 0 ? decoder.read_varint() : 0;
  while (intent.adopted_paths.size() < adopted_count) {
    intent.adopted_paths.emplace_back(decoder.read_string());
  }
  if ((flags & kIndexChecksumFlag) != 0) {
    intent.old_index_checksum = decoder.read_fixed<uint64_t>();
  }
  const ByteView body = data.substr(0, data.size() - decoder.get_remaining().size());
  if (decoder.read_fixed<uint64_t>() != compute_checksum(body) || !sparse) {
    decoder.fail("the content does not match its checksum");
  }
  decoder.expect_end();
  intent.sparse = *sparse;
  return intent;
}

void write_intent(const GitDirectory& directory, const CheckoutIntent& intent) {
  LockSet(directory).replace_file(get_intent_path(directory), intent.encode());
}

void remove_intent(const GitDirectory& directory) {
  remove_file(get_intent_path(directory));
  sync_directory(directory.git_dir);
}

std::optional<CheckoutIntent> read_intent(const GitDirectory& directory) {
  const std::optional<Bytes> data = read_file_if_exists(get_intent_path(directory));
  return data ? std::optional(CheckoutIntent::decode(*data)) : std::nullopt;
}

uint64_t compute_index_checksum(const LocalRepository& repository) {
  const Path path = repository.get_index_path();
  return exists(path) ? compute_checksum(MappedFile(path).get_data()) : 0;
}

}  // namespace weir::client
