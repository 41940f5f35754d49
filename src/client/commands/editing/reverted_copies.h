// The copies that `weir revert` keeps. A copy is a plain file at weir/reverted/NUMBER/PATH in the
// Git directory. A greater number is a later version. Only the user removes them.

#pragma once

#include <map>

#include "client/store/git_directory.h"
#include "platform/directory.h"

namespace weir::client {

struct RevertedCopy {
  uint64_t number = 0;
  std::string path;  // In the working tree.
  Path location;
};

// Sorted by number, then path.
std::vector<RevertedCopy> list_reverted_copies(const GitDirectory& directory);

// Makes the copies of the sorted `paths` durable, which a killed command may not have done.
void flush_reverted_copies(const GitDirectory& directory, const std::vector<std::string>& paths);

using CopiesByPath = std::map<std::string, RevertedCopy>;

// Adds copies under one new number, which the first copy allocates. The copies are durable when a
// method returns. Not thread-safe.
class CopyWriter {
 public:
  // `directory` must outlive the writer.
  explicit CopyWriter(const GitDirectory& directory) : directory_(directory) {}

  // Takes the files at `paths` out of the working tree `root`. A save before that is in the copy,
  // and a later one is a new file. A kill leaves the content under one name or the other. A path
  // without a file gets no copy.
  CopiesByPath move_files(const Directory& root, const std::vector<std::string>& paths);
  // Makes the files and links at `paths` below `source_root`, which is outside the working tree,
  // the copies of those paths.
  CopiesByPath adopt_files(const Path& source_root, const std::vector<std::string>& paths);
  // After a kill, finishes move_files() for `path`, and removes its temporary file of
  // install_files(). The caller flushes the directory of `path`.
  void recover_temporary_files(const Directory& root, const std::string& path);

 private:
  // The directories of the results exist durably. `paths` is not empty.
  CopiesByPath allocate_copies(const std::vector<std::string>& paths);
  void flush_copies(const std::vector<std::string>& paths) const;

  const GitDirectory& directory_;
  uint64_t number_ = 0;
};

enum class SourceUse : uint8_t { keep, consume };

// Gives each of `paths` in the working tree `root` the content of the file or link at its
// `get_source`, atomically and durably. Replaces nothing, and returns the paths at which another
// entry is in the way. `get_source` is called concurrently.
std::vector<std::string> install_files(const GitDirectory& directory, const Directory& root,
                                       const std::vector<std::string>& paths,
                                       absl::FunctionRef<Path(const std::string&)> get_source,
                                       SourceUse use);

}  // namespace weir::client
