// The file downloads-v1/NUMBER is a sorted array of IdHash, in the host's byte order.
//
// The locks above the numbered bytes publish a value, which is their length. Each has its own slot
// of kSlotBytes. An owner slot has the holder's id for a numbered byte, and the heartbeat slot of
// that id has the time of the holder's last heartbeat. Release 0.3.0 publishes neither.

#include "client/host_store/download_locks.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "client/store/staged_file.h"
#include "platform/file_system.h"
#include "platform/key_locks.h"
#include "platform/random.h"
#include "platform/threads.h"
#include "util/algorithm.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

constexpr char kListDirectoryName[] = "downloads-v1";
constexpr size_t kMinListedIdCount = 32;
// The kernel compares each new lock with all others, so a small download locks only the ids with
// the smallest hashes. Two sets then take turns with a probability that grows with their overlap.
constexpr size_t kLockedIdCount = 3;
constexpr size_t kRepeatedIdDivisor = 512;
constexpr size_t kMaxRememberedListCount = 1024;
constexpr Milliseconds kFirstPollInterval{1};
constexpr Milliseconds kMaxPollInterval{10};
// Short, because the lock is held only to read and write the lists of ids.
constexpr Milliseconds kListingLockTimeout{500};

// If a value cannot be published, other processes wait until their timeout.
constexpr uint8_t kOwnerTable = 0;
constexpr uint8_t kHeartbeatTable = 1;
constexpr std::chrono::seconds kHeartbeatInterval{1};
constexpr uint64_t kMaxHeartbeatAgeSeconds = 5;

bool is_holder_paused(const File& file, uint64_t number) {
  const std::optional<uint64_t> id = read_published_value(file, {kOwnerTable, number});
  const std::optional<uint64_t> time =
      id ? read_published_value(file, {kHeartbeatTable, *id}) : std::nullopt;
  return time && (get_unix_time() - *time) % kPublishedValueCount > kMaxHeartbeatAgeSeconds;
}

RetryLimits make_limits(Milliseconds timeout, const std::stop_token& stop_token = {}) {
  return {.timeout = timeout,
          .first_delay = kFirstPollInterval,
          .max_delay = kMaxPollInterval,
          .stop_token = stop_token};
}

}  // namespace

class DownloadLocks::Heartbeat {
 public:
  // The process may be paused before the task's thread first runs.
  explicit Heartbeat(File file) : file_(std::move(file)) { publish_time(); }

  uint64_t get_id() const { return id_; }

 private:
  void publish_time() const { publish_value(file_, {kHeartbeatTable, id_}, get_unix_time()); }

  const File file_;
  const uint64_t id_ = generate_nonce() % kPublishedValueCount;
  PeriodicTask task_{"heartbeat", kHeartbeatInterval,
                     [this](const std::stop_token& /*token*/) { publish_time(); }};
};

DownloadLocks::~DownloadLocks() = default;

DownloadLocks::DownloadLocks(StoreDirectory& directory)
    : directory_(directory),
      hash_seed_(compute_checksum(directory.get_path("").parent_path().filename().string())) {}

std::optional<File> DownloadLocks::lock_key(ByteView key) const {
  try {
    File file = open_lock_file();
    poll_until([&] { return try_acquire(file, compute_checksum(key, hash_seed_)); },
               make_limits(DownloadTimeouts().small_download));
    return keep_lock(std::move(file));
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::optional<File> DownloadLocks::lock_ids(std::span<const git::ObjectId> ids,
                                            const DownloadTimeouts& timeouts,
                                            const std::stop_token& stop_token) {
  std::vector<IdHash> hashes;
  hashes.reserve(ids.size());
  for (const git::ObjectId& id : ids) {
    hashes.push_back(static_cast<IdHash>(compute_checksum(id.get_bytes())));
  }
  sort_and_deduplicate(hashes);
  const bool is_listed =
      hashes.size() >= kMinListedIdCount && directory_.get_options().use == StoreUse::foreground;
  try {
    File file = open_lock_file();
    const auto try_start = [&] {
      if (is_listed) {
        poll_until([&] { return try_lock_key(file, hash_seed_); },
                   make_limits(kListingLockTimeout));
      }
      const absl::Cleanup unlock = [&] { unlock_key(file, hash_seed_); };
      if (has_conflicting_list(file, hashes, timeouts.large_download)) {
        return false;
      }
      if (is_listed) {
        add_list(file, hashes);
      }
      return true;
    };
    poll_until(try_start, make_limits(timeouts.large_download, stop_token));
    // The ascending order excludes a deadlock.
    auto rest = std::span(hashes).first(is_listed ? 0 : std::min(hashes.size(), kLockedIdCount));
    const auto try_lock_rest = [&] {
      while (!rest.empty() && try_acquire(file, hash_seed_ + 1 + rest.front())) {
        rest = rest.subspan(1);
      }
      return rest.empty();
    };
    poll_until(try_lock_rest, make_limits(timeouts.small_download, stop_token));
    return keep_lock(std::move(file));
  } catch (const Error&) {
    return std::nullopt;
  }
}

File DownloadLocks::open_lock_file() const {
  return File::open(directory_.get_options().user_directory / "locks",
                    OpenMode::read_write_or_create);
}

bool DownloadLocks::try_acquire(const File& file, uint64_t number) const {
  if (!try_lock_key(file, number)) {
    return is_holder_paused(file, number);
  }
  if (directory_.get_options().use == StoreUse::foreground) {
    const std::scoped_lock lock(heartbeat_mutex_);
    if (!heartbeat_) {
      heartbeat_ = std::make_unique<Heartbeat>(open_lock_file());
    }
    publish_value(file, {kOwnerTable, number}, heartbeat_->get_id());
  }
  return true;
}

std::optional<File> DownloadLocks::keep_lock(File file) const {
  return directory_.get_options().use == StoreUse::foreground ? std::optional(std::move(file))
                                                              : std::nullopt;
}

bool DownloadLocks::has_conflicting_list(const File& file, std::span<const IdHash> hashes,
                                         Milliseconds max_age) {
  std::vector<std::pair<uint64_t, size_t>> overlaps;
  const std::scoped_lock lock(mutex_);
  for (const Path& path : list_directory(directory_.get_path(kListDirectoryName))) {
    const std::optional<uint64_t> number = parse_unsigned(path.filename().string());
    if (number && !is_key_locked(file, *number)) {
      remove_file(path);
    }
    const std::optional<File> list =
        number ? File::open_if_exists(path, OpenMode::read) : std::nullopt;
    std::error_code removed;
    if (!list || last_write_time(path, removed) < std::chrono::file_clock::now() - max_age ||
        is_holder_paused(file, *number)) {
      continue;
    }
    const MappedFile mapping(*list);
    const std::span listed(reinterpret_cast<const IdHash*>(mapping.get_data().data()),
                           mapping.get_data().size() / sizeof(IdHash));
    const size_t max_count = std::max(hashes.size(), listed.size()) / kRepeatedIdDivisor;
    const auto repeated = repeated_counts_.find(*number);
    size_t count = repeated == repeated_counts_.end() ? 0 : repeated->second;
    for (const IdHash hash : hashes) {
      if (std::ranges::binary_search(listed, hash) && ++count > max_count) {
        return true;
      }
    }
    overlaps.emplace_back(*number, count);
  }
  if (repeated_counts_.size() > kMaxRememberedListCount) {
    repeated_counts_.clear();
  }
  for (const auto& [number, count] : overlaps) {
    repeated_counts_[number] = count;
  }
  return false;
}

void DownloadLocks::add_list(const File& file, std::span<const IdHash> hashes) {
  const uint64_t number = generate_nonce();
  try_acquire(file, number);
  directory_.add_file(fmt::format("{}/{}", kListDirectoryName, number),
                      ByteView(reinterpret_cast<const char*>(hashes.data()), hashes.size_bytes()));
}

}  // namespace weir::client
