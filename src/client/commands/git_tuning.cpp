#include "client/commands/git_tuning.h"

#include "client/store/versioned_settings.h"
#include "client/workspace/index/encoded_index.h"

namespace weir::client {
namespace {

// Without a monitor, `git status` takes about 50 ms for this many files.
constexpr size_t kMinMonitoredFileCount = 20'000;
// Each Git command spends about 100 ms on this many entries.
constexpr size_t kMinAdvisedSkippedCount = 100'000;

}  // namespace

void check_git_version(const CloneOptions& options) {
  if (options.has_sparse_index == true && !options.is_agent && !is_git_current()) {
    throw Error(ErrorCode::invalid_input,
                "--sparse-index needs Git 2.56 or later in PATH, since an older one can lose "
                "staged work in a sparse index");
  }
}

void configure_index_format(const GitDirectory& directory, const CloneOptions& options,
                            const Config& user_config) {
  if (options.is_agent) {
    return;
  }
  if (options.has_sparse_index == false) {
    update_config(directory, {{"index.sparse", {"false"}}});
  } else if (options.has_sparse_index == true ||
             (options.selection != Selection() && !user_config.get_string("index.sparse"))) {
    add_versioned_settings(directory, VersionedSettings::sparse_index);
  }
}

void tune_large_workspace(const LocalRepository& repository, const CloneOptions& options,
                          Progress& progress) {
  if (options.is_agent || options.skips_flush || options.is_virtual) {
    return;
  }
  const Config& config = repository.get_config();
  const auto index = EncodedIndex::read(repository.get_index_path(), repository.get_algorithm());
  const size_t skipped_count = std::ranges::count_if(index.records, &IndexRecord::skips_worktree);
  const size_t file_count = index.records.size() - skipped_count;
  if (file_count >= kMinMonitoredFileCount && !config.get_string("core.fsmonitor") &&
      !config.get_string("core.untrackedCache")) {
    add_versioned_settings(repository.get_directory(), VersionedSettings::file_monitor);
  }
  if (skipped_count >= std::max(kMinAdvisedSkippedCount, file_count) &&
      !config.get_string("index.sparse")) {
    progress.warn(fmt::format(
        "Git's commands will be slow here, since the index also lists the {} files outside the "
        "profile. Git 2.56 or later uses a sparse index in this workspace, as with 'weir clone "
        "--sparse-index'",
        skipped_count));
  }
}

}  // namespace weir::client
