#include "client/virtual/content/bundle_cache.h"

#include "client/fetch/blob_cache.h"
#include "wire/promised_objects.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

// Every client must split directories at the same entries, or hosts share nothing.
constexpr uint64_t kMaxJoinedBlobBytes = 128 * kKibibyte;
constexpr uint64_t kMaxBundleBytes = kMebibyte;
constexpr size_t kMaxBundleBlobs = 256;

constexpr uint64_t kLayoutCacheBytes = 16 * kMebibyte;
constexpr uint64_t kBytesPerLayoutEntry = 128;
constexpr std::chrono::seconds kPackListingInterval{1};
// The holder of a lock may be a clone that runs for minutes.
constexpr std::chrono::seconds kLockTimeout{2};
constexpr size_t kMaxRememberedKeyCount = 100'000;

void remember_key(absl::flat_hash_set<uint64_t>& checksums, uint64_t checksum) {
  if (checksums.size() >= kMaxRememberedKeyCount) {
    checksums.clear();
  }
  checksums.insert(checksum);
}

}  // namespace

BundleCache::BundleCache(const ObjectStore& objects, ObjectFetcher& fetcher, TreeCatalog& catalog,
                         bool joins_blobs)
    : fetcher_(fetcher),
      catalog_(catalog),
      joins_blobs_(joins_blobs),
      blobs_(std::make_unique<BlobCache>(objects, fetcher.get_remote().get_host_store())),
      layouts_(kLayoutCacheBytes, /*shard_count=*/1) {}

BundleCache::~BundleCache() = default;

std::shared_ptr<const BundleLayout> BundleCache::find_layout(const git::ObjectId& tree) {
  if (auto cached = layouts_.find(tree)) {
    return cached;
  }
  const SizesPointer sizes = catalog_.find_sizes(tree);
  if (!sizes) {
    return nullptr;
  }
  const auto layout = std::make_shared<BundleLayout>();
  std::optional<uint32_t> open_index;
  const ListingPointer listing = catalog_.get_listing(tree);
  for (const ListedEntry& entry : listing->get_entries()) {
    const uint64_t size = entry.is_blob() ? sizes->at(entry.blob_index) : 0;
    if (size == 0 || size >= wire::kLargeBlobBytes || layout->part_indexes.contains(entry.id)) {
      continue;
    }
    const bool is_single = !joins_blobs_ || size > kMaxJoinedBlobBytes;
    if (is_single || !open_index) {
      layout->parts.push_back({.is_single_blob = is_single});
    }
    const uint32_t index = is_single || !open_index ? layout->parts.size() - 1 : *open_index;
    BundleLayout::Part& part = layout->parts[index];
    part.key += entry.id.get_bytes();
    part.content_bytes += size;
    layout->part_indexes.emplace(entry.id, index);
    if (!is_single) {
      const bool is_full = part.content_bytes >= kMaxBundleBytes ||
                           part.key.size() == kMaxBundleBlobs * entry.id.get_bytes().size();
      open_index = is_full ? std::nullopt : std::optional(index);
    }
  }
  const uint64_t cost_bytes = layout->part_indexes.size() * kBytesPerLayoutEntry;
  layouts_.insert(tree, layout, std::min(cost_bytes, kLayoutCacheBytes / 2));
  return layout;
}

BundleKey BundleCache::find_key(const git::ObjectId& tree, const git::ObjectId& blob) {
  if (const auto layout = find_layout(tree)) {
    if (const auto index = layout->part_indexes.find(blob); index != layout->part_indexes.end()) {
      return layout->parts[index->second].key;
    }
  }
  return BundleKey(blob.get_bytes());
}

std::optional<Bytes> BundleCache::try_read_blob(const git::ObjectId& id) {
  std::optional<BlobCache::Blob> blob = blobs_->try_read(id);
  return blob ? std::optional(std::move(blob->content)) : std::nullopt;
}

LoadedBlob BundleCache::load_blob(const git::ObjectId& id, const BundleKey& key,
                                  const DirectoryVersions& directory) {
  const uint64_t checksum = compute_checksum(key);
  LoadedBlob loaded;
  std::unique_lock lock(mutex_);
  if (!missed_keys_.contains(checksum)) {
    lock.unlock();
    loaded.network_time = fetch_bundle(key, directory, {});
    lock.lock();
    remember_key(missed_keys_, checksum);
  }
  lock.unlock();
  loaded.content = try_read_blob(id);
  if (!loaded.content) {
    loaded.network_time = blobs_->download(fetcher_.get_remote(), {{id}}, key == id.get_bytes());
    loaded.content = try_read_blob(id);
  }
  return loaded;
}

void BundleCache::forget_misses() {
  const std::scoped_lock lock(mutex_);
  missed_keys_.clear();
}

bool BundleCache::needs_prefetch(const BundleKey& key) {
  const uint64_t checksum = compute_checksum(key);
  std::unique_lock lock(mutex_);
  if (complete_keys_.contains(checksum) || missed_keys_.contains(checksum)) {
    return false;
  }
  lock.unlock();
  refresh_packs();
  if (!blobs_->contains_all(wire::split_ids(catalog_.get_algorithm(), key))) {
    return true;
  }
  lock.lock();
  remember_key(complete_keys_, checksum);
  return false;
}

std::optional<Clock::duration> BundleCache::fetch_bundle(const BundleKey& key,
                                                         const DirectoryVersions& directory,
                                                         const std::stop_token& stop_token) {
  return fetches_.run(key, [&] {
    Remote remote = fetcher_.get_remote().with_stop_token(stop_token);
    std::vector<git::ObjectId> ids = wire::split_ids(catalog_.get_algorithm(), key);
    blobs_->remove_present_ids(ids);
    std::optional<File> download_lock;
    if (const HostStore* host_store = remote.get_host_store()) {
      download_lock = host_store->lock_download(ids, kLockTimeout);
      refresh_packs();
      blobs_->remove_present_ids(ids);
    }
    std::optional<Clock::duration> network_time;
    if (!ids.empty()) {
      // Hosts serve each other only equal requests, and their bases differ.
      const bool has_peers = remote.find_tracker_affinity().has_value();
      network_time =
          blobs_->download(remote, choose_bases(ids, has_peers ? DirectoryVersions() : directory),
                           /*is_shared=*/true);
    }
    const uint64_t checksum = compute_checksum(key);
    const std::scoped_lock lock(mutex_);
    if (network_time && complete_keys_.contains(checksum)) {
      complete_keys_.clear();
    }
    remember_key(complete_keys_, checksum);
    return network_time;
  });
}

void BundleCache::refresh_packs() {
  const std::scoped_lock lock(listing_mutex_);
  if (Clock::now() >= next_listing_time_) {
    blobs_->refresh_packs();
    next_listing_time_ = get_deadline_after(kPackListingInterval);
  }
}

std::vector<wire::RequestedObject> BundleCache::choose_bases(const std::vector<git::ObjectId>& ids,
                                                             const DirectoryVersions& directory) {
  absl::flat_hash_map<git::ObjectId, std::optional<git::ObjectId>> bases;
  for (const git::ObjectId& id : ids) {
    bases.try_emplace(id);
  }
  if (!directory.previous_tree.is_zero() && directory.previous_tree != directory.tree) {
    const ListingPointer listing = catalog_.get_listing(directory.tree);
    const ListingPointer previous_listing = catalog_.get_listing(directory.previous_tree);
    for (const ListedEntry& entry : listing->get_entries()) {
      const ListedEntry* previous =
          bases.contains(entry.id) ? previous_listing->find(entry.name) : nullptr;
      if (previous != nullptr && previous->is_blob() && previous->id != entry.id &&
          blobs_->is_usable_base(previous->id)) {
        bases[entry.id] = previous->id;
      }
    }
  }
  std::vector<wire::RequestedObject> blobs;
  blobs.reserve(ids.size());
  for (const git::ObjectId& id : ids) {
    blobs.push_back({id, bases[id]});
  }
  return blobs;
}

}  // namespace weir::client
