#include "client/commands/pin.h"

#include "client/commands/fetch.h"
#include "client/workspace/history/revision.h"
#include "util/algorithm.h"

namespace weir::client {
namespace {

std::vector<git::ObjectId> resolve_commits(LocalRepository& repository, ObjectFetcher& fetcher,
                                           const std::vector<std::string>& revisions) {
  std::vector<git::ObjectId> commits;
  for (const std::string& revision : revisions) {
    const git::ObjectId id = resolve_revision(repository, fetcher, revision);
    commits.push_back(
        repository.get_objects().contains(id) ? peel_to_commit(repository, fetcher, id) : id);
  }
  sort_and_deduplicate(commits);
  return commits;
}

}  // namespace

PinResult pin(LocalRepository& repository, ObjectFetcher& fetcher,
              const std::vector<std::string>& revisions) {
  if (revisions.empty()) {
    // After the fetch, `weir status` sees the same deleted branches.
    return pin_local_work(repository, fetcher, fetch(repository, fetcher).retention);
  }
  return pin_objects(repository, fetcher, resolve_commits(repository, fetcher, revisions));
}

std::vector<git::ObjectId> unpin(LocalRepository& repository, ObjectFetcher& fetcher,
                                 const std::vector<std::string>& revisions) {
  std::vector<git::ObjectId> commits = resolve_commits(repository, fetcher, revisions);
  unpin_objects(repository, fetcher, commits);
  return commits;
}

}  // namespace weir::client
