// Encoding and decoding of the index file, as specified by gitformat-index(5).

#include <algorithm>

#include "client/workspace/index/index.h"
#include "git/hasher.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr ByteView kSignature = "DIRC";
constexpr ByteView kCacheTreeExtension = "TREE";
constexpr ByteView kSparseExtension = "sdir";
constexpr uint32_t kOldestVersion = 2;
constexpr uint32_t kPathCompressionVersion = 4;
constexpr size_t kEntryAlignment = 8;  // Before version 4.
constexpr size_t kTypicalEntryBytes = 96;

constexpr uint16_t kAssumeUnchangedFlag = 0x8000;
constexpr uint16_t kExtendedFlag = 0x4000;
constexpr int kStageShift = 12;
constexpr uint16_t kStageMask = 3;
constexpr size_t kMaxStoredPathSize = 0xfff;
constexpr uint16_t kSkipWorktreeFlag = 0x4000;
constexpr uint16_t kIntentToAddFlag = 0x2000;

// The 32-bit fields of an entry in file order. `Entry` is IndexEntry, const or not.
template <typename Entry>
auto list_fixed_fields(Entry& entry) {
  auto& stat = entry.stat;
  return std::array{&stat.ctime_seconds, &stat.ctime_nanoseconds,
                    &stat.mtime_seconds, &stat.mtime_nanoseconds,
                    &stat.device,        &stat.inode,
                    &entry.mode,         &stat.user_id,
                    &stat.group_id,      &stat.size};
}

// Git's offset encoding: big-endian groups of 7 bits, where each continuation adds one.
void write_offset_varint(Encoder& encoder, uint64_t value, uint8_t continuation_bit = 0) {
  if (value > 0x7f) {
    write_offset_varint(encoder, (value >> 7) - 1, 0x80);
  }
  encoder.write_fixed<uint8_t>((value & 0x7f) | continuation_bit);
}

uint64_t read_offset_varint(Decoder& decoder) {
  auto byte = decoder.read_fixed<uint8_t>();
  uint64_t value = byte & 0x7f;
  while ((byte & 0x80) != 0) {
    byte = decoder.read_fixed<uint8_t>();
    value = (value + 1) << 7 | (byte & 0x7f);
  }
  return value;
}

void encode_entry(Encoder& encoder, const IndexEntry& entry, std::string_view previous_path) {
  for (const uint32_t* field : list_fixed_fields(entry)) {
    encoder.write_fixed(*field);
  }
  encoder.write_raw(entry.id.get_bytes());
  const uint16_t extended_flags = (entry.skips_worktree ? kSkipWorktreeFlag : 0) |
                                  (entry.is_intent_to_add ? kIntentToAddFlag : 0);
  encoder.write_fixed<uint16_t>((entry.is_assumed_unchanged ? kAssumeUnchangedFlag : 0) |
                                (extended_flags != 0 ? kExtendedFlag : 0) |
                                entry.stage << kStageShift |
                                std::min(entry.path.size(), kMaxStoredPathSize));
  if (extended_flags != 0) {
    encoder.write_fixed(extended_flags);
  }
  const size_t shared_size =
      std::ranges::mismatch(previous_path, entry.path).in1 - previous_path.begin();
  write_offset_varint(encoder, previous_path.size() - shared_size);
  // The size includes the terminating NUL.
  encoder.write_raw({entry.path.c_str() + shared_size, entry.path.size() - shared_size + 1});
}

ByteView read_terminated_string(Decoder& decoder) {
  const ByteView text = decoder.read_raw(decoder.get_remaining().find('\0'));
  decoder.read_raw(1);
  return text;
}

IndexEntry decode_entry(Decoder& decoder, git::HashAlgorithm algorithm, uint32_t version,
                        std::string_view previous_path) {
  const size_t size_before = decoder.get_remaining().size();
  IndexEntry entry;
  for (uint32_t* field : list_fixed_fields(entry)) {
    *field = decoder.read_fixed<uint32_t>();
  }
  entry.id = git::ObjectId(algorithm, decoder.read_raw(git::get_hash_size(algorithm)).data());
  const auto flags = decoder.read_fixed<uint16_t>();
  const uint16_t extended_flags = (flags & kExtendedFlag) != 0 ? decoder.read_fixed<uint16_t>() : 0;
  entry.stage = flags >> kStageShift & kStageMask;
  entry.is_assumed_unchanged = (flags & kAssumeUnchangedFlag) != 0;
  entry.skips_worktree = (extended_flags & kSkipWorktreeFlag) != 0;
  entry.is_intent_to_add = (extended_flags & kIntentToAddFlag) != 0;

  if (version < kPathCompressionVersion) {
    entry.path = read_terminated_string(decoder);
    const size_t entry_size = size_before - decoder.get_remaining().size();
    decoder.read_raw((kEntryAlignment - entry_size % kEntryAlignment) % kEntryAlignment);
    return entry;
  }
  const uint64_t removed_size = read_offset_varint(decoder);
  if (removed_size > previous_path.size()) {
    decoder.fail("a path shares more bytes than the previous path has");
  }
  previous_path.remove_suffix(removed_size);
  const ByteView suffix = read_terminated_string(decoder);
  entry.path.reserve(previous_path.size() + suffix.size());
  entry.path.append(previous_path).append(suffix);
  return entry;
}

void encode_extension(Encoder& encoder, ByteView name, ByteView content) {
  encoder.write_raw(name);
  encoder.write_fixed<uint32_t>(content.size());
  encoder.write_raw(content);
}

void decode_extension(Decoder& decoder, git::HashAlgorithm algorithm, Index& index) {
  const ByteView name = decoder.read_raw(kCacheTreeExtension.size());
  const ByteView content = decoder.read_raw(decoder.read_fixed<uint32_t>());
  const bool is_optional = name.front() >= 'A' && name.front() <= 'Z';
  if (name == kCacheTreeExtension) {
    Decoder tree_decoder(content, "Git index", ErrorCode::corruption);
    index.cache_tree = CacheTree::decode(tree_decoder, algorithm);
  } else if (!is_optional && name != kSparseExtension) {
    throw Error(ErrorCode::invalid_input, "the Git index needs the unsupported extension {}{}",
                quote_text(name),
                name == "link" ? "; run 'git update-index --no-split-index'" : "");
  }
}

// Returns `data` without its checksum. With index.skipHash, Git writes zeros in its place.
ByteView verify_checksum(ByteView data, git::HashAlgorithm algorithm) {
  const size_t hash_size = git::get_hash_size(algorithm);
  if (data.size() >= hash_size) {
    const ByteView body = data.substr(0, data.size() - hash_size);
    const git::ObjectId checksum(algorithm, data.data() + body.size());
    if (checksum.is_zero() || checksum == git::hash_bytes(algorithm, body)) {
      return body;
    }
  }
  throw Error(ErrorCode::corruption,
              "the Git index does not match its checksum; remove it and run 'git reset'");
}

}  // namespace

Bytes Index::encode(git::HashAlgorithm algorithm) const {
  Bytes data;
  data.reserve(entries.size() * kTypicalEntryBytes);
  Encoder encoder(data);
  encoder.write_raw(kSignature);
  encoder.write_fixed(kPathCompressionVersion);
  encoder.write_fixed<uint32_t>(entries.size());
  std::string_view previous_path;
  for (const IndexEntry& entry : entries) {
    encode_entry(encoder, entry, previous_path);
    previous_path = entry.path;
  }
  Bytes tree_data;
  cache_tree.encode(tree_data);
  encode_extension(encoder, kCacheTreeExtension, tree_data);
  if (std::ranges::any_of(entries, &IndexEntry::is_sparse_directory)) {
    encode_extension(encoder, kSparseExtension, "");
  }
  encoder.write_raw(git::hash_bytes(algorithm, data).get_bytes());
  return data;
}

Index Index::decode(ByteView data, git::HashAlgorithm algorithm) {
  Decoder decoder(verify_checksum(data, algorithm), "Git index", ErrorCode::corruption);
  const ByteView signature = decoder.read_raw(kSignature.size());
  const auto version = decoder.read_fixed<uint32_t>();
  if (signature != kSignature || version < kOldestVersion || version > kPathCompressionVersion) {
    decoder.fail(fmt::format("signature {} with version {} is not supported", quote_text(signature),
                             version));
  }
  const auto entry_count = decoder.read_fixed<uint32_t>();
  Index index;
  index.entries.reserve(std::min<size_t>(entry_count, data.size() / git::get_hash_size(algorithm)));
  std::string_view previous_path;
  for (uint32_t position = 0; position < entry_count; ++position) {
    IndexEntry entry = decode_entry(decoder, algorithm, version, previous_path);
    if (entry.path.empty() || entry.path < previous_path) {
      decoder.fail(fmt::format("entry {} is out of order", quote_text(entry.path)));
    }
    previous_path = index.entries.emplace_back(std::move(entry)).path;
  }
  while (!decoder.is_at_end()) {
    decode_extension(decoder, algorithm, index);
  }
  return index;
}

}  // namespace weir::client
