// Makes the files of a checkout durable (journal/file-flush.md).
//
// One sync of the file system needs half the write requests of a sync of each file, but it waits
// for the dirty data of every process. So it is used if the machine's other dirty data needs fewer
// requests than that saves, now or when the command began. What appeared since is either that of
// concurrent checkouts, which must be written anyway, or bounded by the command's own duration.
// Otherwise, and for few files, each file and directory is synced at the end.

#pragma once

#include <atomic>

#include "client/store/flush_marker.h"
#include "client/workspace/checkout/file_change.h"
#include "platform/directory.h"
#include "platform/file_system.h"
#include "platform/threads.h"

namespace weir::client {

class FileFlusher {
 public:
  // `initial_dirty_bytes` is from before the checkout's download. The other arguments must outlive
  // the flusher.
  FileFlusher(const Directory& root, std::span<const FileChange> changes,
              uint64_t initial_dirty_bytes, FlushMode mode);

  // Reports that `byte_count` bytes were written to `file`. Thread-safe.
  void add_written_file(const File& file, uint64_t byte_count);

  // Returns when the files and the directories of all changes are on disk. With FlushMode::defer
  // it waits only for the removals, since a repair would take such a file for an untracked one.
  void flush();

  // Whether the checkout is not to wait for the disk.
  bool is_deferred() const { return is_deferred_; }

 private:
  void write_back();
  bool has_foreign_dirty_data() const;
  void sync_separately() const;

  const Directory& root_;
  const std::span<const FileChange> changes_;
  const bool is_deferred_;
  const bool had_foreign_dirty_data_;
  std::atomic<bool> syncs_separately_;  // Once set, it stays set.
  std::atomic<uint64_t> written_bytes_ = 0;
  uint64_t synced_bytes_ = 0;
  std::optional<PeriodicTask> writeback_;
};

// Makes the files at `paths` below `root`, and the entries of their directories up to `root`,
// durable by the same rule. A path may be absent, and a file that cannot be opened is skipped. The
// sync of a mount would not reach its daemon, so only the file system of `git_dir` is synced whole.
void flush_paths(const Directory& root, std::span<const std::string> paths, const Path& git_dir);

}  // namespace weir::client
