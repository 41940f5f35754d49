#include "client/host_store/eviction.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "client/store/staged_file.h"
#include "util/error.h"

namespace weir::client {
namespace {

constexpr uint64_t kMaxFileCount = 200'000;
// Eviction frees this part of the bound too, so that the next scan is that many bytes away.
constexpr uint64_t kSlackDivisor = 8;

// The files with one stem, such as a pack and its index, which are evicted together.
struct FileGroup {
  std::pair<int64_t, int64_t> last_use_time;  // The newest mtime: seconds and nanoseconds.
  uint64_t charged_bytes = 0;
  std::vector<Path> paths;
};

void add_file_groups(const Path& directory, uint64_t max_bytes, std::vector<FileGroup>& groups) {
  std::ranges::for_each(list_stale_staged_files(directory), remove_file);
  std::map<Path, FileGroup> by_stem;
  for (const Path& path : list_directory(directory)) {
    struct stat status{};
    if (::lstat(path.c_str(), &status) != 0) {
      continue;
    }
    if (S_ISDIR(status.st_mode)) {
      add_file_groups(path, max_bytes, groups);
    } else {
      FileGroup& group = by_stem[path.stem()];
      group.paths.push_back(path);
      const uint64_t size = std::min<uint64_t>(status.st_size, status.st_blocks * S_BLKSIZE);
      group.charged_bytes += get_charged_bytes(status.st_nlink > 1 ? 0 : size, max_bytes);
      // These may be a workspace's files too, so the store never sets their times.
      if (path.extension() != ".pack" && path.extension() != ".idx") {
        group.last_use_time =
            std::max(group.last_use_time, {status.st_mtim.tv_sec, status.st_mtim.tv_nsec});
      }
    }
  }
  for (auto& [stem, group] : by_stem) {
    groups.push_back(std::move(group));
  }
}

void evict_least_recently_used(const Path& user_directory, uint64_t max_bytes) {
  std::vector<FileGroup> groups;
  for (const Path& path : list_directory(user_directory)) {
    if (is_directory(path)) {
      add_file_groups(path, max_bytes, groups);
    }
  }
  std::ranges::sort(groups, std::greater(), &FileGroup::last_use_time);
  uint64_t kept_bytes = 0;
  for (const FileGroup& group : groups) {
    if (kept_bytes + group.charged_bytes <= max_bytes - (max_bytes / kSlackDivisor)) {
      kept_bytes += group.charged_bytes;
    } else {
      std::ranges::for_each(group.paths, remove_file);
    }
  }
}

}  // namespace

uint64_t get_charged_bytes(uint64_t file_size, uint64_t max_bytes) {
  return std::max(file_size, max_bytes / kMaxFileCount);
}

void report_added_bytes(const Path& user_directory, uint64_t added_bytes,
                        uint64_t max_bytes) noexcept {
  try {
    const Path path = user_directory / "added-bytes";
    uint64_t total_bytes = 0;
    {
      const File lock = lock_directory(user_directory, LOCK_EX);
      const File file = File::open(path, O_RDWR | O_CREAT);
      if (!absl::SimpleAtoi(read_file(path), &total_bytes)) {
        total_bytes = max_bytes;
      }
      total_bytes += added_bytes;
      const bool is_scan_due = total_bytes >= max_bytes / kSlackDivisor;
      file.write_at(0, fmt::format("{:020}", is_scan_due ? 0 : total_bytes));
      if (!is_scan_due) {
        return;
      }
    }
    evict_least_recently_used(user_directory, max_bytes);
  } catch (const std::exception&) {
    return;  // The next command that adds a file tries again.
  }
}

}  // namespace weir::client
