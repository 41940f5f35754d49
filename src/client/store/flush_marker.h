// The marker of working-tree files that may not be on disk yet: .git/weir-unflushed.
//
// Safety argument. With --no-flush only working-tree files stay unflushed: packs, refs and the
// index are durable as always. So the index may vouch for a file that the disk lacks, which is
// harmless while the page cache holds the file. The marker is durable before the first write.
//
// Each checkout that needs the marker appends a byte to it and holds a read lock on it, which it
// passes to its flusher process. That calls syncfs(2) on a descriptor from before the first write,
// so it sees every writeback error. It appends an error byte after one. Otherwise it removes the
// marker, once no other process has the lock, unless a byte was appended since its own.
//
// The files are *proven* if the marker has no error byte, and the page cache has survived: a
// process holds the lock, or the mount is writable and has the boot id and mount id of the marker.
//
// It needs Linux. Another system refuses `skips_flush`, so its files are always proven.

#pragma once

#include "client/store/git_directory.h"

namespace weir::client {

// The hidden command that calls run_file_flusher().
inline constexpr std::string_view kFileFlusherCommand = "flush-files";

enum class FlushMode : uint8_t {
  wait,
  defer,   // The checkout returns before its files are on disk.
  repair,  // As `wait`, but stat data proves nothing, and every file is hashed from the disk.
};

// Returns false if a crash or a writeback error may have left wrong files that the index hides.
bool are_files_proven(const GitDirectory& directory);
// Throws conflict, with the remedy, unless are_files_proven().
void check_files_proven(const GitDirectory& directory);

// One checkout's use of the marker. Not thread-safe.
class FlushMarker {
 public:
  struct Options {
    bool skips_flush = false;
    bool is_forced = false;  // Otherwise unproven files are an error.
    Path weir_program;
  };

  // The caller holds the WorkspaceLock, and then checks out with get_mode().
  FlushMarker(const GitDirectory& directory, Options options);
  FlushMarker(FlushMarker&&) = delete;
  // Starts a flusher process if files are still unflushed.
  ~FlushMarker();

  FlushMode get_mode() const { return mode_; }
  // Call it after the checkout has succeeded. Unless the mode is `defer`, it waits for the files of
  // earlier checkouts too, and removes the marker.
  void finish();

 private:
  const Path weir_program_;
  FlushMode mode_ = FlushMode::wait;
  std::optional<File> marker_;  // The other members are valid only while this is set.
  [[maybe_unused]] uint64_t marker_size_ = 0;
  std::optional<File> git_directory_;
  std::optional<File> work_tree_;
};

// The flusher process, which FlushMarker starts with its descriptors. It detaches itself.
void run_file_flusher(uint64_t marker_size);

}  // namespace weir::client
