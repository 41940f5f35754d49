#pragma once

#include "client/virtual/content/blob_reader.h"

namespace weir::client {

// A wrong size gives corruption, or a refused manifest if a small blob is stated to be large.
inline bool may_have_wrong_size(const MountedBlob& blob, ErrorCode code) {
  return code == ErrorCode::corruption ||
         (blob.size >= wire::kLargeBlobBytes &&
          (code == ErrorCode::not_found || code == ErrorCode::invalid_input));
}

// The Git objects that a mount shows. It is the tree's only way to the repository and the network.
// A zero id stands for the empty tree. Thread-safe.
class TreeSource {
 public:
  virtual ~TreeSource() = default;

  // These two never use the network. The second returns null until the sizes have been fetched.
  virtual ListingPointer get_listing(const git::ObjectId& tree) = 0;
  virtual SizesPointer find_sizes(const git::ObjectId& tree) = 0;

  // These two may wait for the network, so the tree calls them without its mutex.
  virtual void fetch_sizes(const git::ObjectId& tree) = 0;
  // Returns verified bytes, fewer than `size` only at the end of the blob.
  virtual Bytes read_range(const MountedBlob& blob, uint64_t offset, size_t size) = 0;

  // For a blob with a placeholder or a wrong size. Returns nullopt while the cluster lacks it. It
  // may wait for the network.
  virtual std::optional<uint64_t> fetch_blob_size(const git::ObjectId& /*blob*/) {
    return std::nullopt;
  }

  // Notes the use of a file whose content the kernel may have cached.
  virtual void record_cached_read(const MountedBlob& /*blob*/) {}
};

// The TreeSource of a mount process. The arguments must outlive it.
class RepositoryTreeSource final : public TreeSource {
 public:
  RepositoryTreeSource(TreeCatalog& catalog, MountedBlobReader& blobs)
      : catalog_(catalog), blobs_(blobs) {}

  ListingPointer get_listing(const git::ObjectId& tree) override {
    return catalog_.get_listing(tree);
  }
  SizesPointer find_sizes(const git::ObjectId& tree) override { return catalog_.find_sizes(tree); }
  void fetch_sizes(const git::ObjectId& tree) override { catalog_.fetch_sizes({tree}); }
  Bytes read_range(const MountedBlob& blob, uint64_t offset, size_t size) override {
    try {
      return blobs_.read_range(blob, offset, size);
    } catch (const Error& error) {
      if (may_have_wrong_size(blob, error.get_code()) && !blob.enclosing_trees.empty()) {
        catalog_.discard_saved_sizes(blob.enclosing_trees.front());
      }
      throw;
    }
  }
  std::optional<uint64_t> fetch_blob_size(const git::ObjectId& blob) override {
    return catalog_.fetch_blob_size(blob);
  }
  void record_cached_read(const MountedBlob& blob) override { blobs_.record_cached_read(blob); }

 private:
  TreeCatalog& catalog_;
  MountedBlobReader& blobs_;
};

}  // namespace weir::client
