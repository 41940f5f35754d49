#include "git/pack_index.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <boost/sort/spreadsort/integer_sort.hpp>

#include "git/checksummed_writer.h"
#include "git/pack_format.h"
#include "util/codec.h"

namespace weir::git {
namespace {

constexpr ByteView kSignatureAndVersion{"\xfftOc\0\0\0\2", 8};
constexpr size_t kFanoutCount = 256;
constexpr uint32_t kLargeOffsetFlag = 0x80000000;
// Fewer entries are sorted in less time than it takes to start oneTBB's workers.
constexpr size_t kMinParallelSortCount = 32768;

// The number of ids whose first byte is at most `first_byte`.
uint32_t load_fanout(ByteView data, size_t first_byte) {
  return load_big_endian<uint32_t>(&data[kSignatureAndVersion.size() + 4 * first_byte]);
}

// The four bytes after the first, which are close to uniform within one fanout bucket.
uint64_t load_search_key(const char* id_bytes) {
  return load_big_endian<uint32_t>(id_bytes + 1);
}

// Groups `entries` by the first byte of the id, in place, and returns the groups.
std::array<std::span<PackIndexEntry>, kFanoutCount> partition_by_first_byte(
    std::span<PackIndexEntry> entries) {
  const auto get_first_byte = [](const PackIndexEntry& entry) {
    return static_cast<uint8_t>(entry.id.get_bytes().front());
  };
  std::array<size_t, kFanoutCount> counts{};
  for (const PackIndexEntry& entry : entries) {
    ++counts[get_first_byte(entry)];
  }
  std::array<std::span<PackIndexEntry>, kFanoutCount> groups;
  for (size_t byte = 0; byte < kFanoutCount; ++byte) {
    groups[byte] = std::exchange(entries, entries.subspan(counts[byte])).first(counts[byte]);
  }
  // Each swap puts one entry in its group, and the swaps of one pass do not depend on each other.
  auto unfilled = groups;
  while (!std::ranges::all_of(unfilled, &std::span<PackIndexEntry>::empty)) {
    for (const std::span<PackIndexEntry> rest : unfilled) {
      for (PackIndexEntry& entry : rest) {
        std::span<PackIndexEntry>& target = unfilled[get_first_byte(entry)];
        std::swap(entry, target.front());
        target = target.subspan(1);
      }
    }
  }
  return groups;
}

// Ids are uniform, so a radix sort takes half the time (journal/cold-clone.md).
void sort_by_id(std::span<PackIndexEntry> entries) {
  const auto is_less = [](const auto& left, const auto& right) { return left.id < right.id; };
  if (entries.size() < kMinParallelSortCount) {
    std::ranges::sort(entries, is_less);
    return;
  }
  const auto shift_key = [](const PackIndexEntry& entry, unsigned bit_count) {
    return load_search_key(entry.id.get_bytes().data()) >> bit_count;
  };
  const auto groups = partition_by_first_byte(entries);
  tbb::parallel_for(size_t{0}, groups.size(), [&](size_t byte) {
    boost::sort::spreadsort::integer_sort(groups[byte].begin(), groups[byte].end(), shift_key,
                                          is_less);
    // It may leave ids with equal keys unordered.
    if (!std::ranges::is_sorted(groups[byte], is_less)) {
      std::ranges::sort(groups[byte], is_less);
    }
  });
}

}  // namespace

void write_pack_index(Sink& output, std::span<PackIndexEntry> entries,
                      const ObjectId& pack_checksum) {
  sort_by_id(entries);
  ChecksummedWriter writer(output, pack_checksum.get_algorithm());
  writer.write(kSignatureAndVersion);
  writer.write_fanout(entries, &PackIndexEntry::id);
  for (const PackIndexEntry& entry : entries) {
    writer.write(entry.id.get_bytes());
  }
  for (const PackIndexEntry& entry : entries) {
    writer.write_integer(entry.crc);
  }
  std::vector<uint64_t> large_offsets;
  for (const PackIndexEntry& entry : entries) {
    if (entry.offset < kLargeOffsetFlag) {
      writer.write_integer<uint32_t>(entry.offset);
    } else {
      writer.write_integer<uint32_t>(kLargeOffsetFlag | large_offsets.size());
      large_offsets.push_back(entry.offset);
    }
  }
  for (const uint64_t offset : large_offsets) {
    writer.write_integer(offset);
  }
  writer.write(pack_checksum.get_bytes());
  writer.finish();
}

std::optional<Bytes> convert_old_pack_index(HashAlgorithm algorithm, ByteView index,
                                            ByteView pack) {
  if (index.starts_with(kSignatureAndVersion.substr(0, 4))) {
    return std::nullopt;
  }
  const size_t hash_size = get_hash_size(algorithm);
  Decoder decoder(index, "pack index", ErrorCode::corruption);
  decoder.read_raw(sizeof(uint32_t) * (kFanoutCount - 1));
  std::vector<PackIndexEntry> entries;
  for (auto count = decoder.read_fixed<uint32_t>(); count > 0; --count) {
    const auto offset = decoder.read_fixed<uint32_t>();
    entries.push_back({.id = ObjectId::from_bytes(decoder.read_raw(hash_size)), .offset = offset});
  }
  const ObjectId pack_checksum = ObjectId::from_bytes(decoder.read_raw(hash_size));
  const ObjectId checksum = hash_bytes(algorithm, index.substr(0, index.size() - hash_size));
  if (decoder.get_remaining() != checksum.get_bytes() ||
      !pack.ends_with(pack_checksum.get_bytes())) {
    decoder.fail("a checksum does not match");
  }
  pack.remove_suffix(hash_size);
  std::ranges::sort(entries, std::greater(), &PackIndexEntry::offset);
  for (PackIndexEntry& entry : entries) {
    if (entry.offset >= pack.size()) {
      decoder.fail("an offset is outside the pack");
    }
    entry.crc = compute_entry_crc(pack.substr(entry.offset));
    pack = pack.substr(0, entry.offset);
  }
  Bytes converted;
  MemorySink sink(converted);
  write_pack_index(sink, entries, pack_checksum);
  return converted;
}

PackIndex::PackIndex(HashAlgorithm algorithm, ByteView data) : algorithm_(algorithm), data_(data) {
  Decoder decoder(data, "pack index", ErrorCode::corruption);
  if (decoder.read_raw(kSignatureAndVersion.size()) != kSignatureAndVersion) {
    decoder.fail("it is not of version 2");
  }
  for (size_t first_byte = 0; first_byte < kFanoutCount; ++first_byte) {
    const auto count = decoder.read_fixed<uint32_t>();
    if (count < entry_count_) {
      decoder.fail("the fanout table is not ascending");
    }
    entry_count_ = count;
  }
  const size_t hash_size = get_hash_size(algorithm);
  ids_ = decoder.read_raw(hash_size * entry_count_).data();
  crcs_ = decoder.read_raw(sizeof(uint32_t) * entry_count_).data();
  offsets_ = decoder.read_raw(sizeof(uint32_t) * entry_count_).data();
  large_offsets_ = decoder.get_remaining();
  decoder.read_raw(2 * hash_size);
  large_offsets_.remove_suffix(2 * hash_size);
}

std::optional<uint32_t> PackIndex::find_position(const ObjectId& id) const {
  const uint32_t position = find_lower_bound(id);
  if (position < entry_count_ && get_id(position) == id) {
    return position;
  }
  return std::nullopt;
}

uint32_t PackIndex::find_lower_bound(const ObjectId& id) const {
  // Interpolation needs about three probes on uniform ids. Bisection bounds the worst case.
  constexpr int kMaxInterpolationProbes = 6;
  const ByteView key = id.get_bytes();
  const auto first_byte = static_cast<uint8_t>(key.front());
  uint64_t low = first_byte == 0 ? 0 : load_fanout(data_, first_byte - 1);
  uint64_t high = load_fanout(data_, first_byte);
  const uint64_t search_key = load_search_key(key.data());
  uint64_t low_key = 0;
  uint64_t high_key = std::numeric_limits<uint32_t>::max();
  for (int probe_count = 0; low < high; ++probe_count) {
    const uint64_t probe =
        probe_count < kMaxInterpolationProbes
            ? low + (high - low) * (search_key - low_key) / (high_key - low_key + 1)
            : low + (high - low) / 2;
    const char* probed_id = ids_ + probe * get_hash_size(algorithm_);
    const uint64_t probed_key = load_search_key(probed_id);
    if (probed_key != search_key
            ? probed_key < search_key
            : std::memcmp(probed_id, key.data(), get_hash_size(algorithm_)) < 0) {
      low = probe + 1;
      low_key = probed_key;
    } else {
      high = probe;
      high_key = probed_key;
    }
  }
  return low;
}

ObjectId PackIndex::get_id(uint32_t position) const {
  return {algorithm_, ids_ + get_hash_size(algorithm_) * position};
}

uint32_t PackIndex::get_crc(uint32_t position) const {
  return load_big_endian<uint32_t>(crcs_ + sizeof(uint32_t) * position);
}

uint64_t PackIndex::get_offset(uint32_t position) const {
  const auto offset = load_big_endian<uint32_t>(offsets_ + sizeof(uint32_t) * position);
  if (offset < kLargeOffsetFlag) {
    return offset;
  }
  const size_t start = sizeof(uint64_t) * (offset - kLargeOffsetFlag);
  if (start + sizeof(uint64_t) > large_offsets_.size()) {
    throw Error(ErrorCode::corruption, "the pack index has no offset for {}", get_id(position));
  }
  return load_big_endian<uint64_t>(&large_offsets_[start]);
}

ObjectId PackIndex::get_pack_checksum() const {
  return {algorithm_, large_offsets_.end()};
}

void PackIndex::verify_checksum() const {
  const size_t body_size = data_.size() - get_hash_size(algorithm_);
  if (hash_bytes(algorithm_, data_.substr(0, body_size)).get_bytes() != data_.substr(body_size)) {
    throw Error(ErrorCode::corruption, "the index of pack {} does not match its checksum",
                get_pack_checksum());
  }
}

}  // namespace weir::git
