#include "client/virtual/content/blob_group_cache.h"

#include <absl/cleanup/cleanup.h>

#include "client/fetch/blob_cache.h"
#include "wire/promised_objects.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

// Every client must split directories at the same entries, or hosts share nothing.
constexpr uint64_t kMaxJoinedBlobBytes = 128 * kKibibyte;
constexpr uint64_t kMaxGroupBytes = kMebibyte;
constexpr size_t kMaxGroupBlobs = 256;

constexpr uint64_t kLayoutCacheBytes = 16 * kMebibyte;
constexpr uint64_t kBytesPerLayoutEntry = 128;
constexpr size_t kMaxRememberedKeyCount = 100'000;

void remember_key(absl::flat_hash_set<uint64_t>& checksums, uint64_t checksum) {
  if (checksums.size() >= kMaxRememberedKeyCount) {
    checksums.clear();
  }
  checksums.insert(checksum);
}

}  // namespace

BlobGroupCache::BlobGroupCache(const ObjectStore& objects, ObjectFetcher& fetcher,
                               TreeCatalog& catalog, const ReadHistory& history, bool joins_blobs)
    : fetcher_(fetcher),
      catalog_(catalog),
      history_(history),
      joins_blobs_(joins_blobs),
      blobs_(std::make_unique<BlobCache>(objects, fetcher.get_context().host_store.get())),
      layouts_(kLayoutCacheBytes, /*shard_count=*/1) {}

BlobGroupCache::~BlobGroupCache() = default;

std::shared_ptr<const BlobGroupLayout> BlobGroupCache::find_layout(const git::ObjectId& tree) {
  if (auto cached = layouts_.find(tree)) {
    return cached;
  }
  const SizesPointer sizes = catalog_.find_sizes(tree);
  if (!sizes) {
    return nullptr;
  }
  const auto layout = std::make_shared<BlobGroupLayout>();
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
    BlobGroupLayout::Part& part = layout->parts[index];
    part.key += entry.id.get_bytes();
    part.content_bytes += size;
    layout->part_indexes.emplace(entry.id, index);
    if (!is_single) {
      const bool is_full = part.content_bytes >= kMaxGroupBytes ||
                           part.key.size() == kMaxGroupBlobs * entry.id.get_bytes().size();
      open_index = is_full ? std::nullopt : std::optional(index);
    }
  }
  const uint64_t cost_bytes = layout->part_indexes.size() * kBytesPerLayoutEntry;
  layouts_.insert(tree, layout, std::min(cost_bytes, kLayoutCacheBytes / 2));
  return layout;
}

BlobGroupKey BlobGroupCache::find_key(const git::ObjectId& tree, const git::ObjectId& blob) {
  if (const auto layout = find_layout(tree)) {
    if (const auto index = layout->part_indexes.find(blob); index != layout->part_indexes.end()) {
      return layout->parts[index->second].key;
    }
  }
  return BlobGroupKey(blob.get_bytes());
}

std::optional<Bytes> BlobGroupCache::try_read_blob(const git::ObjectId& id) {
  std::optional<BlobCache::Blob> blob = blobs_->try_read(id);
  return blob ? std::optional(std::move(blob->content)) : std::nullopt;
}

LoadedBlob BlobGroupCache::load_blob(const git::ObjectId& id, const BlobGroupKey& key,
                                     const BlobGroupDirectory& directory) {
  const uint64_t checksum = compute_checksum(key);
  const Clock::time_point start_time = Clock::now();
  // Also after a failure, which may concern only another blob of the group.
  absl::Cleanup remember_miss = [&] {
    const std::scoped_lock miss_lock(mutex_);
    remember_key(missed_keys_, checksum);
  };
  if (std::optional<Bytes> content =
          blobs_->wait_for_fetch(id) ? try_read_blob(id) : std::nullopt) {
    std::move(remember_miss).Cancel();
    return {std::move(content), /*was_missed=*/true};
  }
  std::unique_lock lock(mutex_);
  const bool is_first_miss = !missed_keys_.contains(checksum);
  if (complete_keys_.contains(checksum)) {
    complete_keys_.clear();
  }
  lock.unlock();
  LoadedBlob loaded;
  if (is_first_miss) {
    try {
      FetchContext context = fetcher_.get_context().for_fallback(start_time);
      std::vector<RequestedObject> blobs = plan_request(key, directory);
      loaded.was_missed = !blobs.empty() && blobs_->fetch(context, std::move(blobs));
    } catch (const Error& error) {
      // A node that cannot read one blob refuses the whole group, as in an outage.
      if (key == id.get_bytes() || !is_outage(error.get_code())) {
        throw;
      }
    }
    loaded.was_missed |= blobs_->wait_for_fetch(id);
  }
  std::move(remember_miss).Invoke();
  loaded.content = try_read_blob(id);
  if (!loaded.content) {
    FetchContext context = fetcher_.get_context().for_fallback(start_time);
    blobs_->download(context, {{id}}, key == id.get_bytes());
    loaded = {try_read_blob(id), /*was_missed=*/true};
  }
  return loaded;
}

void BlobGroupCache::start_tree(const git::ObjectId& root_tree) {
  const std::scoped_lock lock(mutex_);
  missed_keys_.clear();
  if (root_tree != root_tree_) {
    previous_root_tree_ = std::exchange(root_tree_, root_tree);
  }
}

void BlobGroupCache::clear_caches() {
  layouts_.clear();
  const std::scoped_lock lock(mutex_);
  complete_keys_ = KeySet();
}

std::vector<RequestedObject> BlobGroupCache::list_absent_blobs(
    const BlobGroupKey& key, const BlobGroupDirectory& directory) {
  const uint64_t checksum = compute_checksum(key);
  std::unique_lock lock(mutex_);
  if (complete_keys_.contains(checksum) || missed_keys_.contains(checksum)) {
    return {};
  }
  lock.unlock();
  std::vector<RequestedObject> blobs = plan_request(key, directory);
  if (blobs.empty()) {
    lock.lock();
    remember_key(complete_keys_, checksum);
  }
  return blobs;
}

bool BlobGroupCache::fetch_blobs(std::vector<RequestedObject> blobs,
                                 const std::stop_token& stop_token) {
  FetchContext context = fetcher_.get_context().with_stop_token(stop_token);
  return !blobs.empty() && blobs_->fetch(context, std::move(blobs));
}

uint64_t BlobGroupCache::get_capacity_bytes() const {
  return blobs_->get_capacity_bytes();
}

void BlobGroupCache::refresh_packs() {
  blobs_->refresh_packs();
}

bool BlobGroupCache::has_peers() const {
  return fetcher_.get_context().find_tracker_affinity().has_value();
}

std::vector<RequestedObject> BlobGroupCache::plan_request(const BlobGroupKey& key,
                                                          const BlobGroupDirectory& directory) {
  std::vector<RequestedObject> blobs;
  for (const git::ObjectId& id : wire::split_ids(catalog_.get_algorithm(), key)) {
    blobs.push_back({id});
  }
  blobs_->refresh_packs();
  blobs_->remove_present_blobs(blobs);
  if (!blobs.empty()) {
    choose_bases(blobs, directory);
  }
  return blobs;
}

// Hosts that lack the same blobs mostly have the same bases, so they still share the response.
// The version that was last read may be many syncs old, or another workspace's.
void BlobGroupCache::choose_bases(std::vector<RequestedObject>& blobs,
                                  const BlobGroupDirectory& directory) {
  absl::flat_hash_map<git::ObjectId, RequestedObject*> blobs_by_id;
  for (RequestedObject& blob : blobs) {
    blobs_by_id.emplace(blob.id, &blob);
  }
  const ListingPointer listing = catalog_.get_listing(directory.tree);
  const ListingPointer previous_listing = find_previous_listing(directory.prefix);
  for (const ListedEntry& entry : listing->get_entries()) {
    const auto blob = blobs_by_id.find(entry.id);
    if (blob == blobs_by_id.end()) {
      continue;
    }
    const auto try_base = [&](const git::ObjectId& id) {
      if (!id.is_zero() && id != entry.id && blobs_->is_usable_base(id)) {
        blob->second->base_id = id;
      }
      return blob->second->base_id.has_value();
    };
    const ListedEntry* previous = previous_listing->find(entry.name);
    if (previous == nullptr || !previous->is_blob() || !try_base(previous->id)) {
      try_base(history_.find_read_blob(directory.prefix + std::string(entry.name)));
    }
  }
}

ListingPointer BlobGroupCache::find_previous_listing(std::string_view prefix) {
  std::unique_lock lock(mutex_);
  const git::ObjectId root_tree = previous_root_tree_;
  lock.unlock();
  try {
    return catalog_.get_listing(catalog_.resolve_directory(root_tree, prefix));
  } catch (const Error&) {
    return catalog_.get_listing({});  // Git has removed a local commit.
  }
}

}  // namespace weir::client
