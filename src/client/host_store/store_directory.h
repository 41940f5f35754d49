#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "platform/file.h"

namespace weir::client {

enum class StoreUse : uint8_t {
  foreground,
  // For content that nobody has asked for yet. What is added is evicted first, until a foreground
  // command reads it, and no foreground command waits for its download.
  following,
};

struct StoreOptions {
  Path user_directory;     // Holds the directories of all repositories.
  uint64_t max_bytes = 0;  // For all of them together.
  // Whether to keep what costs a second write: packs on another file system, and long histories.
  // It is off unless weir.cacheDirectory is set, because one workspace would cause up to twice the
  // disk traffic with no gain. Set it where the store outlives the workspaces
  // (journal/host-store.md).
  bool keeps_copies = false;
  StoreUse use = StoreUse::foreground;
};

// The store holds whatever the user may read, so nobody else may read it or write to it.
// Throws permission_denied if `path` exists with another owner or mode.
void create_private_directory(const Path& path);

// Saves the listing of a directory whose entries have not changed. Not thread-safe.
class ChangeDetector {
 public:
  // Returns false only if `directory` is as it was at the previous call.
  bool check_for_change(const Path& directory);

 private:
  std::optional<std::filesystem::file_time_type> write_time_;
};

// The files of one repository in the host store, and their share of its bound. Nothing is synced,
// and a file that cannot be added is left out. Files with one stem are evicted together.
// Thread-safe.
class StoreDirectory {
 public:
  StoreDirectory(StoreOptions options, const Path& name);
  StoreDirectory(StoreDirectory&&) = delete;
  ~StoreDirectory();

  const StoreOptions& get_options() const { return options_; }
  Path get_path(const Path& name) const { return path_ / name; }

  bool has_file(const Path& name) const;
  // Returns nullopt after any failure, and otherwise delays the
  // file's eviction.
  std::optional<File> try_open_file(const Path& name, OpenMode mode) const;
  // The same, and appends the content to `output`.
  bool try_read_file(const Path& name, Bytes& output) const;
  // Opens an empty file, which it creates if necessary. Returns nullopt after any failure.
  std::optional<File> try_create_lock_file(const Path& name) const;
  // Each of these replaces the file in one step, and returns whether it did.
  bool add_file(const Path& name, ByteView content);
  bool add_file(const Path& name, absl::FunctionRef<void(File&)> write_content);
  // `source` is immutable. The result is a hard link, or else a copy or a symbolic link.
  bool add_link(const Path& name, const Path& source);

  void mark_used(const Path& name) const;
  void remove(const Path& name) const;
  // Whether the file takes no space of its own, since a workspace has it too.
  bool is_shared(const Path& name) const;

  // For callers that no user waits for. They evict early, so that add_file() rarely has to.
  bool is_eviction_due() const;
  void evict_if_due();

 private:
  void create_parent_directories(const Path& path) const;
  void count_added_file(uint64_t size);
  void evict_if_disk_full();

  const StoreOptions options_;
  const Path path_;
  std::atomic<uint64_t> unreported_bytes_ = 0;
  std::atomic<int64_t> full_disk_time_ = 0;  // The Unix time of the last eviction for that cause.
};

}  // namespace weir::client
