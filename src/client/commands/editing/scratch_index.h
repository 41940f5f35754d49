// Lets Git convert between files and blobs, by its attributes and filter drivers, on an index of
// only those files. The cost does not follow the size of the workspace, whose index stays as it is.
// The caller holds the WorkspaceLock.

#pragma once

#include "client/workspace/files/index_edits.h"
#include "git/tree_edit.h"
#include "platform/file_system.h"

namespace weir::client {

// Stores the files at the sorted `paths` as `git add` does. Returns their entries, without stat
// data if Git could not trust it, and a removal for each path that has no file.
IndexEdits store_files(LocalRepository& repository, const EncodedIndex& index,
                       const std::vector<std::string>& paths);

// Stored versions as a checkout would write them, in a directory of the Git directory. They are not
// flushed. The destructor removes what is left, and the next object that of a killed process.
class ExportedFiles {
 public:
  // Writes each file that `versions` adds. Its blob must be present.
  ExportedFiles(const LocalRepository& repository, const git::TreeEdits& versions);
  ExportedFiles(ExportedFiles&&) = delete;
  ~ExportedFiles() { try_remove_tree(root_); }

  const std::vector<std::string>& get_paths() const { return paths_; }
  const Path& get_root() const { return root_; }
  Path get_location(const std::string& path) const { return root_ / path; }

 private:
  const Path root_;
  std::vector<std::string> paths_;
};

}  // namespace weir::client
