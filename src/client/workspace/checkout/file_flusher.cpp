#include "client/workspace/checkout/file_flusher.h"

#include "client/workspace/files/batches.h"
#include "platform/capabilities.h"

namespace weir::client {
namespace {

// Up to this many changes are always synced one by one.
constexpr size_t kMaxSeparatelySyncedChanges = 128;
constexpr size_t kMaxSyncBatchSize = 16;
// The disk then works while files are written, and the final sync has less to do.
constexpr Milliseconds kWritebackInterval{50};
constexpr uint64_t kMinWritebackBytes = 32 * kMebibyte;
// Syncing a file by itself adds about one write request, and the disk takes this much of a large
// file in one. That is written only once, however many checkouts wait for it.
constexpr uint64_t kRequestBytes = kMebibyte;
// A checkout that is alone gains no time from fewer requests, so this bounds what it waits for.
constexpr uint64_t kMaxBacklogBytes = 2 * kGibibyte;
// Even on an idle disk, a sync of one file takes as long as writing this many bytes.
constexpr uint64_t kSyncCostBytes = 64 * kKibibyte;
// The rounding to a page, and the inode.
constexpr uint64_t kFileOverheadBytes = 4 * kKibibyte;

bool is_written_file(const FileChange& change) {
  return change.writes_blob() && change.disk_state != DiskState::foreign;
}

// The most dirty data of other processes that a sync of the file system may have to write.
uint64_t get_tolerated_bytes(size_t change_count) {
  return std::max(std::min(change_count * kRequestBytes, kMaxBacklogBytes),
                  change_count * kSyncCostBytes);
}

bool are_on_device(const Directory& root, std::span<const std::string_view> prefixes,
                   uint64_t device) {
  return std::ranges::all_of(prefixes, [&](std::string_view prefix) {
    const std::optional<Directory> directory = root.open_below(prefix);
    return !directory || directory->get_status(".").value().id.device == device;
  });
}

}  // namespace

FileFlusher::FileFlusher(const Directory& root, std::span<const FileChange> changes,
                         uint64_t initial_dirty_bytes, FlushMode mode)
    : root_(root),
      changes_(changes),
      is_deferred_(mode == FlushMode::defer),
      had_foreign_dirty_data_(initial_dirty_bytes > get_tolerated_bytes(changes.size())),
      syncs_separately_(!is_deferred_ && changes.size() <= kMaxSeparatelySyncedChanges) {
  if (get_system_capabilities().can_sync_file_system && !is_deferred_ && !syncs_separately_ &&
      !root.is_in_memory()) {
    writeback_.emplace("writeback", kWritebackInterval,
                       [this](const std::stop_token&) { write_back(); });
  }
}

void FileFlusher::add_written_file(const File& file, uint64_t byte_count) {
  written_bytes_ += byte_count + kFileOverheadBytes;
  if (!get_system_capabilities().can_sync_file_system) {
    file.sync();  // Later it would have to be opened again, with the right to write.
  } else if (syncs_separately_) {
    file.start_writeback();
  }
}

void FileFlusher::flush() {
  const bool was_watching = writeback_.has_value();
  writeback_.reset();
  if (is_deferred_) {
    root_.sync_below(list_ancestors(changes_, &FileChange::is_removal));
  } else if (!get_system_capabilities().can_sync_file_system && written_bytes_ != 0) {
    root_.sync_below(list_ancestors(changes_, std::not_fn(&FileChange::is_rewritten)));
  } else if (!get_system_capabilities().can_sync_file_system || syncs_separately_ ||
             (was_watching && had_foreign_dirty_data_ && has_foreign_dirty_data())) {
    sync_separately();
  } else {
    root_.sync_file_system();
  }
}

void FileFlusher::write_back() {
  const uint64_t written_bytes = written_bytes_;
  if (written_bytes - synced_bytes_ < kMinWritebackBytes) {
    return;
  }
  if (syncs_separately_ || has_foreign_dirty_data()) {
    syncs_separately_ = true;
  } else {
    root_.write_back();
    synced_bytes_ = written_bytes;
  }
}

bool FileFlusher::has_foreign_dirty_data() const {
  return read_dirty_bytes() > written_bytes_ - synced_bytes_ + get_tolerated_bytes(changes_.size());
}

void FileFlusher::sync_separately() const {
  const auto batches = create_batches(
      changes_, is_written_file,
      std::clamp<size_t>(changes_.size() / kMaxSyncThreadCount, 1, kMaxSyncBatchSize));
  run_syncs(batches.size(), [&](size_t index) {
    const DirectoryBatch<const FileChange>& batch = batches[index];
    const std::optional<Directory> directory = root_.open_below(batch.prefix);
    for (const FileChange* change : batch.items) {
      if (directory) {
        directory->sync_file(batch.get_name(*change));
      }
    }
  });

  // A file that was overwritten in place is reachable as durably as it was before.
  root_.sync_below(list_ancestors(changes_, std::not_fn(&FileChange::is_rewritten)));
}

void flush_paths(const Directory& root, std::span<const std::string> paths, const Path& git_dir) {
  struct Entry {
    std::string_view path;
    std::string_view get_path() const { return path; }
  };
  std::vector<Entry> entries;
  entries.reserve(paths.size());
  for (const std::string& path : paths) {
    entries.push_back({path});
  }
  const auto prefixes = list_ancestors(std::span(entries), [](const Entry&) { return true; });
  if (get_system_capabilities().can_sync_file_system &&
      paths.size() > kMaxSeparatelySyncedChanges &&
      read_dirty_bytes() <= get_tolerated_bytes(paths.size()) &&
      are_on_device(root, prefixes,
                    Directory::open_root(git_dir).get_status(".").value().id.device)) {
    root.sync_file_system();
    return;
  }
  run_syncs(paths.size(), [&](size_t index) {
    const std::optional<Directory> parent = root.open_below(get_parent_prefix(paths[index]));
    const std::string name(get_base_name(paths[index]));
    const auto status = parent ? parent->get_status(name.c_str()) : std::nullopt;
    if (status && status->is_regular_file() && parent->is_readable(name.c_str())) {
      parent->sync_file(name.c_str());
    }
  });
  root.sync_below(prefixes);
}

}  // namespace weir::client
