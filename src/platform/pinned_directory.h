#pragma once

#include "platform/file.h"

namespace weir {

// A directory that is held by a descriptor, so it stays the same one whatever is renamed, deleted
// or mounted at its path. On Windows the handle instead prevents its rename and removal.
class PinnedDirectory {
 public:
  // It sends no request to a FUSE mount at `path`. Throws io_failure.
  explicit PinnedDirectory(const Path& path);

  // A path that leads to the directory while this object lives, for child processes too.
  const Path& get_path() const { return path_; }
  // The directory's path in this mount namespace at the time of the call.
  Path read_location() const;

 private:
  File descriptor_;
  Path path_;
};

}  // namespace weir
