// The copies that `weir revert` keeps. A copy is a plain file at weir/reverted/NUMBER/PATH in the
// Git directory. A greater number is a later version. Only the user removes them.

#pragma once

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

// Adds copies under one new number, which the first copy allocates. Not thread-safe.
class CopyWriter {
 public:
  // `directory` must outlive the writer.
  explicit CopyWriter(const GitDirectory& directory) : directory_(directory) {}

  // Takes the file at `path` out of the working tree `root`. A save before that is in the copy, and
  // a later one is a new file. A kill leaves the content under one name or the other. Returns
  // nullopt if there is no file.
  std::optional<RevertedCopy> move_file(const Directory& root, const std::string& path);
  // Makes the file or link `source`, which is outside the working tree, the copy of `path`.
  RevertedCopy adopt_file(const std::string& path, const Path& source);
  // After a kill, finishes a move_file() of `path`, and removes the temporary file of an
  // install_file().
  void recover_temporary_files(const Directory& root, const std::string& path);

 private:
  RevertedCopy allocate_copy(const std::string& path);

  const GitDirectory& directory_;
  uint64_t number_ = 0;
};

enum class SourceUse : uint8_t { keep, consume };

// Gives `path` in the working tree `root` the content of the file or link `source`, atomically and
// durably. Returns false, and replaces nothing, if another entry is in the way. Thread-safe.
bool install_file(const Directory& root, const std::string& path, const Path& source,
                  SourceUse use);

}  // namespace weir::client
