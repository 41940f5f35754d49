#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/fetch/blob_fetch.h"

namespace weir::client {

// Working-tree files of large blobs that are written during the download, which saves a second
// pass over the content. A file has no name until it is linked, so a failure or a kill leaves
// nothing behind. Thread-safe.
class UnnamedFiles {
 public:
  // Returns a stream into a new file on the file system of `directory`, with the permissions `mode`
  // of open(2). Returns null if too many files are open or the file system cannot make one.
  std::unique_ptr<BlobStream> open_stream(const Path& directory, const git::ObjectId& id,
                                          mode_t mode);

  // Gives the committed file of `id` and `mode` the unused `name` in the open directory, and
  // returns it. Returns nullopt if there is no such file or it cannot be linked there.
  std::optional<File> try_link(const git::ObjectId& id, mode_t mode, int directory_descriptor,
                               const char* name);

 private:
  class Stream;
  using Key = std::pair<git::ObjectId, mode_t>;

  std::mutex mutex_;
  absl::flat_hash_map<Key, File> files_;
};

}  // namespace weir::client
