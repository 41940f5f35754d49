#pragma once

#include <vector>

#include "util/file.h"

namespace weir::client {

// A temporary file that holds a flock(2) while its process lives, so that other processes can tell
// it from one that a crash left behind. The destructor removes it unless it was renamed.
class StagedFile {
 public:
  // Creates `directory` too if it is missing.
  explicit StagedFile(const Path& directory, mode_t mode = 0666);
  StagedFile(StagedFile&&) = delete;
  ~StagedFile();

  File& get_file() { return file_; }
  const Path& get_path() const { return file_.get_path(); }

  // The caller syncs the file before, and the directory after.
  void rename_to(const Path& destination);

 private:
  File file_;
  bool is_renamed_ = false;
};

// Whether the staged file at `path` exists and its process lives.
bool is_staged_file_live(const Path& path);

// The staged files in `directory` whose processes have died. Returns none while a paused process
// holds the lock of `directory`, so a later call finds them.
std::vector<Path> list_stale_staged_files(const Path& directory);

// Waits for flock(2) with `operation`, LOCK_SH or LOCK_EX. Closing the result releases the lock.
File lock_directory(const Path& directory, int operation);

// The entries of `directory`, in no order; none if it is absent.
std::vector<Path> list_directory(const Path& directory);

// Does nothing if `path` is absent. Throws io_failure.
void remove_file(const Path& path);

}  // namespace weir::client
