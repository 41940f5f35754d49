#include "client/host_store/eviction.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "client/store/staged_file.h"
#include "util/error.h"

namespace weir::client {
namespace {

constexpr char kCounterFileName[] = "added-bytes";
constexpr size_t kCounterDigitCount = 20;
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

uint64_t read_added_bytes(const Path& user_directory, uint64_t default_bytes) {
  uint64_t byte_count = 0;
  const Bytes text = read_file_if_exists(user_directory / kCounterFileName).value_or("");
  return absl::SimpleAtoi(text, &byte_count) ? byte_count : default_bytes;
}

void evict_least_recently_used(const Path& user_directory, uint64_t max_bytes) {
  std::vector<FileGroup> groups;
  for (const Path& path : list_directory(user_directory)) {
    if (is_directory(path)) {
      add_file_groups(path, max_bytes, groups);
    }
  }
  std::ranges::sort(groups, std::greater(), &FileGroup::last_use_time);
  uint64_t usable_bytes = space(user_directory).available;
  for (const FileGroup& group : groups) {
    usable_bytes += group.charged_bytes;
  }
  max_bytes = std::min(max_bytes, usable_bytes);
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

void report_added_bytes(const Path& user_directory, uint64_t added_bytes, uint64_t max_bytes,
                        EvictionTrigger trigger) noexcept {
  try {
    {
      const File lock = lock_directory(user_directory, LOCK_EX);
      const File file = File::open(user_directory / kCounterFileName, O_RDWR | O_CREAT);
      const uint64_t total_bytes = read_added_bytes(user_directory, max_bytes) + added_bytes;
      const bool is_scan_due = total_bytes >= max_bytes / static_cast<uint64_t>(trigger);
      // On a full file system it may fail, and the scan frees space.
      std::ignore = ::pwrite(file.get_descriptor(),
                             fmt::format("{:020}", is_scan_due ? 0 : total_bytes).data(),
                             kCounterDigitCount, 0);
      if (!is_scan_due) {
        return;
      }
    }
    evict_least_recently_used(user_directory, max_bytes);
  } catch (const std::exception&) {
    return;  // The next command that adds a file tries again.
  }
}

bool is_background_eviction_due(const Path& user_directory, uint64_t added_bytes,
                                uint64_t max_bytes) noexcept {
  try {
    return read_added_bytes(user_directory, /*default_bytes=*/0) + added_bytes >=
           max_bytes / static_cast<uint64_t>(EvictionTrigger::background);
  } catch (const std::exception&) {
    return false;
  }
}

}  // namespace weir::client
