// The virtual workspaces that are mounted inside a working tree. Their files and their Git
// directories belong to them, so no checkout or clean of that tree may change either.

#pragma once

#include <string>
#include <vector>

#include "platform/file.h"

namespace weir::client {

// A snapshot. Each `path` is from the root of the working tree, without a trailing '/'. Each check
// throws conflict, with the remedy. Thread-safe.
class NestedMounts {
 public:
  explicit NestedMounts(const Path& work_tree);

  const std::vector<std::string>& get_paths() const { return paths_; }

  // For a caller that removes `path` with all that is below it.
  void check_none_at_or_below(std::string_view path) const;
  // For a caller that writes or removes the file at `path`.
  void check_none_above(std::string_view path) const;

 private:
  [[noreturn]] void refuse_to_change(std::string_view path, const std::string& mount_path) const;

  const Path work_tree_;
  std::vector<std::string> paths_;
};

}  // namespace weir::client
