#pragma once

#include "server/browse/page.h"
#include "util/lru_cache.h"

namespace weir::server {

// Finds files by name. It caches the names of each subtree under its id, so a search of a new
// commit reads only the subtrees that have changed (journal/web-interface.md). Thread-safe.
class FileNameIndex {
 public:
  // The files whose names contain the part of `query` after its last slash, in the directories
  // whose paths contain the part before it. ASCII letters match in either case. They are in Git's
  // order within a directory, and before those of its subdirectories.
  nlohmann::json list_file_page(const RevisionReader& revision, std::string_view query,
                                const PageRequest& page);

 private:
  static constexpr uint64_t kCacheBytes = 256 * kMebibyte;

  struct NamedTree {
    std::string path;  // Relative to the block's root. It ends in '/', unless it is empty.
    git::ObjectId id;
    size_t names_end = 0;  // The offset in `folded_file_names` after its own files.
  };

  // The file names of a whole small subtree, or only of the root of a large one.
  struct NameBlock {
    void append_block(std::string_view path, const NameBlock& block);

    Bytes folded_file_names;                // Each ends in a NUL.
    std::vector<NamedTree> directories;     // Those with these names, in the order of a search.
    std::vector<NamedTree> other_subtrees;  // They have blocks of their own.
    uint64_t size_bytes = 0;
  };

  class BlockLoader;
  class Search;

  LruCache<git::ObjectId, NameBlock> cache_{kCacheBytes};
};

}  // namespace weir::server
