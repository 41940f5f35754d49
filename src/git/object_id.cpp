#include "git/object_id.h"

#include "util/error.h"
#include "util/text.h"

namespace weir::git {
namespace {

constexpr std::array kAlgorithms = {HashAlgorithm::sha1, HashAlgorithm::sha256};

std::optional<ObjectId> try_from_bytes(ByteView bytes) {
  for (const HashAlgorithm algorithm : kAlgorithms) {
    if (bytes.size() == get_hash_size(algorithm)) {
      return ObjectId(algorithm, bytes.data());
    }
  }
  return std::nullopt;
}

}  // namespace

std::string_view to_string(HashAlgorithm algorithm) {
  return algorithm == HashAlgorithm::sha1 ? "sha1" : "sha256";
}

HashAlgorithm parse_hash_algorithm(std::string_view name) {
  for (const HashAlgorithm algorithm : kAlgorithms) {
    if (name == to_string(algorithm)) {
      return algorithm;
    }
  }
  throw Error(ErrorCode::invalid_input, "unknown object format {}: expected sha1 or sha256",
              quote_text(name));
}

ObjectId ObjectId::from_bytes(ByteView bytes) {
  if (const auto id = try_from_bytes(bytes)) {
    return *id;
  }
  throw Error(ErrorCode::invalid_input, "an object id has 20 or 32 bytes, not {}", bytes.size());
}

std::optional<ObjectId> ObjectId::try_parse_hex(std::string_view hex) {
  const std::optional<Bytes> bytes = decode_hex(hex);
  return bytes ? try_from_bytes(*bytes) : std::nullopt;
}

ObjectId ObjectId::parse_hex(HashAlgorithm algorithm, std::string_view hex) {
  const std::optional<ObjectId> id = try_parse_hex(hex);
  if (!id || id->get_algorithm() != algorithm) {
    throw Error(ErrorCode::invalid_input, "{} is not a {} object id", quote_text(hex),
                to_string(algorithm));
  }
  return *id;
}

std::string ObjectId::to_hex() const {
  return encode_hex(get_bytes());
}

}  // namespace weir::git
