#include "server/tier/bucket_reader.h"

#include <absl/container/flat_hash_set.h>

#include "util/blocking.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr uint64_t kBlockBytes = DiskCache::kBlockBytes;
// At 30 ms for a request and 100 MB/s for a connection, this gives 85% of that rate.
constexpr uint64_t kMaxReadAheadBlockCount = 16;
constexpr uint64_t kRecentBlockBytes = 2 * kMaxReadAheadBlockCount * kBlockBytes;

std::string make_block_key_prefix(const std::string& key) {
  return encode_hex(compute_sha256(key)) + '-';
}

std::string make_block_key(const std::string& key, uint64_t block_index) {
  return make_block_key_prefix(key) + std::to_string(block_index);
}

}  // namespace

BucketReader::BucketReader(Bucket& bucket, const Path& cache_directory, uint64_t cache_bytes,
                           std::function<bool()> may_cache, Metrics& metrics)
    : bucket_(bucket),
      cache_(cache_directory, cache_bytes),
      recent_blocks_(kRecentBlockBytes, /*shard_count=*/1),
      may_cache_(std::move(may_cache)),
      read_bytes_(metrics.add_counter("weir_object_store_read_bytes_total",
                                      "Bytes that requests needed from the object store")),
      wrong_read_count_(metrics.add_counter("weir_object_store_wrong_reads_total",
                                            "Reads for which it had wrong bytes or no object")) {}

void BucketReader::read_range(const std::string& key, uint64_t object_bytes, uint64_t offset,
                              MutableByteView buffer, absl::FunctionRef<bool()> is_intact) {
  const auto erase_block = [&](uint64_t index) {
    cache_.erase(make_block_key(key, index));
    recent_blocks_.erase(make_block_key(key, index));
  };
  std::string cause = "has wrong bytes";
  try {
    read_unchecked(key, object_bytes, offset, buffer);
    if (is_intact()) {
      return;
    }
    // The damage may be in the cache. Its blocks stay unless the store has better ones, because
    // they may have the last intact copy of other entries.
    if (try_read_uncached(key, offset, buffer, is_intact)) {
      for (uint64_t index = offset / kBlockBytes; index * kBlockBytes < offset + buffer.size();) {
        erase_block(index++);
      }
      return;
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found && error.get_code() != ErrorCode::corruption) {
      throw;
    }
    cause = fmt::format("cannot be read: {}", error.what());
  }
  wrong_read_count_.Increment();
  throw Error(ErrorCode::corruption, "object {} of the object store {}", key, cause);
}

bool BucketReader::try_read_uncached(const std::string& key, uint64_t offset,
                                     MutableByteView buffer, absl::FunctionRef<bool()> is_intact) {
  const size_t length = read_fully(*bucket_.open_object(key, offset, buffer.size()), buffer);
  read_bytes_.Increment(static_cast<double>(length));
  return length == buffer.size() && is_intact();
}

void BucketReader::erase_other_objects(const std::vector<std::string>& kept_keys) {
  absl::flat_hash_set<std::string> kept_prefixes;
  for (const std::string& key : kept_keys) {
    kept_prefixes.insert(make_block_key_prefix(key));
  }
  for (const std::string& block_key : cache_.list_keys()) {
    if (!kept_prefixes.contains(block_key.substr(0, block_key.find('-') + 1))) {
      cache_.erase(block_key);
    }
  }
}

void BucketReader::read_unchecked(const std::string& key, uint64_t object_bytes, uint64_t offset,
                                  MutableByteView buffer) {
  while (!buffer.empty()) {
    const uint64_t index = offset / kBlockBytes;
    const uint64_t offset_in_block = offset % kBlockBytes;
    size_t length = std::min(buffer.size(), kBlockBytes - offset_in_block);
    if (!try_read_block(make_block_key(key, index), offset_in_block, buffer.first(length))) {
      const uint64_t needed_count = (offset_in_block + buffer.size() - 1) / kBlockBytes + 1;
      const BlockingScope blocking;
      const auto blocks = downloads_.run(make_block_key(key, index), [&] {
        return download_blocks(key, object_bytes, index, needed_count);
      });
      length = blocks->copy(buffer.data(), buffer.size(), offset_in_block);
    }
    offset += length;
    buffer = buffer.subspan(length);
  }
}

bool BucketReader::try_read_block(const std::string& block_key, uint64_t offset,
                                  MutableByteView buffer) {
  if (cache_.try_read(block_key, offset, buffer)) {
    return true;
  }
  const std::shared_ptr<const Bytes> block = recent_blocks_.find(block_key);
  return block && offset + buffer.size() <= block->size() &&
         block->copy(buffer.data(), buffer.size(), offset) == buffer.size();
}

// A miss that follows a run of cached blocks is taken for a sequential read, and as many blocks are
// read ahead. The window therefore doubles along a large file, and stays closed for scattered
// reads.
std::shared_ptr<const Bytes> BucketReader::download_blocks(const std::string& key,
                                                           uint64_t object_bytes,
                                                           uint64_t first_index,
                                                           uint64_t min_count) {
  const auto is_cached = [&](uint64_t index) {
    return !cache_.get_cached_bytes(make_block_key(key, index)).empty();
  };
  uint64_t run_length = 0;
  while (run_length < std::min(first_index, kMaxReadAheadBlockCount) &&
         is_cached(first_index - run_length - 1)) {
    ++run_length;
  }
  uint64_t count = 1;
  while (count < std::max(min_count, run_length) && !is_cached(first_index + count)) {
    ++count;
  }
  const uint64_t offset = first_index * kBlockBytes;
  auto blocks = std::make_shared<Bytes>(std::min(count * kBlockBytes, object_bytes - offset), '\0');
  if (read_fully(*bucket_.open_object(key, offset, blocks->size()), *blocks) != blocks->size()) {
    throw Error(ErrorCode::corruption, "object {} has fewer than {} bytes", key, object_bytes);
  }
  read_bytes_.Increment(static_cast<double>(blocks->size()));
  for (uint64_t start = 0; start < blocks->size(); start += kBlockBytes) {
    const std::string block_key = make_block_key(key, first_index + (start / kBlockBytes));
    const ByteView block = ByteView(*blocks).substr(start, kBlockBytes);
    recent_blocks_.insert(block_key, std::make_shared<Bytes>(block), block.size());
    if (may_cache_()) {
      cache_.write(block_key, 0, block);
    }
  }
  return blocks;
}

}  // namespace weir::server
