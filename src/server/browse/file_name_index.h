#pragma once

#include "server/browse/page.h"
#include "util/lru_cache.h"

namespace weir::server {

// Finds files by name. It caches the names of each directory under its tree's id, so a search of a
// new commit reads only the trees that have changed (journal/web-interface.md). Thread-safe.
class FileNameIndex {
 public:
  // The files whose names contain the part of `query` after its last slash, in the directories
  // whose paths contain the part before it. ASCII letters match in either case. They are in Git's
  // order within a directory, and before those of its subdirectories.
  nlohmann::json list_file_page(const RevisionReader& revision, std::string_view query,
                                const PageRequest& page);

 private:
  static constexpr uint64_t kCacheBytes = 256 * kMebibyte;

  struct DirectoryNames {
    Bytes folded_file_names;                                            // Each ends in a NUL.
    std::vector<std::pair<std::string, git::ObjectId>> subdirectories;  // Each name ends in '/'.
  };
  class Search;

  std::shared_ptr<const DirectoryNames> load_names(const git::ObjectSource& objects,
                                                   const git::ObjectId& tree);

  LruCache<git::ObjectId, DirectoryNames> cache_{kCacheBytes};
};

}  // namespace weir::server
