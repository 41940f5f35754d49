#pragma once

#include <vector>

#include "platform/file.h"

namespace weir::client {

// A temporary file that holds a lock while its process lives, so that other processes can tell
// it from one that a crash left behind. The destructor removes it unless it was renamed.
class StagedFile {
 public:
  // Creates `directory` too if it is missing.
  explicit StagedFile(const Path& directory, Permissions permissions = kDefaultPermissions);
  StagedFile(StagedFile&&) = delete;
  ~StagedFile();

  File& get_file() { return file_; }
  const Path& get_path() const { return file_.get_path(); }

  // The caller syncs the file before, and the directory after.
  void rename_to(const Path& destination);
  // The same, through publish_immutable_file().
  void publish_immutable(const Path& destination);

 private:
  File file_;
  bool is_renamed_ = false;
};

// Whether the staged file at `path` exists and its process lives.
bool is_staged_file_live(const Path& path);

// The staged files in `directory` whose processes have died. Returns none while a paused process
// holds the lock of `directory`, so a later call finds them.
std::vector<Path> list_stale_staged_files(const Path& directory);

// Waits for the lock of `directory`. Closing the result releases it.
File lock_directory(const Path& directory, LockMode mode);

}  // namespace weir::client
