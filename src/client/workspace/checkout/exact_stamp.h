// The stamp of the last checkout that left every file with exactly the bytes of a fresh clone.
//
// Stat data in the index proves only that `git add` would store the file as its blob. The file may
// have other line endings, or have been written under other attributes. A file that has not
// changed since the stamp has neither fault, unless the attributes have changed.
//
// The stamp is `weir-exact` in the Git directory. Its mtime is the time, and its content is a
// checksum of the attributes. It is a cache: an older or absent one only costs comparisons.

#pragma once

#include "client/workspace/files/working_directory.h"

namespace weir::client {

// Thread-safe.
class ExactStamp {
 public:
  // Reads the stamp, if it was written for the attributes of `index`.
  ExactStamp(const GitDirectory& directory, const WorkingDirectory& tree,
             const EncodedIndex& index);

  // Whether the file that has `status` has not changed since the stamp.
  bool covers_file(const struct stat& status) const;

  // Replaces the stamp on disk by one of the present time. It ignores errors.
  void write() const;

 private:
  const Path path_;
  const Bytes content_;
  timespec time_{};
};

}  // namespace weir::client
