#include "client/fetch/blob_cache.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "git/delta.h"
#include "git/hasher.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

constexpr uint64_t kBaseCacheBytes = 16 * kMebibyte;
constexpr uint64_t kMemoryBytes = 48 * kMebibyte;
// A smaller store may evict a group before its blobs are read.
constexpr uint64_t kMinSufficientStoreBytes = 2 * kMemoryBytes;
// A type and a size, and the id of a delta's base.
constexpr size_t kMaxEntryHeaderBytes = 64;

// Returns how many of `blobs` the response answers. It has a record for each of the first ones.
size_t count_answers(ByteView response, std::span<const wire::RequestedObject> blobs) {
  size_t count = 0;
  wire::RecordReader reader(response);
  while (const std::optional<wire::Record> record = reader.read_next()) {
    if (count == blobs.size() || record->id != blobs[count++].id) {
      throw Error(ErrorCode::corruption, "the response has the unrequested object {}", record->id);
    }
  }
  if (count == 0) {
    throw Error(ErrorCode::corruption, "the response lacks the requested object {}",
                blobs.front().id);
  }
  return count;
}

}  // namespace

BlobCache::BlobCache(const ObjectStore& objects, HostStore* host_store)
    : objects_(objects),
      host_store_(host_store),
      pack_reader_(objects.get_algorithm(), kBaseCacheBytes),
      memory_entries_(kMemoryBytes, /*shard_count=*/1) {}

void BlobCache::remove_present_blobs(std::vector<wire::RequestedObject>& blobs) const {
  std::erase_if(blobs, [&](const wire::RequestedObject& blob) {
    return is_within_depth(blob.id, kMaxDeltaDepth);
  });
}

bool BlobCache::is_usable_base(const git::ObjectId& id) const {
  return is_within_depth(id, kMaxDeltaDepth - 1);
}

uint64_t BlobCache::get_capacity_bytes() const {
  return host_store_ == nullptr
             ? kMemoryBytes
             : std::max(kMemoryBytes, host_store_->get_directory().get_options().max_bytes / 2);
}

void BlobCache::refresh_packs() {
  const std::scoped_lock refresh_lock(refresh_mutex_);
  if (host_store_ != nullptr && host_store_->get_packs().check_for_change(pack_changes_)) {
    auto packs =
        std::make_shared<const PackList>(host_store_->get_packs().open_other_packs(objects_));
    const std::scoped_lock lock(mutex_);
    store_packs_.swap(packs);
  }
}

bool BlobCache::fetch(FetchContext& context, std::vector<wire::RequestedObject> blobs) {
  std::vector<git::ObjectId> ids;
  std::promise<void> result;  // It is set after the ids are released.
  std::unique_lock lock(mutex_);
  const std::shared_future<void> future = result.get_future().share();
  std::erase_if(blobs, [&](const wire::RequestedObject& blob) {
    return !running_fetches_.try_emplace(blob.id, future).second;
  });
  lock.unlock();
  std::ranges::transform(blobs, std::back_inserter(ids), &wire::RequestedObject::id);
  try {
    const absl::Cleanup release_ids = [&] {
      const std::scoped_lock release_lock(mutex_);
      std::ranges::for_each(ids, [&](const git::ObjectId& id) { running_fetches_.erase(id); });
    };
    const std::optional<File> download_lock =
        host_store_ != nullptr && !ids.empty()
            ? host_store_->get_locks().lock_ids(ids, kReadTimeouts, context.remote.get_stop_token())
            : std::nullopt;
    refresh_packs();
    remove_present_blobs(blobs);
    download(context, blobs, /*is_shared=*/true);
  } catch (const std::exception&) {
    if (context.remote.get_stop_token().stop_requested()) {
      result.set_value();
    } else {
      result.set_exception(std::current_exception());
    }
    throw;
  }
  result.set_value();
  return !blobs.empty();
}

bool BlobCache::wait_for_fetch(const git::ObjectId& id) const {
  std::unique_lock lock(mutex_);
  const auto running = running_fetches_.find(id);
  if (running == running_fetches_.end()) {
    return false;
  }
  const std::shared_future<void> result = running->second;
  lock.unlock();
  result.get();
  return true;
}

void BlobCache::download(FetchContext& context, std::vector<wire::RequestedObject> blobs,
                         bool is_shared) {
  wire::ObjectsRequest request{objects_.get_algorithm(), std::move(blobs)};
  for (Bytes response; !request.objects.empty();) {
    const Bytes body = request.encode();
    size_t count = 0;
    context.download({.endpoint = std::string(wire::kObjectsEndpoint),
                      .body = body,
                      .affinity = compute_checksum(request.objects.front().id.get_bytes()),
                      .prefers_current_node = true},
                     is_shared, response,
                     [&](ByteView records) { count = count_answers(records, request.objects); });
    add_records(response);
    request.objects.erase(request.objects.begin(),
                          request.objects.begin() + static_cast<ptrdiff_t>(count));
  }
}

std::optional<BlobCache::Blob> BlobCache::try_read(const git::ObjectId& id, size_t max_depth) {
  const auto try_source = [&](absl::FunctionRef<std::optional<Blob>()> read) {
    try {
      std::optional<Blob> blob = read();
      if (blob &&
          git::hash_object(id.get_algorithm(), git::ObjectType::blob, blob->content) == id) {
        return blob;
      }
    } catch (const Error&) {
      return std::optional<Blob>();
    }
    return std::optional<Blob>();
  };
  std::optional<Blob> blob = try_source([&] { return read_from_groups(id, max_depth); });
  return blob ? std::move(blob) : try_source([&] { return read_from_packs(id); });
}

std::optional<BlobCache::Blob> BlobCache::read_from_groups(const git::ObjectId& id,
                                                           size_t max_depth) {
  std::optional<Bytes> entry = read_entry(id, SIZE_MAX);
  if (!entry) {
    return std::nullopt;
  }
  const git::EntryHeader header = git::parse_entry_header(id.get_algorithm(), *entry);
  if (header.inflated_size >= wire::kLargeBlobBytes) {
    return std::nullopt;
  }
  size_t stream_size = 0;
  Bytes inflated = git::inflate_bytes(ByteView(*entry).substr(header.encoded_size),
                                      header.inflated_size, &stream_size);
  if (header.type == git::EntryType::blob) {
    entry->resize(header.encoded_size + stream_size);
    return Blob{std::move(inflated), std::move(*entry)};
  }
  const bool is_usable_delta = header.type == git::EntryType::ref_delta && max_depth > 0 &&
                               git::parse_delta_sizes(inflated).result_size < wire::kLargeBlobBytes;
  const std::optional<Blob> base =
      is_usable_delta ? try_read(header.base_id, max_depth - 1) : std::nullopt;
  return base ? std::optional(Blob{git::apply_delta(base->content, inflated)}) : std::nullopt;
}

std::optional<BlobCache::Blob> BlobCache::read_from_packs(const git::ObjectId& id) {
  if (objects_.contains(id)) {
    return Blob{objects_.read(id, git::ObjectType::blob)};
  }
  if (const std::optional<PackedLocation> location = find_in_store_packs(id)) {
    return Blob{pack_reader_.read_object(*location->pack, location->offset).data};
  }
  return std::nullopt;
}

bool BlobCache::is_within_depth(const git::ObjectId& id, size_t max_depth) const {
  try {
    if (const std::optional<Bytes> entry = read_entry(id, kMaxEntryHeaderBytes)) {
      const git::EntryHeader header = git::parse_entry_header(id.get_algorithm(), *entry);
      if (!header.is_delta() || (max_depth > 0 && is_within_depth(header.base_id, max_depth - 1))) {
        return true;
      }
    }
    return objects_.contains(id) || find_in_store_packs(id);
  } catch (const Error&) {
    return false;
  }
}

std::optional<Bytes> BlobCache::read_entry(const git::ObjectId& id, size_t max_size) const {
  if (const std::shared_ptr<const Bytes> entry = memory_entries_.find(id)) {
    return entry->substr(0, max_size);
  }
  return host_store_ != nullptr ? host_store_->get_blob_groups().read_entry(id, max_size)
                                : std::nullopt;
}

std::optional<PackedLocation> BlobCache::find_in_store_packs(const git::ObjectId& id) const {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const PackList> packs = store_packs_;
  lock.unlock();
  const auto hit = find_in_packs(*packs, id);
  if (!hit) {
    return std::nullopt;
  }
  const PackPointer& pack = (*packs)[hit->first];
  return PackedLocation{pack, pack->get_index().get_offset(hit->second)};
}

void BlobCache::add_records(ByteView records) {
  const bool is_stored =
      host_store_ != nullptr && host_store_->get_blob_groups().add_group(records) &&
      host_store_->get_directory().get_options().max_bytes >= kMinSufficientStoreBytes;
  wire::RecordReader reader(records);
  while (const std::optional<wire::Record> record = reader.read_next()) {
    if (is_stored) {
      memory_entries_.erase(record->id);
    } else if (record->kind == wire::RecordKind::entry) {
      memory_entries_.insert(record->id, std::make_shared<const Bytes>(record->entry),
                             record->entry.size());
    }
  }
}

}  // namespace weir::client
