#include "graph/index/path_block.h"

#include "util/codec.h"

namespace weir::graph {
namespace {

// A bucket of this many entries is one read of 1 KiB, and matches a foreign key once in 16,384.
constexpr size_t kEntriesPerBucket = 256;
constexpr size_t kHeaderBytes = sizeof(uint32_t) + sizeof(uint64_t);
constexpr uint32_t kCommitIndexMask = PathBlock::kMaxCommitCount - 1;

size_t get_bucket_index(PathKey key, size_t bucket_count) {
  return (key >> 32) % bucket_count;
}

uint32_t get_fingerprint(uint64_t key_or_entry) {
  return static_cast<uint32_t>(key_or_entry) & ~kCommitIndexMask;
}

}  // namespace

Bytes PathBlock::encode(std::span<const CommitPathKeys> commits) {
  Bytes directory;
  Encoder directory_encoder(directory);
  directory_encoder.write_varint(commits.size());
  size_t entry_count = 0;
  for (const CommitPathKeys& paths : commits) {
    directory_encoder.write_raw(paths.commit.get_bytes());
    entry_count += paths.keys.size();
  }
  std::vector<Bytes> buckets((entry_count / kEntriesPerBucket) + 1);
  for (uint32_t index = 0; index < commits.size(); ++index) {
    for (const PathKey key : commits[index].keys) {
      Encoder(buckets[get_bucket_index(key, buckets.size())])
          .write_fixed(get_fingerprint(key) | index);
    }
  }
  for (const Bytes& bucket : buckets) {
    directory_encoder.write_varint(bucket.size());
    directory_encoder.write_fixed(compute_checksum(bucket));
  }
  Bytes block;
  Encoder encoder(block);
  encoder.write_fixed(static_cast<uint32_t>(directory.size()));
  encoder.write_fixed(compute_checksum(directory));
  encoder.write_raw(directory);
  for (const Bytes& bucket : buckets) {
    encoder.write_raw(bucket);
  }
  return block;
}

std::optional<PathBlock> PathBlock::read(const File& file, uint64_t offset,
                                         git::HashAlgorithm algorithm,
                                         std::vector<git::ObjectId>& commits) {
  constexpr uint32_t kMaxDirectoryBytes = kMebibyte;
  Bytes header(kHeaderBytes, '\0');
  if (file.read_available_at(offset, header) < header.size()) {
    return std::nullopt;
  }
  Decoder header_decoder(header, "path index");
  Bytes directory(std::min(header_decoder.read_fixed<uint32_t>(), kMaxDirectoryBytes), '\0');
  if (file.read_available_at(offset + kHeaderBytes, directory) < directory.size() ||
      compute_checksum(directory) != header_decoder.read_fixed<uint64_t>()) {
    return std::nullopt;
  }
  Decoder decoder(directory, "path index", ErrorCode::corruption);
  commits.resize(decoder.read_count());
  for (git::ObjectId& commit : commits) {
    commit = git::ObjectId::from_bytes(decoder.read_raw(git::get_hash_size(algorithm)));
  }
  PathBlock block;
  block.first_bucket_offset_ = offset + kHeaderBytes + directory.size();
  uint64_t end_offset = block.first_bucket_offset_;
  while (block.buckets_.empty() || !decoder.is_at_end()) {
    end_offset += decoder.read_varint();
    block.buckets_.push_back({end_offset, decoder.read_fixed<uint64_t>()});
  }
  block.buckets_.shrink_to_fit();
  return end_offset <= file.get_size() ? std::optional(std::move(block)) : std::nullopt;
}

std::vector<uint32_t> PathBlock::find_commits(const File& file, PathKey key) const {
  const size_t index = get_bucket_index(key, buckets_.size());
  const uint64_t offset = index == 0 ? first_bucket_offset_ : buckets_[index - 1].end_offset;
  Bytes bucket(buckets_[index].end_offset - offset, '\0');
  file.read_at(offset, bucket);
  if (compute_checksum(bucket) != buckets_[index].checksum) {
    throw Error(ErrorCode::corruption, "the bucket at offset {} does not match its checksum",
                offset);
  }
  std::vector<uint32_t> commit_indexes;
  for (Decoder decoder(bucket, "path index"); !decoder.is_at_end();) {
    if (const auto entry = decoder.read_fixed<uint32_t>();
        get_fingerprint(entry) == get_fingerprint(key)) {
      commit_indexes.push_back(entry & kCommitIndexMask);
    }
  }
  return commit_indexes;
}

}  // namespace weir::graph
