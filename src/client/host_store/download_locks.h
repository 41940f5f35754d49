// Lets the processes of one user take turns at downloads that overlap, so that the later one finds
// the content in the host store (journal/content-layer.md).
//
// A lock is one byte of an empty file, so it ends with its process. A small download locks the
// bytes of a few of its ids. A large one writes the list of all its ids, and locks the byte that
// names the list. Every wait has a timeout, and a lock that cannot be taken costs only bytes.
// Nobody waits for a process whose heartbeat has stopped.

#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <span>

#include "client/host_store/store_directory.h"
#include "git/object_id.h"
#include "util/clock.h"

namespace weir::client {

struct DownloadTimeouts {
  Milliseconds small_download = std::chrono::seconds(60);  // From the start of the wait.
  Milliseconds large_download = std::chrono::seconds(60);  // From the start of that download.
};

// For a download that a program's read(2) waits for.
inline constexpr DownloadTimeouts kReadTimeouts{std::chrono::seconds(2), std::chrono::seconds(20)};

// Closing a result releases its lock. Thread-safe.
class DownloadLocks {
 public:
  // `directory` must outlive this object.
  explicit DownloadLocks(StoreDirectory& directory);
  ~DownloadLocks();

  // Waits until no other process or thread downloads `key`.
  std::optional<File> lock_key(ByteView key) const;
  // The same for a set of objects or chunks. It waits for a large download once this object's
  // downloads would repeat more than 1/512 of it, so a few reads pass a clone at once.
  std::optional<File> lock_ids(std::span<const git::ObjectId> ids,
                               const DownloadTimeouts& timeouts = {},
                               const std::stop_token& stop_token = {});

 private:
  using IdHash = uint32_t;
  class Heartbeat;

  File open_lock_file() const;
  // Takes the lock `number` and names this process as its holder. Returns false if the caller
  // should wait, because a running process holds it.
  bool try_acquire(const File& file, uint64_t number) const;
  // Returns nullopt under StoreUse::following.
  std::optional<File> keep_lock(File file) const;
  // `hashes` are sorted.
  bool has_conflicting_list(const File& file, std::span<const IdHash> hashes, Milliseconds max_age);
  void add_list(const File& file, std::span<const IdHash> hashes);

  StoreDirectory& directory_;
  const uint64_t hash_seed_;  // Separates the locks of repositories.

  mutable std::mutex heartbeat_mutex_;
  mutable std::unique_ptr<Heartbeat> heartbeat_;  // From the first lock on.

  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, size_t> repeated_counts_;  // By the number of the list.
};

}  // namespace weir::client
