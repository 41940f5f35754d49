// Small blobs reach a mount in bundles: runs of the files of one directory, as the server sends
// them.
//
// A bundle follows from its tree alone, so every workspace and host asks for the same ones and they
// can share them. A request leaves out the blobs that the host has, in whatever bundle or pack, and
// names the previous version of each other blob as a delta base.

#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/virtual/content/tree_catalog.h"
#include "util/single_flight.h"

namespace weir::client {

class BlobCache;

// The ids of a bundle's blobs, one after the other.
using BundleKey = Bytes;

struct BundleLayout {
  struct Part {
    BundleKey key;
    uint64_t content_bytes = 0;
    bool is_single_blob = false;  // The blob is too large to travel with others.
  };

  std::vector<Part> parts;
  absl::flat_hash_map<git::ObjectId, uint32_t> part_indexes;
};

// The directory of a bundle. With a zero id, no delta is requested.
struct DirectoryVersions {
  git::ObjectId tree;
  git::ObjectId previous_tree;
};

struct LoadedBlob {
  std::optional<Bytes> content;                 // Verified.
  std::optional<Clock::duration> network_time;  // Unset if the host had the blob.
};

// Thread-safe.
class BundleCache {
 public:
  // The references must outlive it. Without `joins_blobs`, each blob is a bundle of its own.
  BundleCache(const ObjectStore& objects, ObjectFetcher& fetcher, TreeCatalog& catalog,
              bool joins_blobs);
  ~BundleCache();

  // Returns null if the sizes of `tree` have not been fetched. Large blobs are in no bundle.
  std::shared_ptr<const BundleLayout> find_layout(const git::ObjectId& tree);
  // The bundle of `blob` in the directory `tree`, or one of its own if that lacks it.
  BundleKey find_key(const git::ObjectId& tree, const git::ObjectId& blob);

  // Returns verified content if this host has it.
  std::optional<Bytes> try_read_blob(const git::ObjectId& id);
  // Downloads the blob `id`. The rest of its bundle `key` comes with it only at the first miss
  // since forget_misses(), so a store that cannot hold the working set costs one more copy at most.
  // The result has no content if the response lacks the blob or has wrong bytes.
  LoadedBlob load_blob(const git::ObjectId& id, const BundleKey& key,
                       const DirectoryVersions& directory);
  void forget_misses();

  bool needs_prefetch(const BundleKey& key);
  // Downloads the blobs of `key` that this host lacks. Returns how long the network took, if it was
  // needed.
  std::optional<Clock::duration> fetch_bundle(const BundleKey& key,
                                              const DirectoryVersions& directory,
                                              const std::stop_token& stop_token);
  // As BlobCache::refresh_packs(), once a second at most.
  void refresh_packs();

 private:
  using KeySet = absl::flat_hash_set<uint64_t>;  // Of checksums.

  std::vector<wire::RequestedObject> choose_bases(const std::vector<git::ObjectId>& ids,
                                                  const DirectoryVersions& directory);

  ObjectFetcher& fetcher_;
  TreeCatalog& catalog_;
  const bool joins_blobs_;
  const std::unique_ptr<BlobCache> blobs_;
  LruCache<git::ObjectId, BundleLayout> layouts_;
  SingleFlight<BundleKey, std::optional<Clock::duration>> fetches_;

  std::mutex mutex_;
  KeySet missed_keys_;
  KeySet complete_keys_;  // Saves the prefetch its lookups, until a read shows an eviction.

  std::mutex listing_mutex_;
  Deadline next_listing_time_;
};

}  // namespace weir::client
