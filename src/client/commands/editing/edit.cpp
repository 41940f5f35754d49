#include "client/commands/editing/edit.h"

#include "client/commands/lock_patterns.h"
#include "client/commands/locks.h"
#include "client/store/paths.h"
#include "platform/directory.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Each further sync is for an edit that has landed since the previous one.
constexpr int kMaxSyncCount = 5;

std::vector<std::string> expand_patterns(LocalRepository& repository, ObjectFetcher& fetcher,
                                         std::vector<std::string> patterns, bool allows_new_files) {
  const Path& root = repository.get_directory().work_tree;
  for (std::string& pattern : patterns) {
    if (get_entry_type(root / pattern) == FileType::directory) {
      pattern = join_path(pattern, "**");
    }
  }
  std::vector<std::string> paths =
      expand_lock_patterns(repository, fetcher, patterns, allows_new_files);
  const git::SparseProfile cone = read_sparse_state(repository).value_or(SparseState()).cone;
  const auto is_outside = [&](const std::string& path) {
    return !cone.includes_file(path) && !Directory::open_root(root).get_status_below(path);
  };
  if (const auto path = std::ranges::find_if(paths, is_outside); path != paths.end()) {
    throw Error(ErrorCode::invalid_input,
                "nothing was locked: {} is outside the profile; run 'weir profile add -d {}'",
                quote_text(*path), escape_text(strip_trailing_slash(get_parent_prefix(*path))));
  }
  return paths;
}

}  // namespace

EditResult edit_files(LocalRepository& repository, ObjectFetcher& fetcher,
                      const std::vector<std::string>& patterns, bool allows_new_files) {
  EditResult result;
  // The server refuses the lock of an outdated file, so an up-to-date one costs no sync.
  for (int sync_count = 0;; ++sync_count) {
    try {
      result.paths = expand_patterns(repository, fetcher, patterns, allows_new_files);
      lock_paths(repository, fetcher, result.paths, {});
      return result;
    } catch (const AlreadyLockedError&) {
      throw;
    } catch (const Error& error) {
      const Head head = repository.read_head();
      const bool may_be_outdated =
          error.get_code() == ErrorCode::conflict || error.get_code() == ErrorCode::not_found;
      if (!may_be_outdated || !head.branch || sync_count == kMaxSyncCount) {
        throw;
      }
      result.sync = sync({}, fetcher.get_progress()).result;
      if (result.sync->new_head == head) {
        throw;
      }
      repository.get_objects().refresh();
      repository.reload_config();
    }
  }
}

}  // namespace weir::client
