#include "client/commands/editing/profile_check.h"

#include "client/store/paths.h"
#include "util/text.h"

namespace weir::client {

ProfileCheck::ProfileCheck(const LocalRepository& repository, const EncodedIndex& index)
    : index_(index),
      cone_(read_sparse_state(repository).value_or(SparseState()).cone),
      root_(Directory::open_root(repository.get_directory().work_tree)) {}

bool ProfileCheck::is_outside(const std::string& path) const {
  const IndexRecord* record = index_.find(path);
  return !cone_.includes_file(path) ||
         (record != nullptr && record->skips_worktree() && !has_file(path));
}

bool ProfileCheck::has_file(const std::string& path) const {
  const std::optional<FileStatus> status = root_.get_status_below(path);
  return status && !status->is_directory();
}

void ProfileCheck::refuse_path(const std::string& path, std::string_view consequence) {
  throw Error(ErrorCode::conflict, "{}: {} is outside the profile; run 'weir profile add -d {}'",
              consequence, quote_text(path),
              escape_text(strip_trailing_slash(get_parent_prefix(path))));
}

}  // namespace weir::client
