#pragma once

#include <fmt/format.h>

#include <array>
#include <compare>
#include <optional>

#include "util/bytes.h"

namespace weir::storage {

// Identifies the push that wrote some segments.
using PushNonce = uint32_t;

PushNonce generate_push_nonce();

// The cluster-wide name of a segment. It is random, so it is known before the content is. Its last
// bytes may be a tag, which tells a node something about the segment wherever the id goes.
class SegmentId {
 public:
  static constexpr size_t kSize = 16;

  static SegmentId generate();
  static SegmentId generate_for_push(PushNonce nonce);
  static SegmentId generate_for_chunks();
  // Throws invalid_input unless `bytes` has kSize bytes.
  static SegmentId from_bytes(ByteView bytes);
  static std::optional<SegmentId> try_parse_hex(std::string_view hex);
  // Throws invalid_input.
  static SegmentId parse_hex(std::string_view hex);

  ByteView get_bytes() const { return {bytes_.data(), kSize}; }
  std::string to_hex() const;

  // Returns nullopt unless a push wrote the segment, and it holds objects.
  std::optional<PushNonce> find_push_nonce() const;
  // If true, the segment holds only chunks. One without the tag may hold chunks too.
  bool has_chunk_tag() const;

  auto operator<=>(const SegmentId&) const = default;

  template <typename HashState>
  friend HashState AbslHashValue(HashState state, const SegmentId& id) {
    return HashState::combine(std::move(state), id.get_bytes());
  }

 private:
  std::array<char, kSize> bytes_{};
};

}  // namespace weir::storage

template <>
struct fmt::formatter<weir::storage::SegmentId> : fmt::formatter<std::string_view> {
  auto format(const weir::storage::SegmentId& id, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(id.to_hex(), context);
  }
};
