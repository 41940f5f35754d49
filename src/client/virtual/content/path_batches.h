#pragma once

#include <deque>

#include "client/virtual/content/blob_group_cache.h"

namespace weir::client {

// Turns a list of paths into a few requests for the blobs that the host lacks, in the order of the
// list. A group comes whole if the list has half of its files, since the job has probably changed
// since the list was made. It stops at what the host can keep. Not thread-safe.
class PathBatches {
 public:
  // The arguments must outlive it. Paths that are no files of the mounted `root_tree` are ignored.
  PathBatches(TreeCatalog& catalog, BlobGroupCache& groups, const git::ObjectId& root_tree,
              const std::vector<std::string>& paths);

  // Returns the small blobs of one request, and none at the end.
  std::vector<RequestedObject> take_batch();
  // It is complete once take_batch() has ended.
  const std::vector<git::ObjectId>& get_large_blobs() const { return large_blobs_; }

 private:
  struct ListedDirectory {
    std::string_view prefix;
    std::vector<std::string_view> names;
  };
  struct PendingPart {
    std::vector<RequestedObject> blobs;
    uint64_t content_bytes = 0;  // An estimate.
  };

  void add_directory(const ListedDirectory& directory);
  bool try_reserve(uint64_t byte_count);

  TreeCatalog& catalog_;
  BlobGroupCache& groups_;
  const git::ObjectId root_tree_;
  const bool has_peers_;
  uint64_t free_bytes_;
  std::deque<ListedDirectory> directories_;
  std::deque<PendingPart> parts_;
  std::vector<git::ObjectId> large_blobs_;
};

}  // namespace weir::client
