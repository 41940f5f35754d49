#include "client/cache/eviction.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "client/store/pack.h"
#include "client/store/staged_file.h"

namespace weir::client {
namespace {

// A slice, or a pack with its companion files.
struct CacheEntry {
  std::pair<int64_t, int64_t> last_use_time;  // The newest mtime: seconds and nanoseconds.
  uint64_t byte_count = 0;
  Path path;  // Without an extension.
};

void add_entries(const Path& directory, std::vector<CacheEntry>& entries) {
  std::ranges::for_each(list_stale_staged_files(directory), remove_file);
  std::map<Path, CacheEntry> by_path;
  for (Path path : list_directory(directory)) {
    struct stat status{};
    if (::stat(path.c_str(), &status) == 0) {
      CacheEntry& entry = by_path[path.replace_extension()];
      entry.path = path;
      entry.byte_count += status.st_size;
      entry.last_use_time =
          std::max(entry.last_use_time, {status.st_mtim.tv_sec, status.st_mtim.tv_nsec});
    }
  }
  for (auto& [path, entry] : by_path) {
    entries.push_back(std::move(entry));
  }
}

}  // namespace

void evict_least_recently_used(const Path& user_directory, uint64_t max_bytes) noexcept {
  try {
    std::vector<CacheEntry> entries;
    for (const Path& repository : list_directory(user_directory)) {
      add_entries(repository / "slices", entries);
      add_entries(repository / "pack", entries);
    }
    std::ranges::sort(entries, std::greater(), &CacheEntry::last_use_time);
    uint64_t kept_bytes = 0;
    for (const CacheEntry& entry : entries) {
      kept_bytes += entry.byte_count;
      if (kept_bytes > max_bytes) {
        remove_pack_files(entry.path);
        remove_file(entry.path);
      }
    }
  } catch (const std::exception&) {
    return;  // The next command that adds a file tries again.
  }
}

}  // namespace weir::client
