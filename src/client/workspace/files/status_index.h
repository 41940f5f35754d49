// `git status` saves what it has learnt in the index, which makes the next one faster. If it is
// killed meanwhile, its index.lock stops every later command. So it gets a second name of the
// index, and Weir installs the result under a lock of its own, which a later command can prove
// stale.

#pragma once

#include "client/store/local_repository.h"
#include "platform/file_status.h"

namespace weir::client {

// No method throws, since saving is optional. Not thread-safe.
class StatusIndex {
 public:
  // `repository` must outlive the object.
  explicit StatusIndex(const LocalRepository& repository);
  StatusIndex(StatusIndex&&) = delete;
  ~StatusIndex();

  // For the environment of `git status`. Without a second name, as on a read-only disk or beside
  // another `weir status`, it makes Git save nothing.
  std::string get_variable() const;
  // Replaces the index by what Git has saved, unless another program has changed it.
  void install_result() const;

 private:
  const LocalRepository& repository_;
  std::optional<File> lock_;  // On the directory of `path_`.
  Path path_;
  std::optional<FileStatus> old_status_;  // Set if `path_` was linked.
};

}  // namespace weir::client
