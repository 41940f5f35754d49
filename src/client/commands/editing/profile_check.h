// A file outside the profile is absent without being deleted, and a file that a user creates there
// is no edit of the server's. So the working tree says nothing about such a path.

#pragma once

#include "client/workspace/index/encoded_index.h"
#include "client/workspace/sparse/selection.h"
#include "platform/directory.h"

namespace weir::client {

class ProfileCheck {
 public:
  // `index` must outlive the object.
  ProfileCheck(const LocalRepository& repository, const EncodedIndex& index);

  // Under sparse patterns that are no cone, the skip-worktree bit of an absent file decides.
  bool is_outside(const std::string& path) const;
  bool has_file(const std::string& path) const;
  // Throws conflict, with `consequence` in the message.
  [[noreturn]] static void refuse_path(const std::string& path, std::string_view consequence);

 private:
  const EncodedIndex& index_;
  const git::SparseProfile cone_;
  const Directory root_;
};

}  // namespace weir::client
