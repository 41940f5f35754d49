// Carries out the changes of a checkout plan on all cores.
//
// Safety argument. A save by another program precedes the step on its path, and is then kept as a
// local edit, or follows it. A file is overwritten under a write lease, and only if its stat data
// is that of the inspection. Any other is removed by the FileRemover, and a new file gets its name
// when it is complete, by a call that replaces nothing. A forced or first checkout protects no
// save, and creates files under their names.

#pragma once

#include <absl/container/flat_hash_map.h>
#include <tbb/enumerable_thread_specific.h>

#include "client/transport/progress.h"
#include "client/workspace/checkout/checkout_context.h"
#include "client/workspace/checkout/file_flusher.h"
#include "client/workspace/checkout/file_remover.h"
#include "client/workspace/checkout/plan.h"

namespace weir::client {

// Writes the files of an inspected plan, and stores their stat data in its index. It leaves foreign
// paths alone, and a file that was edited after the inspection becomes one.
class FileWriter {
 public:
  // Carries out the removals. The references must outlive the writer. The FileFlusher gets
  // `initial_dirty_bytes` and `flush_mode`.
  FileWriter(const CheckoutContext& context, WorkingTreePlan& plan, Progress& progress,
             uint64_t initial_dirty_bytes, FlushMode flush_mode);

  // Returns the content of the file of `change`, if that can be overwritten in place. This thread
  // then has the file to itself until close_old_file(), and write_blob() neither opens nor reads it
  // again. The result points into `buffer`, which must not change until then. Thread-safe.
  std::optional<ByteView> read_old_file(const FileChange& change, Bytes& buffer);
  void close_old_file();

  // Announces that this thread is about to write `changes`, and starts to read their old files if
  // those are not cached. It then has these files to itself, so that each is opened once, until it
  // has written them or calls close_prefetched_files(). Thread-safe.
  void prefetch_old_files(std::span<const FileChange* const> changes);
  void close_prefetched_files();

  // Writes the file of `change` now, from the verified `blob`, unless Git has to write it.
  // `resembles_old_file` makes it look for pages that need no write. Thread-safe.
  void write_blob(FileChange& change, ByteView blob, bool resembles_old_file);

  // Runs `write_blobs`, and meanwhile gives the unnamed files of large blobs their names: removing
  // a large file waits for the disk.
  void link_large_files_during(absl::FunctionRef<void()> write_blobs);

  // Writes the other files, and makes all changes durable. If a filter driver fails, it leaves
  // no output of a driver and throws FilterError. After DamagedObjectError it may be called
  // again.
  void finish();

 private:
  struct OldContent {
    ByteView bytes;               // Empty if the file was not read.
    bool bypasses_cache = false;  // Whether the file is to be overwritten past the page cache.
  };

  struct ThreadState {
    std::optional<Directory> directory;       // Of the last file.
    const FileChange* open_change = nullptr;  // Set with the next two, by read_old_file().
    std::optional<File> old_file;
    OldContent old_content;
    Bytes direct_buffer;
    absl::flat_hash_map<const FileChange*, File> prefetched_files;
  };

  static OldContent read_old_content(const File& file, const FileChange& change, Bytes& buffer);
  // Returns null if a file is in the way of the directory of `change`.
  const Directory* enter_directory(ThreadState& state, const FileChange& change);
  // Returns the old file of `change` under its lease, if the inspection found it rewritable. The
  // caller must compare its status again.
  std::optional<File> open_old_file(ThreadState& state, const FileChange& change);
  std::optional<Directory> create_directory(std::string_view prefix);
  void write_change(const Directory& directory, FileChange& change, bool resembles_old_file);
  void rewrite_file(const File& file, FileChange& change, const OldContent& old_content,
                    ByteView blob);
  // These return false if the path of `change` is in use.
  bool try_create_entry(const Directory& directory, FileChange& change,
                        std::optional<ByteView> blob);
  bool try_create_file(const Directory& directory, const FileChange& change,
                       std::optional<ByteView> blob);
  bool try_publish_file(const Directory& directory, const FileChange& change,
                        absl::FunctionRef<void(File&)> write_content);
  bool try_link_new_file(const Directory& directory, const FileChange& change);
  void clear_outdated_stat_data() const;
  void write_filtered_files();
  void publish_staged_files(const Path& staging_directory);
  void remove_filtered_files() const;
  bool is_in_old_commit(const FileChange& change) const;
  void write_unchanged_files_as_stored();
  // `written_status` is from before other programs could write to `file`.
  void finish_file(const File& file, const FileChange& change, const FileStatus& written_status,
                   uint64_t written_bytes);

  const CheckoutContext& context_;
  const Directory& root_;
  WorkingTreePlan& plan_;
  Progress& progress_;
  const FileRemover remover_;
  FileFlusher flusher_;
  tbb::enumerable_thread_specific<ThreadState> thread_states_;
  std::mutex mutex_;
  std::vector<FileChange*> filtered_changes_;  // Their paths are free.
};

}  // namespace weir::client
