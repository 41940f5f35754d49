#include "client/host_store/eviction.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>

#include "client/store/staged_file.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "util/error.h"
#include "util/retry.h"

namespace weir::client {
namespace {

constexpr char kCounterFileName[] = "added-bytes";
constexpr size_t kCounterDigitCount = 20;
// The holder may be paused. Without the lock, an addition may be lost, which only delays a scan.
constexpr Milliseconds kCounterLockTimeout{200};
constexpr uint64_t kMaxFileCount = 200'000;
// Eviction frees this part of the bound too, so that the next scan is that many bytes away.
constexpr uint64_t kSlackDivisor = 8;

struct StoredFile {
  Path path;
  uint64_t inode = 0;
  uint64_t link_count = 0;
  uint64_t size = 0;
};

// The files with one stem, such as a pack and its index, which are evicted together.
struct FileGroup {
  FileTime last_use_time;  // The newest mtime.
  std::vector<StoredFile> files;
};

// On a full file system it may fail, and the scan frees space.
void try_write_counter(const File& file, uint64_t byte_count) {
  try {
    file.write_at(0, fmt::format("{:0{}}", byte_count, kCounterDigitCount));
  } catch (const Error&) {
    return;
  }
}

void add_file_groups(const Path& directory, std::vector<FileGroup>& groups) {
  std::ranges::for_each(list_stale_staged_files(directory), remove_file);
  std::map<Path, FileGroup> by_stem;
  for (const Path& path : list_directory(directory)) {
    const std::optional<FileStatus> status = try_get_entry_status(path);
    if (!status) {
      continue;
    }
    if (status->is_directory()) {
      add_file_groups(path, groups);
    } else {
      FileGroup& group = by_stem[path.stem()];
      group.files.push_back({path, status->id.inode, status->link_count,
                             std::min(status->size, status->allocated_bytes)});
      // These may be a workspace's files too, so the store never sets their times. A follower's
      // packs have no others, and so go first.
      const Path extension = path.extension();
      if (extension != ".pack" && extension != ".idx" && extension != ".promisor") {
        group.last_use_time = std::max(group.last_use_time, status->modification_time);
      }
    }
  }
  for (auto& [stem, group] : by_stem) {
    groups.push_back(std::move(group));
  }
}

// Sets the size of each file that has a link outside the store to 0. Returns the total size.
uint64_t discount_shared_files(std::vector<FileGroup>& groups) {
  absl::flat_hash_map<uint64_t, uint64_t> own_link_counts;
  for (const FileGroup& group : groups) {
    for (const StoredFile& file : group.files) {
      ++own_link_counts[file.inode];
    }
  }
  uint64_t total_bytes = 0;
  for (FileGroup& group : groups) {
    for (StoredFile& file : group.files) {
      const uint64_t own_link_count = own_link_counts[file.inode];
      file.size = file.link_count > own_link_count ? 0 : file.size;
      total_bytes += file.size / own_link_count;
    }
  }
  return total_bytes;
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
      add_file_groups(path, groups);
    }
  }
  std::ranges::sort(groups, std::greater(), &FileGroup::last_use_time);
  max_bytes = std::min(max_bytes, space(user_directory).available + discount_shared_files(groups));
  uint64_t kept_bytes = 0;
  absl::flat_hash_set<uint64_t> kept_inodes;
  for (const FileGroup& group : groups) {
    uint64_t charged_bytes = 0;
    for (const StoredFile& file : group.files) {
      charged_bytes +=
          get_charged_bytes(kept_inodes.contains(file.inode) ? 0 : file.size, max_bytes);
    }
    const bool is_kept = kept_bytes + charged_bytes <= max_bytes - (max_bytes / kSlackDivisor);
    kept_bytes += is_kept ? charged_bytes : 0;
    for (const StoredFile& file : group.files) {
      if (is_kept) {
        kept_inodes.insert(file.inode);
      } else {
        remove_file(file.path);
      }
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
      const File lock = File::open(user_directory, OpenMode::directory_lock);
      poll_until([&] { return lock.try_lock(); }, kCounterLockTimeout, Milliseconds(1));
      const File file =
          File::open(user_directory / kCounterFileName, OpenMode::read_write_or_create);
      const uint64_t total_bytes = read_added_bytes(user_directory, max_bytes) + added_bytes;
      const bool is_scan_due = total_bytes >= max_bytes / static_cast<uint64_t>(trigger);
      try_write_counter(file, is_scan_due ? 0 : total_bytes);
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
