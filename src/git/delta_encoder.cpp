// A greedy encoder over a sampled hash table of the base, with one candidate per slot. A poor
// candidate costs little, because each match is also extended backwards and then replaces the
// matches that it covers. journal/object-codecs.md has the measurements behind the constants.

#include <bit>
#include <vector>

#include "git/delta.h"
#include "git/delta_instructions.h"
#include "util/codec.h"

namespace weir::git {
namespace {

constexpr size_t kWindowBytes = 16;    // The hashed bytes, and so the shortest match.
constexpr size_t kMinStrideBytes = 4;  // The distance between indexed windows: a power of two.
constexpr size_t kMaxWindowCount = 1 << 20;
constexpr size_t kMaxStepBytes = 31;

uint64_t load_word(const char* source) {
  uint64_t word = 0;
  std::memcpy(&word, source, sizeof(word));
  return boost::endian::little_to_native(word);
}

size_t count_common_prefix(ByteView left, ByteView right) {
  const size_t limit = std::min(left.size(), right.size());
  size_t size = 0;
  for (; size + sizeof(uint64_t) <= limit; size += sizeof(uint64_t)) {
    const uint64_t difference = load_word(&left[size]) ^ load_word(&right[size]);
    if (difference != 0) {
      return size + std::countr_zero(difference) / 8;
    }
  }
  while (size < limit && left[size] == right[size]) {
    ++size;
  }
  return size;
}

size_t count_common_suffix(ByteView left, ByteView right) {
  const size_t limit = std::min(left.size(), right.size());
  size_t size = 0;
  for (; size + sizeof(uint64_t) <= limit; size += sizeof(uint64_t)) {
    const size_t distance = size + sizeof(uint64_t);
    const uint64_t difference =
        load_word(left.end() - distance) ^ load_word(right.end() - distance);
    if (difference != 0) {
      return size + std::countl_zero(difference) / 8;
    }
  }
  while (size < limit && left[left.size() - 1 - size] == right[right.size() - 1 - size]) {
    ++size;
  }
  return size;
}

// Maps the hash of a window to one offset in the base, which has at least kWindowBytes.
class BaseIndex {
 public:
  explicit BaseIndex(ByteView base)
      : stride_(std::max(kMinStrideBytes, std::bit_ceil(base.size() / kMaxWindowCount))),
        slot_bits_(std::bit_width(base.size() / stride_)),
        offsets_(size_t{1} << slot_bits_) {
    // Descending, so that a repeated window maps to its first occurrence and matches a whole run.
    for (size_t index = (base.size() - kWindowBytes) / stride_ + 1; index-- > 0;) {
      offsets_[get_slot(&base[index * stride_])] = index * stride_;
    }
  }

  size_t get_stride() const { return stride_; }
  // The base has a whole window at the result, but its bytes may differ from `window`.
  size_t find_candidate(const char* window) const { return offsets_[get_slot(window)]; }

 private:
  size_t get_slot(const char* window) const {
    const uint64_t head = load_word(window);
    const uint64_t tail = load_word(window + kWindowBytes - sizeof(uint64_t));
    return (head * 0x9e3779b97f4a7c15 + tail * 0xc2b2ae3d27d4eb4f) >> (64 - slot_bits_);
  }

  size_t stride_;
  int slot_bits_;
  std::vector<uint32_t> offsets_;
};

struct Match {
  size_t target_offset = 0;
  size_t base_offset = 0;
  size_t size = 0;

  size_t get_target_end() const { return target_offset + size; }
};

// The matches of a delta in target order. They do not overlap.
class MatchList {
 public:
  // `match` ends after every earlier match. It replaces those that it covers.
  void add(Match match) {
    while (!matches_.empty() && matches_.back().target_offset >= match.target_offset) {
      matched_size_ -= matches_.back().size;
      matches_.pop_back();
    }
    const size_t overlap = std::max(get_target_end(), match.target_offset) - match.target_offset;
    matches_.push_back(
        {match.target_offset + overlap, match.base_offset + overlap, match.size - overlap});
    matched_size_ += matches_.back().size;
  }

  const std::vector<Match>& get_matches() const { return matches_; }
  size_t get_matched_size() const { return matched_size_; }
  size_t get_target_end() const { return matches_.empty() ? 0 : matches_.back().get_target_end(); }

 private:
  std::vector<Match> matches_;
  size_t matched_size_ = 0;
};

// Searches `target` from the end of `matches` to `search_end`. Returns false as soon as the
// unmatched bytes clearly exceed `max_delta_size`.
bool find_matches(ByteView base, ByteView target, size_t search_end, size_t max_delta_size,
                  MatchList& matches) {
  // Bounds the backward extension, which would otherwise be quadratic on periodic data.
  constexpr size_t kMaxRematchedBytes = 256;
  const BaseIndex index(base);
  size_t literal_start = matches.get_target_end();
  size_t position = literal_start;
  while (position < search_end && position + kWindowBytes <= target.size()) {
    const size_t candidate = index.find_candidate(&target[position]);
    if (std::memcmp(&base[candidate], &target[position], kWindowBytes) == 0) {
      const size_t floor = literal_start - std::min(literal_start, kMaxRematchedBytes);
      const size_t before =
          count_common_suffix(base.substr(0, candidate), target.substr(floor, position - floor));
      const size_t after = count_common_prefix(base.substr(candidate), target.substr(position));
      matches.add({position - before, candidate - before, before + after});
      position += after;
      literal_start = position;
      continue;
    }
    // The step grows in unmatched data. It is odd, so it meets every alignment to the stride.
    const size_t step = std::min((position - literal_start) / 512 | 1, kMaxStepBytes);
    const size_t unmatched_size = position - matches.get_matched_size();
    const size_t recoverable_size = 4 * step * index.get_stride() + kMaxRematchedBytes;
    if (unmatched_size > recoverable_size && unmatched_size - recoverable_size > max_delta_size) {
      return false;
    }
    position += step;
  }
  return true;
}

Bytes encode_instructions(size_t base_size, ByteView target, const MatchList& matches) {
  Bytes delta;
  Encoder encoder(delta);
  encoder.write_varint(base_size);
  encoder.write_varint(target.size());
  size_t position = 0;
  for (const Match& match : matches.get_matches()) {
    append_delta_inserts(delta, target.substr(position, match.target_offset - position));
    append_delta_copies(delta, match.base_offset, match.size);
    position = match.get_target_end();
  }
  append_delta_inserts(delta, target.substr(position));
  return delta;
}

}  // namespace

std::optional<Bytes> encode_delta(ByteView base, ByteView target, size_t max_delta_size) {
  // Git rejects a delta with no instructions, so an empty target has none.
  if (target.empty() || std::max(base.size(), target.size()) > kMaxDeltaObjectBytes) {
    return std::nullopt;
  }
  constexpr size_t kMinEdgeMatchBytes = 4;
  const size_t prefix_size = count_common_prefix(base, target);
  const size_t suffix_size = count_common_suffix(base, target.substr(prefix_size));
  const size_t suffix_start = target.size() - suffix_size;

  MatchList matches;
  if (prefix_size >= kMinEdgeMatchBytes) {
    matches.add({0, 0, prefix_size});
  }
  if (suffix_start > prefix_size && base.size() >= kWindowBytes &&
      !find_matches(base, target, suffix_start, max_delta_size, matches)) {
    return std::nullopt;
  }
  if (suffix_size >= kMinEdgeMatchBytes && matches.get_target_end() < target.size()) {
    matches.add({suffix_start, base.size() - suffix_size, suffix_size});
  }
  if (target.size() - matches.get_matched_size() > max_delta_size) {
    return std::nullopt;
  }
  Bytes delta = encode_instructions(base.size(), target, matches);
  return delta.size() <= max_delta_size ? std::optional(std::move(delta)) : std::nullopt;
}

}  // namespace weir::git
