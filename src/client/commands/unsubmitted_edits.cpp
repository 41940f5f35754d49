#include "client/commands/unsubmitted_edits.h"

#include "client/commands/workspace_lock.h"
#include "client/promises/expiring_bases.h"
#include "client/promises/survey.h"
#include "client/workspace/files/local_changes.h"
#include "client/workspace/history/tracking.h"
#include "git/object_walk.h"
#include "git/tree_diff.h"

namespace weir::client {
namespace {

using Paths = std::set<std::string>;

// The files among `paths` that differ between two commits. A zero id has no files.
Paths list_changed_files(const git::ObjectSource& objects, const git::ObjectId& old_commit,
                         const git::ObjectId& new_commit, const Paths& paths) {
  const auto get_tree = [&](const git::ObjectId& commit) {
    return commit.is_zero() ? commit : git::peel_to_tree(objects, commit);
  };
  Paths changed_paths;
  git::diff_trees(objects, get_tree(old_commit), get_tree(new_commit),
                  [&](const git::TreeChange& change) {
                    const std::string path(change.path);
                    if (!change.is_tree() && paths.contains(path)) {
                      changed_paths.insert(path);
                    }
                    const auto next = paths.lower_bound(path + '/');
                    return next != paths.end() && next->starts_with(path + '/');
                  });
  return changed_paths;
}

Paths list_uncommitted_edits(LocalRepository& repository, ObjectFetcher& fetcher,
                             const Paths& paths) {
  Paths edited_paths;
  std::ranges::set_intersection(list_uncommitted_paths(repository, fetcher), paths,
                                std::inserter(edited_paths, edited_paths.end()));
  const git::ObjectId zero_id(repository.get_algorithm());
  const Paths tracked_paths =
      list_changed_files(FetchingReader(repository, fetcher), zero_id,
                         repository.read_head().commit.value_or(zero_id), paths);
  for (const std::string& path : paths) {
    if (!tracked_paths.contains(path) &&
        exists(symlink_status(repository.get_directory().work_tree / path))) {
      edited_paths.insert(path);
    }
  }
  return edited_paths;
}

std::map<std::string, std::string> find_committed_edits(
    LocalRepository& repository, ObjectFetcher& fetcher, const Paths& paths,
    const std::string& server_branch, std::span<const git::ObjectId> remote_tips) {
  std::map<std::string, std::string> locations;
  const auto upstream = repository.get_refs().resolve(
      find_tracking_ref(read_refspecs(repository), server_branch)
          .value_or(fmt::format("refs/remotes/{}/HEAD", repository.get_remote_name())));
  const FetchingReader objects(repository, fetcher);
  for (auto [ref, bases] :
       list_unpushed_work(repository, list_local_work(repository, true), remote_tips)) {
    if (bases.empty()) {
      bases.emplace_back(repository.get_algorithm());
    }
    if (upstream) {
      bases.push_back(*upstream);
    }
    Paths edited_paths = paths;
    for (const git::ObjectId& base : bases) {
      edited_paths = list_changed_files(objects, base, ref.id, edited_paths);
    }
    for (const std::string& path : edited_paths) {
      locations.emplace(path, ref.name);
    }
  }
  return locations;
}

}  // namespace

std::map<std::string, std::string> find_unsubmitted_edits(LocalRepository& repository,
                                                          ObjectFetcher& fetcher,
                                                          const std::set<std::string>& paths,
                                                          const std::string& server_branch) {
  const WorkspaceLock lock(repository, fetcher, LockPurpose::inspect);
  std::map<std::string, std::string> locations;
  for (const std::string& path : list_uncommitted_edits(repository, fetcher, paths)) {
    locations.emplace(path, "uncommitted");
  }
  locations.merge(find_uncovered_work(repository, [&](const auto& tips) {
    return find_committed_edits(repository, fetcher, paths, server_branch, tips);
  }));
  return locations;
}

}  // namespace weir::client
