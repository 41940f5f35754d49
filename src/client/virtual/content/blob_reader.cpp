#include "client/virtual/content/blob_reader.h"

#include "client/store/paths.h"
#include "client/virtual/content/cancellation.h"
#include "git/hasher.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

constexpr uint64_t kSmallBlobCacheBytes = 32 * kMebibyte;

void check_size(const MountedBlob& blob, ByteView verified_content) {
  check_mounted_blob(blob.id, blob.size, blob.id, verified_content.size());
}

BlobGroupDirectory get_directory(const MountedBlob& blob) {
  return {blob.enclosing_trees.empty() ? git::ObjectId() : blob.enclosing_trees.front(),
          std::string(get_parent_prefix(blob.path))};
}

}  // namespace

MountedBlobReader::MountedBlobReader(const ObjectStore& objects, ObjectFetcher& fetcher,
                                     BlobGroupCache& groups, Prefetcher& prefetcher,
                                     ReadHistory& history, Path temporary_directory)
    : objects_(objects),
      fetcher_(fetcher),
      groups_(groups),
      prefetcher_(prefetcher),
      history_(history),
      large_blobs_(objects, fetcher, std::move(temporary_directory)),
      small_blobs_(kSmallBlobCacheBytes, /*shard_count=*/1) {}

Bytes MountedBlobReader::read_range(const MountedBlob& blob, uint64_t offset, size_t size) {
  if (offset >= blob.size) {
    return {};
  }
  size = std::min<uint64_t>(size, blob.size - offset);
  if (std::optional<Bytes> content = size == blob.size && size < wire::kLargeBlobBytes
                                         ? try_read_locally(blob)
                                         : std::nullopt) {
    return std::move(*content);
  }
  failed_reads_.throw_if_repeated(blob.id, offset);
  try {
    return run_cancellably(
        std::bind_front(&MountedBlobReader::load_range, this, blob, offset, size));
  } catch (const Error& error) {
    if (is_outage(error.get_code())) {
      failed_reads_.record_failure(blob.id, offset, size, error);
    }
    throw;
  }
}

void MountedBlobReader::record_cached_read(const MountedBlob& blob) {
  history_.record_read(blob.path, blob.id);
}

void MountedBlobReader::close_idle_blobs() {
  large_blobs_.close_idle_blobs();
  groups_.refresh_packs();
}

std::optional<Bytes> MountedBlobReader::try_read_locally(const MountedBlob& blob) {
  std::optional<Bytes> content = groups_.try_read_blob(blob.id);
  if (content) {
    check_size(blob, *content);
    record_read(blob, /*was_missed=*/false);
  }
  return content;
}

Bytes MountedBlobReader::load_range(const MountedBlob& blob, uint64_t offset, size_t size) {
  if (blob.size < wire::kLargeBlobBytes) {
    return size == blob.size ? load_small_blob(blob) : read_small_range(blob, offset, size);
  }
  history_.record_read(blob.path, blob.id);
  Bytes data(size, '\0');
  large_blobs_.read_at(blob.id, blob.size, offset, data);
  return data;
}

Bytes MountedBlobReader::read_small_range(const MountedBlob& blob, uint64_t offset, size_t size) {
  const auto loaded = small_loads_.run(blob.id, [&] {
    auto cached = small_blobs_.find(blob.id);
    if (!cached) {
      cached = std::make_shared<const SmallBlob>(load_small_blob(blob));
      small_blobs_.insert(blob.id, cached, cached->content.size());
    }
    return cached;
  });
  history_.record_read(blob.path, blob.id);  // Another path may have loaded the blob.
  check_size(blob, loaded->content);
  if (loaded->served_bytes.fetch_add(size) + size >= blob.size) {
    small_blobs_.erase(blob.id);
  }
  return loaded->content.substr(offset, size);
}

Bytes MountedBlobReader::load_small_blob(const MountedBlob& blob) {
  if (std::optional<Bytes> content = try_read_locally(blob)) {
    return std::move(*content);
  }
  LoadedBlob loaded;
  // This also finds an object that Git has just written.
  if (!objects_.try_read_header(blob.id)) {
    loaded = groups_.load_blob(blob.id, find_group_key(blob), get_directory(blob));
  }
  record_read(blob, loaded.was_missed);
  if (loaded.content) {
    check_size(blob, *loaded.content);
    return std::move(*loaded.content);
  }
  // The fetcher tries other nodes after wrong bytes, and says why a blob is absent.
  Bytes content = fetcher_.read_object(blob.id).data;
  check_mounted_blob(blob.id, blob.size,
                     git::hash_object(blob.id.get_algorithm(), git::ObjectType::blob, content),
                     content.size());
  return content;
}

BlobGroupKey MountedBlobReader::find_group_key(const MountedBlob& blob) {
  return groups_.find_key(get_directory(blob).tree, blob.id);
}

void MountedBlobReader::record_read(const MountedBlob& blob, bool was_missed) {
  const bool was_read_before = history_.record_read(blob.path, blob.id);
  prefetcher_.record_use(
      {find_group_key(blob), blob.path, blob.enclosing_trees, was_missed, was_read_before});
}

}  // namespace weir::client
