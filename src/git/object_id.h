#pragma once

#include <fmt/format.h>

#include <array>
#include <compare>
#include <cstring>
#include <optional>

#include "util/codec.h"

namespace weir::git {

// The values are Git's hash version numbers, and are stored in files.
enum class HashAlgorithm : uint8_t { sha1 = 1, sha256 = 2 };

inline constexpr size_t kMaxHashSize = 32;

constexpr size_t get_hash_size(HashAlgorithm algorithm) {
  return algorithm == HashAlgorithm::sha1 ? 20 : 32;
}

// Returns Git's name for the object format: "sha1" or "sha256".
std::string_view to_string(HashAlgorithm algorithm);
// Throws invalid_input.
HashAlgorithm parse_hash_algorithm(std::string_view name);

// The hash of a Git object. Ids of one algorithm sort in the order of their bytes.
class ObjectId {
 public:
  // The all-zero id, which Git uses for "no object".
  explicit ObjectId(HashAlgorithm algorithm) : algorithm_(algorithm) {}
  ObjectId() = default;

  // Reads get_hash_size(algorithm) bytes from `bytes`.
  ObjectId(HashAlgorithm algorithm, const char* bytes) : algorithm_(algorithm) {
    if (algorithm == HashAlgorithm::sha1) {
      std::memcpy(bytes_.data(), bytes, get_hash_size(HashAlgorithm::sha1));
    } else {
      std::memcpy(bytes_.data(), bytes, get_hash_size(HashAlgorithm::sha256));
    }
  }

  // The length selects the algorithm. Throws invalid_input for any other length.
  static ObjectId from_bytes(ByteView bytes);
  // The length selects the algorithm. Returns nullopt unless `hex` is a full id.
  static std::optional<ObjectId> try_parse_hex(std::string_view hex);
  // Throws invalid_input unless `hex` is a full id of `algorithm`.
  static ObjectId parse_hex(HashAlgorithm algorithm, std::string_view hex);

  HashAlgorithm get_algorithm() const { return algorithm_; }
  ByteView get_bytes() const { return {bytes_.data(), get_hash_size(algorithm_)}; }
  bool is_zero() const { return *this == ObjectId(algorithm_); }
  std::string to_hex() const;

  bool operator==(const ObjectId& other) const {
    return std::memcmp(this, &other, sizeof(ObjectId)) == 0;
  }
  std::strong_ordering operator<=>(const ObjectId& other) const {
    // The first word nearly always decides, and needs no call.
    const auto order =
        load_big_endian<uint64_t>(bytes_.data()) <=> load_big_endian<uint64_t>(other.bytes_.data());
    return order != 0 ? order : std::memcmp(this, &other, sizeof(ObjectId)) <=> 0;
  }

  template <typename HashState>
  friend HashState AbslHashValue(HashState state, const ObjectId& id) {
    uint64_t prefix = 0;
    std::memcpy(&prefix, id.bytes_.data(), sizeof(prefix));
    return HashState::combine(std::move(state), prefix);
  }

 private:
  std::array<char, kMaxHashSize> bytes_{};  // Zero past the hash size.
  HashAlgorithm algorithm_ = HashAlgorithm::sha1;
};

}  // namespace weir::git

template <>
struct fmt::formatter<weir::git::ObjectId> : fmt::formatter<std::string_view> {
  auto format(const weir::git::ObjectId& id, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(id.to_hex(), context);
  }
};
