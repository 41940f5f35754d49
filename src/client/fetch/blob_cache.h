#pragma once

#include <future>

#include "client/host_store/host_store.h"
#include "client/sources/fetch_context.h"
#include "client/store/pack_reader.h"
#include "wire/records.h"

namespace weir::client {

// Small blobs by id, from wherever this host has them: the local repository, or the host store's
// groups and packs. What it downloads goes to the host store and not to the repository, and to a
// bounded memory if the store is off, small or full. Thread-safe.
class BlobCache {
 public:
  struct Blob {
    Bytes content;
    Bytes whole_entry;  // Its pack entry, if a group has it as one that is no delta.
  };

  // The arguments must outlive it. `host_store` may be null.
  BlobCache(const ObjectStore& objects, HostStore* host_store);

  // Returns verified content, without the network. A damaged copy counts as absent.
  std::optional<Blob> try_read(const git::ObjectId& id) { return try_read(id, kMaxDeltaDepth); }
  // These two read no content, so try_read() may still fail.
  void remove_present_blobs(std::vector<wire::RequestedObject>& blobs) const;
  bool is_usable_base(const git::ObjectId& id) const;
  // How many bytes of downloads it can keep.
  uint64_t get_capacity_bytes() const;

  // Finds the packs that other workspaces have added to the host store, and unmaps evicted ones.
  void refresh_packs();

  // As download(), for those of `blobs` that this host lacks and that no other thread fetches. It
  // takes turns with other processes. Returns whether it made a request.
  bool fetch(FetchContext& context, std::vector<wire::RequestedObject> blobs);
  // Waits for the fetch() that has `id`, if any, and throws its error unless it was cancelled.
  // Returns whether there was one.
  bool wait_for_fetch(const git::ObjectId& id) const;
  // Makes one request for `blobs`, whose base ids pass is_usable_base(), unless the response is
  // cut at the server's size target. Blobs that the remote lacks are left out. `is_shared` is
  // that of FetchContext::download().
  void download(FetchContext& context, std::vector<wire::RequestedObject> blobs, bool is_shared);

 private:
  // Each delta of a chain is one more read and one more pass over the content.
  static constexpr size_t kMaxDeltaDepth = 6;

  std::optional<Blob> try_read(const git::ObjectId& id, size_t max_depth);
  // These return unverified content, and throw for malformed data.
  std::optional<Blob> read_from_groups(const git::ObjectId& id, size_t max_depth);
  std::optional<Blob> read_from_packs(const git::ObjectId& id);

  bool is_within_depth(const git::ObjectId& id, size_t max_depth) const;
  std::optional<Bytes> read_entry(const git::ObjectId& id, size_t max_size) const;
  std::optional<PackedLocation> find_in_store_packs(const git::ObjectId& id) const;
  void add_records(ByteView records);

  const ObjectStore& objects_;
  HostStore* const host_store_;
  PackReader pack_reader_;
  mutable LruCache<git::ObjectId, Bytes> memory_entries_;

  mutable std::mutex mutex_;
  std::shared_ptr<const PackList> store_packs_ = std::make_shared<const PackList>();
  absl::flat_hash_map<git::ObjectId, std::shared_future<void>> running_fetches_;

  std::mutex refresh_mutex_;  // Taken before `mutex_`.
  ChangeDetector pack_changes_;
};

}  // namespace weir::client
