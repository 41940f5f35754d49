#include "client/virtual/content/blob_reader.h"

#include "client/large_files/range_reader.h"
#include "client/virtual/content/cancellation.h"
#include "git/hasher.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

constexpr uint64_t kSmallBlobCacheBytes = 32 * kMebibyte;
constexpr uint64_t kMaxOpenLargeBlobs = 8;
// What a large blob counts in its cache, which is bounded by number.
constexpr uint64_t kLargeBlobCost = kMebibyte;

git::ObjectId compute_id(const MountedBlob& blob, ByteView content) {
  return git::hash_object(blob.id.get_algorithm(), git::ObjectType::blob, content);
}

void check_blob(const MountedBlob& blob, const git::ObjectId& actual_id, uint64_t actual_size) {
  if (actual_size != blob.size) {
    throw Error(ErrorCode::corruption, "blob {} has {} bytes, but the server stated {}", blob.id,
                actual_size, blob.size);
  }
  if (actual_id != blob.id) {
    throw Error(ErrorCode::corruption, "the local copy of blob {} is damaged", blob.id);
  }
}

}  // namespace

MountedBlobReader::MountedBlobReader(const ObjectStore& objects, ObjectFetcher& fetcher,
                                     BundleCache& bundles, Prefetcher& prefetcher,
                                     ReadHistory& history, Path temporary_directory)
    : objects_(objects),
      fetcher_(fetcher),
      bundles_(bundles),
      prefetcher_(prefetcher),
      history_(history),
      temporary_directory_(std::move(temporary_directory)),
      small_blobs_(kSmallBlobCacheBytes, /*shard_count=*/1),
      large_blobs_(kMaxOpenLargeBlobs * kLargeBlobCost, /*shard_count=*/1) {}

Bytes MountedBlobReader::read_range(const MountedBlob& blob, uint64_t offset, size_t size) {
  if (offset >= blob.size) {
    return {};
  }
  size = std::min<uint64_t>(size, blob.size - offset);
  if (std::optional<Bytes> content =
          size == blob.size ? try_read_from_memory(blob) : std::nullopt) {
    return std::move(*content);
  }
  return run_cancellably(std::bind_front(&MountedBlobReader::load_range, this, blob, offset, size));
}

std::optional<Bytes> MountedBlobReader::try_read_from_memory(const MountedBlob& blob) {
  const std::shared_ptr<const Bundle> bundle = bundles_.find_bundle(find_bundle_key(blob));
  std::optional<Bytes> content = bundle ? bundle->try_inflate(blob.id) : std::nullopt;
  if (!content || content->size() != blob.size || compute_id(blob, *content) != blob.id) {
    return std::nullopt;
  }
  record_read(blob);
  return content;
}

Bytes MountedBlobReader::load_range(const MountedBlob& blob, uint64_t offset, size_t size) {
  if (blob.size < wire::kLargeBlobBytes) {
    return size == blob.size ? load_small_blob(blob) : read_small_range(blob, offset, size);
  }
  Bytes data(size, '\0');
  try {
    (*open_large_blob(blob))(offset, data);
  } catch (const Error&) {
    large_blobs_.erase(blob.id);  // The next read finds it if it has been hydrated by then.
    throw;
  }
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
  check_blob(blob, blob.id, loaded->content.size());
  if (loaded->served_bytes.fetch_add(size) + size >= blob.size) {
    small_blobs_.erase(blob.id);
  }
  return loaded->content.substr(offset, size);
}

Bytes MountedBlobReader::load_small_blob(const MountedBlob& blob) {
  const BundleKey key = find_bundle_key(blob);
  std::optional<Bytes> content = find_content(blob, key);
  if (content && compute_id(blob, *content) == blob.id) {
    check_blob(blob, blob.id, content->size());
    return std::move(*content);
  }
  if (content) {
    bundles_.discard_bundle(key);
  }
  // The fetcher tries other nodes after wrong bytes, and says why a blob is absent.
  content = fetcher_.read_object(blob.id).data;
  check_blob(blob, compute_id(blob, *content), content->size());
  return std::move(*content);
}

BundleKey MountedBlobReader::find_bundle_key(const MountedBlob& blob) {
  const std::vector<git::ObjectId>& trees = blob.enclosing_trees;
  return bundles_.find_key(trees.empty() ? git::ObjectId() : trees.front(), blob.id);
}

bool MountedBlobReader::record_read(const MountedBlob& blob) {
  return !blob.path.empty() && history_.record_read(blob.path);
}

std::optional<Bytes> MountedBlobReader::find_content(const MountedBlob& blob,
                                                     const BundleKey& key) {
  const bool was_read_before = record_read(blob);
  std::shared_ptr<const Bundle> bundle = bundles_.find_bundle(key);
  if (!bundle) {
    if (objects_.try_read_header(blob.id)) {
      return std::nullopt;
    }
    if (std::optional<Bytes> content = bundles_.read_from_shared_pack(blob.id)) {
      return content;
    }
    LoadedBundle loaded = bundles_.load_bundle(
        key, was_read_before ? prefetcher_.find_previous_tree(blob.path) : git::ObjectId());
    prefetcher_.record_use({key, blob.enclosing_trees, loaded.network_time, was_read_before});
    bundle = std::move(loaded.bundle);
  }
  // An entry that is malformed counts as wrong content.
  return bundle->find_entry(blob.id).empty()
             ? std::nullopt
             : std::optional(bundle->try_inflate(blob.id).value_or(""));
}

void MountedBlobReader::close_idle_blobs() {
  const std::scoped_lock lock(mutex_);
  for (const git::ObjectId& id : std::exchange(previously_used_blobs_, {})) {
    if (!recently_used_blobs_.contains(id)) {
      large_blobs_.erase(id);
    }
  }
  previously_used_blobs_ = std::exchange(recently_used_blobs_, {});
}

std::shared_ptr<const MountedBlobReader::RangeSource> MountedBlobReader::open_large_blob(
    const MountedBlob& blob) {
  {
    const std::scoped_lock lock(mutex_);
    recently_used_blobs_.insert(blob.id);
  }
  return large_loads_.run(blob.id, [&] {
    auto source = large_blobs_.find(blob.id);
    if (!source) {
      source = std::make_shared<const RangeSource>(
          objects_.try_read_header(blob.id) ? extract_stored_blob(blob) : open_remote_blob(blob));
      large_blobs_.insert(blob.id, source, kLargeBlobCost);
    }
    return source;
  });
}

MountedBlobReader::RangeSource MountedBlobReader::open_remote_blob(const MountedBlob& blob) const {
  const auto reader = std::make_shared<LargeBlobReader>(fetcher_.get_remote(), blob.id, blob.size);
  return [reader](uint64_t offset, MutableByteView buffer) { reader->read_at(offset, buffer); };
}

// A pack has no random access, and a part of a blob cannot be verified.
MountedBlobReader::RangeSource MountedBlobReader::extract_stored_blob(
    const MountedBlob& blob) const {
  const auto file = std::make_shared<File>(File::create_anonymous(temporary_directory_));
  git::Hasher hasher(objects_.get_algorithm(), git::ObjectType::blob, blob.size);
  CallbackSink sink([&](ByteView data) {
    hasher.write(data);
    file->write(data);
  });
  objects_.read_to_sink(blob.id, sink);
  check_blob(blob, hasher.finish(), file->get_size());
  return [file](uint64_t offset, MutableByteView buffer) { file->read_at(offset, buffer); };
}

}  // namespace weir::client
