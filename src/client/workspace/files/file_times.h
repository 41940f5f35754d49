// Chooses the mtime of checked-out files.
//
// Git compares times in whole seconds, so it trusts an index entry only if the file's mtime is in
// an earlier second than the index's. A checkout that finishes within one second would leave every
// file to be read again by `git status`. Weir therefore never dates a file in the second in which
// it is written: a later edit then changes the mtime or the ctime, and the index can be dated after
// the file. journal/file-times.md has the alternatives.

#pragma once

#include <sys/stat.h>

#include "util/file.h"

namespace weir::client {

class FileTimes {
 public:
  // No file is dated before this call, so a build system sees it as newer than every earlier
  // output.
  static FileTimes after_now();
  // For a new directory, which holds no build output. No file is dated in the future.
  static FileTimes without_lower_bound() { return FileTimes(0); }
  // Leaves the times that the kernel sets.
  static FileTimes exact() { return FileTimes(std::nullopt); }

  // Dates a file that has just been written and returns its status. `descriptor` and `name` are the
  // file and null, or a directory and the name of a symbolic link in it. Returns nullopt if the
  // index must not trust the status. Thread-safe.
  std::optional<struct stat> apply(int descriptor, const char* name) const;

 private:
  explicit FileTimes(std::optional<time_t> start_seconds) : start_seconds_(start_seconds) {}

  std::optional<time_t> start_seconds_;
};

}  // namespace weir::client
