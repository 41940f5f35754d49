// The directories of Git trees, with the sizes of their files.

#pragma once

#include <absl/container/flat_hash_set.h>

#include <shared_mutex>

#include "client/fetch/object_fetcher.h"
#include "client/virtual/state/messages.h"
#include "client/virtual/state/record_file.h"
#include "git/tree.h"
#include "util/lru_cache.h"

namespace weir::client {

struct ListedEntry : git::TreeEntry {
  uint32_t blob_index = 0;  // Of a blob: how many precede it in the tree object.
};

// A parsed tree. It is immutable.
class TreeListing {
 public:
  TreeListing(git::HashAlgorithm algorithm, Bytes content);
  TreeListing(TreeListing&&) = delete;

  // In Git's order, even if the tree object is unsorted.
  const std::vector<ListedEntry>& get_entries() const { return entries_; }
  const ListedEntry* find(std::string_view name) const;
  size_t get_blob_count() const { return blob_count_; }
  size_t get_memory_bytes() const {
    return content_.size() + entries_.size() * sizeof(ListedEntry);
  }

 private:
  const Bytes content_;
  std::vector<ListedEntry> entries_;
  uint32_t blob_count_ = 0;
};

using ListingPointer = std::shared_ptr<const TreeListing>;
// By ListedEntry::blob_index. They come from the server, and are checked when a blob is read.
using BlobSizes = std::vector<uint64_t>;
using SizesPointer = std::shared_ptr<const BlobSizes>;

// Whether `size` stands in for that of the blob `id`, which the cluster lacked when it was asked.
bool is_placeholder_size(const git::ObjectId& id, uint64_t size);

struct ResolvedFile {
  git::ObjectId id;
  git::ObjectId tree;  // Of its directory.
  uint32_t blob_index = 0;
};

// Trees come from the local repository. Sizes are fetched once and kept in a file. A zero id stands
// for the empty tree. Thread-safe.
class TreeCatalog {
 public:
  // The arguments must outlive the catalog.
  TreeCatalog(const ObjectStore& objects, ObjectFetcher& fetcher, StateStorage& storage);

  git::HashAlgorithm get_algorithm() const { return objects_.get_algorithm(); }

  ListingPointer get_listing(const git::ObjectId& tree);
  // For a walk over many trees, which would flush the cache.
  ListingPointer read_listing(const git::ObjectId& tree) const;

  // Returns zero if `tree` has no directory `prefix`, which is empty or ends with a slash.
  git::ObjectId resolve_directory(git::ObjectId tree, std::string_view prefix);
  std::optional<ResolvedFile> resolve_file(git::ObjectId tree, std::string_view path);

  // Returns null if the sizes have not been fetched.
  SizesPointer find_sizes(const git::ObjectId& tree);
  // Fetches the sizes that are absent. It may throw RequestCancelled.
  void fetch_sizes(std::vector<git::ObjectId> trees);
  // The same for every directory of `selection`. It also forgets the sizes of other trees, and
  // empties its caches, once those trees are the majority.
  void fetch_all_sizes(const SelectedTree& selection);
  bool has_surplus_sizes() const;
  // Makes the next mount fetch the sizes of `tree` again. This one keeps them, as the kernel does.
  void discard_saved_sizes(const git::ObjectId& tree);
  // Asks again for the size of one blob. Returns nullopt if the cluster still lacks it.
  std::optional<uint64_t> fetch_blob_size(const git::ObjectId& id);

  // Calls `visit` for each directory of `selection`, with its path and a slash, or with "".
  using DirectoryVisitor =
      absl::FunctionRef<void(const std::string& prefix, const git::ObjectId&, const TreeListing&)>;
  void visit_directories(const SelectedTree& selection, DirectoryVisitor visit) const;

 private:
  void fetch_absent_sizes(std::vector<git::ObjectId> trees);
  // Returns the number of trees from the start of `trees` that the server has answered for.
  size_t request_sizes(std::span<const git::ObjectId> trees);
  // Returns false unless the repository has every blob of `tree`.
  bool try_store_local_sizes(const git::ObjectId& tree);
  // For a tree that only the local repository has.
  BlobSizes collect_sizes(const git::ObjectId& tree);
  // The size is negative for a blob that the cluster lacks.
  std::vector<int64_t> request_blob_sizes(const std::vector<git::ObjectId>& ids);
  void store_sizes(const std::vector<std::pair<git::ObjectId, BlobSizes>>& trees);
  // The caller holds `mutex_`.
  void save_all_sizes();
  void load_record(ByteView record);

  const ObjectStore& objects_;
  ObjectFetcher& fetcher_;
  LruCache<git::ObjectId, TreeListing> listings_;
  LruCache<git::ObjectId, BlobSizes> decoded_sizes_;

  std::mutex bulk_fetch_mutex_;  // Keeps large fetches from asking for the same trees.
  mutable std::shared_mutex mutex_;
  absl::flat_hash_map<git::ObjectId, Bytes> encoded_sizes_;
  // The server lacked one of their blobs. A push may bring it back, so their sizes are not saved.
  // Nor are they if one of them may be wrong.
  absl::flat_hash_set<git::ObjectId> incomplete_trees_;
  size_t used_tree_count_ = 0;  // As of the last fetch_all_sizes(), or at least.
  RecordFile sizes_file_;
};

}  // namespace weir::client
