// Small blobs reach a mount in groups: runs of the files of one directory, as the server sends
// them.
//
// A group follows from its tree alone, so every workspace and host asks for the same ones and they
// can share them. A request leaves out the blobs that the host has, in whatever group or pack, and
// names the previous version of each other blob as a delta base.

#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/virtual/content/read_history.h"
#include "client/virtual/content/tree_catalog.h"

namespace weir::client {

class BlobCache;

// The ids of a group's blobs, one after the other.
using BlobGroupKey = Bytes;

struct BlobGroupLayout {
  struct Part {
    BlobGroupKey key;
    uint64_t content_bytes = 0;
    bool is_single_blob = false;  // The blob is too large to travel with others.
  };

  std::vector<Part> parts;
  absl::flat_hash_map<git::ObjectId, uint32_t> part_indexes;
};

// The directory of a group.
struct BlobGroupDirectory {
  git::ObjectId tree;
  std::string prefix;
};

struct LoadedBlob {
  std::optional<Bytes> content;  // Verified.
  bool was_missed = false;       // Whether the caller has waited for the network.
};

// Thread-safe.
class BlobGroupCache {
 public:
  // The references must outlive it. Without `joins_blobs`, each blob is a group of its own.
  BlobGroupCache(const ObjectStore& objects, ObjectFetcher& fetcher, TreeCatalog& catalog,
                 const ReadHistory& history, bool joins_blobs);
  ~BlobGroupCache();

  // Returns null if the sizes of `tree` have not been fetched. Large blobs are in no group.
  std::shared_ptr<const BlobGroupLayout> find_layout(const git::ObjectId& tree);
  // The group of `blob` in the directory `tree`, or one of its own if that lacks it.
  BlobGroupKey find_key(const git::ObjectId& tree, const git::ObjectId& blob);

  // Returns verified content if this host has it.
  std::optional<Bytes> try_read_blob(const git::ObjectId& id);
  // Downloads the blob `id`. The rest of its group `key` comes with it only at the first miss
  // since start_tree(), so a store that cannot hold the working set costs one more copy at most.
  // The result has no content if the response lacks the blob or has wrong bytes.
  LoadedBlob load_blob(const git::ObjectId& id, const BlobGroupKey& key,
                       const BlobGroupDirectory& directory);
  // Call it after each sync. The files of the previous root become delta bases.
  void start_tree(const git::ObjectId& root_tree);
  // Frees what it has remembered of earlier trees, and of the present one.
  void clear_caches();

  // For a prefetch: returns the blobs of `key` that this host lacks, with their delta bases.
  std::vector<RequestedObject> list_absent_blobs(const BlobGroupKey& key,
                                                 const BlobGroupDirectory& directory);
  // As BlobCache::fetch().
  bool fetch_blobs(std::vector<RequestedObject> blobs, const std::stop_token& stop_token);
  // As BlobCache's.
  uint64_t get_capacity_bytes() const;
  void refresh_packs();
  // Hosts serve each other only equal requests: those for what they lack of one group.
  bool has_peers() const;

 private:
  using KeySet = absl::flat_hash_set<uint64_t>;  // Of checksums.

  std::vector<RequestedObject> plan_request(const BlobGroupKey& key,
                                            const BlobGroupDirectory& directory);
  void choose_bases(std::vector<RequestedObject>& blobs, const BlobGroupDirectory& directory);
  ListingPointer find_previous_listing(std::string_view prefix);

  ObjectFetcher& fetcher_;
  TreeCatalog& catalog_;
  const ReadHistory& history_;
  const bool joins_blobs_;
  const std::unique_ptr<BlobCache> blobs_;
  LruCache<git::ObjectId, BlobGroupLayout> layouts_;

  std::mutex mutex_;
  git::ObjectId root_tree_;
  git::ObjectId previous_root_tree_;
  KeySet missed_keys_;
  KeySet complete_keys_;  // Saves the prefetch its lookups, until a read shows an eviction.
};

}  // namespace weir::client
