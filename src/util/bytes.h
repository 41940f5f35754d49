// Binary data is held in std::string and viewed through std::string_view, because Git's formats mix
// text and binary fields. The aliases say which of the two a signature means.

#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace weir {

using Bytes = std::string;
using ByteView = std::string_view;
using MutableByteView = std::span<char>;

inline constexpr uint64_t kKibibyte = 1024;
inline constexpr uint64_t kMebibyte = 1024 * kKibibyte;
inline constexpr uint64_t kGibibyte = 1024 * kMebibyte;

// For C libraries that take unsigned bytes.
inline const uint8_t* to_unsigned(const char* data) {
  return reinterpret_cast<const uint8_t*>(data);
}
inline uint8_t* to_unsigned(char* data) {
  return reinterpret_cast<uint8_t*>(data);
}

// XXH3-64. Detects accidental damage; it is not a cryptographic hash.
uint64_t compute_checksum(ByteView data, uint64_t seed = 0);

// Returns the 32-byte SHA-256 digest of `data`.
Bytes compute_sha256(ByteView data);

}  // namespace weir
