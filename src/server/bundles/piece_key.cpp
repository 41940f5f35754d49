#include "server/bundles/piece_key.h"

#include <algorithm>

#include "wire/fields.h"

namespace weir::server {
namespace {

// Bounds the number of blobs in a piece.
constexpr uint64_t kCostPerBlobBytes = 512;
// Text compresses to about this part of its size, and its deltas to less. New or rewritten art does
// not, and makes a piece this many times its cost.
constexpr uint64_t kContentCostDivisor = 4;

bool is_excluded(const ChangedBlob& blob) {
  return blob.size > wire::kMaxBundledBlobBytes;
}

ChangedBlob find_single_blob(const storage::ObjectReader& reader,
                             const wire::RequestedObject& object) {
  const storage::ObjectInfo info = reader.get_info(reader.get_ordinal(object.id));
  if (info.type != git::ObjectType::blob) {
    throw Error(ErrorCode::invalid_input, "object {} is a {}, not a blob", object.id,
                git::to_string(info.type));
  }
  return {.id = object.id,
          .base_id = object.base_id.value_or(git::ObjectId(reader.get_algorithm())),
          .size = info.size};
}

}  // namespace

uint64_t estimate_piece_cost(const ChangedBlob& blob) {
  return kCostPerBlobBytes + (is_excluded(blob) ? 0 : blob.size / kContentCostDivisor);
}

Bytes PieceKey::encode() const {
  if (const auto* ranges = std::get_if<SliceKey>(&source)) {
    return wire::encode_fields(wire::BundlePieceKind::directory_ranges, *ranges);
  }
  if (const auto* trees = std::get_if<TreePieceKey>(&source)) {
    return trees->encode();
  }
  return wire::encode_single_blob_key(std::get<wire::RequestedObject>(source));
}

PieceKey PieceKey::decode(git::HashAlgorithm algorithm, ByteView key) {
  wire::MessageDecoder decoder(key, "key of a bundle's piece", algorithm);
  const auto kind = static_cast<wire::BundlePieceKind>(decoder.read_fixed<uint8_t>());
  switch (kind) {
    case wire::BundlePieceKind::directory_ranges:
      return {decoder.read_to_end<SliceKey>()};
    case wire::BundlePieceKind::single_blob:
      return {decoder.read_to_end<wire::RequestedObject>()};
    case wire::BundlePieceKind::tree_edits:
      return {decoder.read_to_end<TreePieceKey>()};
    case wire::BundlePieceKind::blob_list:
      break;
  }
  decoder.fail(fmt::format("no stored piece has the kind {}", static_cast<int>(kind)));
}

std::vector<git::ObjectId> PieceKey::list_required_objects() const {
  if (const auto* ranges = std::get_if<SliceKey>(&source)) {
    return ranges->list_trees();
  }
  if (const auto* trees = std::get_if<TreePieceKey>(&source)) {
    return trees->list_trees();
  }
  return {std::get<wire::RequestedObject>(source).id};
}

bool PieceKey::has_required_objects(const storage::ObjectReader& reader) const {
  return std::ranges::all_of(list_required_objects(),
                             [&](const git::ObjectId& id) { return reader.find(id).has_value(); });
}

std::vector<ChangedBlob> PieceKey::list_blobs(const storage::ObjectReader& reader,
                                              TreeDiffer& differ) const {
  if (std::holds_alternative<TreePieceKey>(source)) {
    return {};
  }
  const auto* ranges = std::get_if<SliceKey>(&source);
  if (ranges == nullptr) {
    return {find_single_blob(reader, std::get<wire::RequestedObject>(source))};
  }
  std::vector<ChangedBlob> blobs = ranges->list_blobs(differ);
  std::erase_if(blobs, is_excluded);
  uint64_t cost_bytes = 0;
  for (const ChangedBlob& blob : blobs) {
    cost_bytes += estimate_piece_cost(blob);
  }
  if (cost_bytes > kMaxPieceCostBytes) {
    throw Error(ErrorCode::limit_exceeded, "the piece has {} estimated bytes; the limit is {}",
                cost_bytes, kMaxPieceCostBytes);
  }
  return blobs;
}

}  // namespace weir::server
