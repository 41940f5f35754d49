// The cache that the workspaces of one user on one host share. docs/shared-cache.md has the layout.
//
// No workspace depends on it: what is read from it is verified and copied. So any of its files may
// be deleted or damaged at any moment, none is synced, and a failure to write is not an error.

#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>

#include "client/store/config.h"

namespace weir::client {

// The part of the cache that belongs to one repository URL. Thread-safe.
class SharedCache {
 public:
  // Returns null unless weir.cacheDirectory is set. The cache is off by default because, with one
  // workspace, it only keeps evicted blobs on disk (journal/shared-cache.md).
  // Throws invalid_input for a relative path, and permission_denied if the user's directory in it
  // is not private.
  static std::shared_ptr<SharedCache> open(const Config& config, std::string_view url);

  // `max_bytes` bounds all repositories in `user_directory` together.
  SharedCache(const Path& user_directory, std::string_view repository_key, uint64_t max_bytes);
  SharedCache(SharedCache&&) = delete;
  // Evicts down to the bound if anything was added.
  ~SharedCache();

  // Waits until no other process or thread downloads `key`, but not for a stuck one. Closing the
  // result, or the death of the process, lets the next one go on.
  std::optional<File> lock_download(ByteView key) const;

  // Calls `accept` with the cached response to `key`. If there is none, or `accept` throws
  // corruption, calls `download` instead, which leaves an accepted response in `buffer`.
  void read_or_download(ByteView key, Bytes& buffer, absl::FunctionRef<void(ByteView)> accept,
                        absl::FunctionRef<void()> download);

  // An objects directory with the cached packs.
  const Path& get_directory() const { return directory_; }
  // Adds the .pack file `path` and its index, as hard links if possible.
  void add_pack(const Path& path);
  // Delays the eviction of a cached pack.
  static void mark_pack_used(const Path& path);

 private:
  void add_response(const Path& path, ByteView key, ByteView response);

  void count_added_bytes(uint64_t byte_count);

  const Path user_directory_;
  const Path directory_;
  const uint64_t max_bytes_;
  std::atomic<uint64_t> added_bytes_ = 0;  // Since the last eviction.
};

}  // namespace weir::client
