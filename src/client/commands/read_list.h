// Read lists carry the paths that a job reads from one mount to another, on any host. A list has
// one path a line, from the root of the workspace, quoted as Git does if it has unusual bytes.

#pragma once

#include "client/fetch/object_fetcher.h"

namespace weir::client {

// The paths that the mount has read since its last sync. Throws invalid_input for real files.
std::vector<std::string> list_read_paths(const GitDirectory& directory);
// Returns the line for `path`, without the line feed.
std::string format_read_list_line(std::string_view path);

// The value of --read-list.
class ReadList {
 public:
  // `source` is a file, which is read at once, or ":PATH" for a file of the commit that will be
  // checked out. Throws not_found for an absent file.
  explicit ReadList(const std::string& source);

  // Call it after a checkout. A mount starts to fetch the paths, and real files need nothing. The
  // list is a hint, so a failure is only a warning.
  void start_prefetch(LocalRepository& repository, ObjectFetcher& fetcher) const;

 private:
  std::optional<std::string> path_in_commit_;
  Bytes text_;
};

}  // namespace weir::client
