#include "client/commands/editing/pending_commits.h"

#include "client/commands/fetch.h"
#include "client/push/landing_query.h"
#include "client/store/paths.h"
#include "client/workspace/history/tracking.h"
#include "platform/file_system.h"

namespace weir::client {
namespace {

constexpr std::chrono::seconds kRetryTimeout{2};

Path get_record_path(const GitDirectory& directory) {
  return directory.git_dir / "weir-submit";
}

}  // namespace

UnsubmittedCommits query_unsubmitted_commits(LocalRepository& repository, Progress& progress) {
  UnsubmittedCommits commits = list_unsubmitted_commits(repository);
  const Head head = repository.read_head();
  const auto branch = head.branch ? find_upstream(repository, *head.branch) : std::nullopt;
  if (commits.ids.empty() || !branch) {
    return commits;
  }
  try {
    ObjectFetcher fetcher(repository, progress);
    fetcher.limit_retry_timeout(kRetryTimeout);
    // Only a fetch shows a commit that has landed under its own id.
    fetch(repository, fetcher, {.ref_names = {{*branch}}});
    commits = list_unsubmitted_commits(repository);
    exclude_landed_commits(fetcher.get_remote(), *branch, commits);
  } catch (const Error& error) {
    progress.warn(fmt::format("cannot ask the server whether your commits have landed already: {}",
                              error.what()));
  }
  return commits;
}

// It is not flushed. A commit whose record is lost stays, as one that the user has made.
void record_pending_commit(const GitDirectory& directory, const git::ObjectId& id) {
  const Path path = get_record_path(directory);
  write_file(path, fmt::format("{}{}\n", read_file_if_exists(path).value_or(""), id));
}

void forget_pending_commits(const GitDirectory& directory) {
  try_remove_file(get_record_path(directory));
}

git::ObjectId skip_pending_commits(LocalRepository& repository, const git::ObjectId& tip,
                                   Progress& progress) {
  const Bytes record =
      read_file_if_exists(get_record_path(repository.get_directory())).value_or("");
  const auto is_recorded = [&](const git::ObjectId& id) {
    return record.find(id.to_hex()) != Bytes::npos;
  };
  if (!is_recorded(tip)) {
    return tip;
  }
  UnsubmittedCommits commits = query_unsubmitted_commits(repository, progress);
  const auto last = std::ranges::find(commits.ids, tip);
  if (last == commits.ids.end()) {
    return tip;
  }
  commits.ids.erase(last, commits.ids.end());
  while (!commits.ids.empty() && is_recorded(commits.ids.back())) {
    commits.ids.pop_back();
  }
  return commits.ids.empty() ? commits.base : commits.ids.back();
}

}  // namespace weir::client
