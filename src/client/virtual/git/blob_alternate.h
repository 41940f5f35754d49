// Makes stock Git believe that it has the blobs of the mounted tree.
//
// Before Git writes a tree, as in every commit, checkout or stash, it fetches each blob of the
// index that it lacks. No setting turns that off. So the repository has an alternate, in which each
// such blob is a loose object whose content is fetched only if it is read.
//
// A blob that the repository itself has is never shown so: `git gc` drops what an alternate has.
//
// Git finds an object in a pack several times faster, so the same blobs also form a pack. It has
// those of the repository too, and so is only for commands that drop no objects.

#pragma once

#include "client/virtual/git/blob_table.h"
#include "client/virtual/tree/node_table.h"

namespace weir::client {

struct AlternateFile {
  uint64_t size = 0;
  // The range is inside the file. Thread-safe.
  std::function<Bytes(uint64_t offset, size_t size)> read_range;
};

// Thread-safe.
class BlobAlternate {
 public:
  // The arguments must outlive it.
  BlobAlternate(const ObjectStore& objects, TreeCatalog& catalog, NodeTable& nodes,
                MountedBlobReader& blobs)
      : objects_(objects), catalog_(catalog), nodes_(nodes), blobs_(blobs) {}

  std::optional<AlternateFile> find_loose_object(const git::ObjectId& id);
  // It includes those that the repository has, since Git uses it only as proof of existence.
  std::vector<git::ObjectId> list_blobs(uint8_t first_byte);

  std::optional<std::string> find_pack_index_name();
  std::optional<AlternateFile> find_pack_file(std::string_view name);

  // Frees the table of blobs unless it was used since the last call.
  void release_if_idle();

 private:
  // Builds the table on first use after a sync. Returns it with the checkout's generation.
  std::pair<uint64_t, std::shared_ptr<const BlobTable>> get_table();

  const ObjectStore& objects_;
  TreeCatalog& catalog_;
  NodeTable& nodes_;
  MountedBlobReader& blobs_;
  std::mutex mutex_;
  uint64_t generation_ = 0;
  std::shared_ptr<const BlobTable> table_;
  bool was_used_ = false;
};

}  // namespace weir::client
