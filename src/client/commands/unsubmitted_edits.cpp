#include "client/commands/unsubmitted_edits.h"

#include "client/promises/expiring_bases.h"
#include "client/promises/survey.h"
#include "client/workspace/checkout/unnamed_tips.h"
#include "client/workspace/files/uncommitted_edits.h"
#include "client/workspace/history/divergence.h"
#include "client/workspace/history/tracking.h"
#include "util/text.h"

namespace weir::client {
namespace {

using Paths = std::set<std::string>;

bool is_ancestor_of_any(const ObjectStore& objects, const git::ObjectId& commit,
                        std::span<const git::ObjectId> tips) {
  return !tips.empty() && find_divergence(objects, std::span(&commit, 1), tips).only_left.empty();
}

// Those of `paths` that differ between `work` and `commit`, a commit of the remote. It returns all
// `paths` if another base of `work` descends from `commit`, since an equal version may be a revert.
Paths list_differing_paths(LocalRepository& repository, const FetchingReader& objects,
                           const UnpushedWork& work, const std::optional<git::ObjectId>& commit,
                           const Paths& paths) {
  if (!commit || paths.empty()) {
    return paths;
  }
  Paths changed_paths = list_changed_files(objects, *commit, work.ref.id, paths);
  if (changed_paths.size() == paths.size()) {
    return paths;
  }
  std::vector<git::ObjectId> other_bases = work.bases;
  std::erase(other_bases, *commit);
  return is_ancestor_of_any(repository.get_objects(), *commit, other_bases) ? paths : changed_paths;
}

// Those of `edited_paths` whose version in `work` has not landed in its destination.
Paths list_unlanded_paths(LocalRepository& repository, const FetchingReader& objects,
                          const UnpushedWork& work, const EditDestinations& destinations,
                          const Paths& edited_paths) {
  std::optional<git::ObjectId> tip = resolve_server_branch(repository, destinations.server_branch);
  // If `server_branch` was never pushed, the default branch stands in for work that is based on it.
  const bool uses_default_branch = !tip;
  if (uses_default_branch) {
    tip = resolve_server_branch(repository, "");
    if (tip && !std::ranges::all_of(work.bases, [&](const git::ObjectId& base) {
          return is_ancestor_of_any(repository.get_objects(), base, std::span(&*tip, 1));
        })) {
      tip.reset();
    }
  }
  Paths unlanded_paths = list_differing_paths(repository, objects, work, tip, edited_paths);
  if (uses_default_branch) {
    std::ranges::set_intersection(edited_paths, destinations.scoped_paths,
                                  std::inserter(unlanded_paths, unlanded_paths.end()));
  }
  for (const auto& [scope, scope_paths] : destinations.paths_by_other_scope) {
    const std::optional<git::ObjectId> scope_tip = resolve_server_branch(repository, scope);
    if (scope_tip && work.ref.name.starts_with(kBranchPrefix) &&
        scope_tip == resolve_upstream(repository, work.ref.name)) {
      std::erase_if(unlanded_paths, [&](const auto& path) { return scope_paths.contains(path); });
      Paths paths;
      std::ranges::set_intersection(edited_paths, scope_paths, std::inserter(paths, paths.end()));
      unlanded_paths.merge(list_differing_paths(repository, objects, work, scope_tip, paths));
    }
  }
  return unlanded_paths;
}

std::map<std::string, std::string> find_committed_edits(
    LocalRepository& repository, ObjectFetcher& fetcher, const Paths& paths,
    const EditDestinations& destinations, std::span<const git::ObjectId> remote_tips) {
  std::map<std::string, std::string> locations;
  const FetchingReader objects(repository, fetcher);
  std::vector<LocalRef> refs = list_local_work(repository, false);
  std::ranges::copy(list_stash_commits(repository), std::back_inserter(refs));
  std::ranges::copy(list_unnamed_tips(repository), std::back_inserter(refs));
  for (const UnpushedWork& work : list_unpushed_work(fetcher, refs, remote_tips)) {
    Paths edited_paths =
        work.bases.empty() ? list_changed_files(objects, git::ObjectId(repository.get_algorithm()),
                                                work.ref.id, paths)
                           : paths;
    for (const git::ObjectId& base : work.bases) {
      edited_paths = list_differing_paths(repository, objects, work, base, edited_paths);
    }
    if (edited_paths.empty()) {
      continue;
    }
    for (const std::string& path :
         list_unlanded_paths(repository, objects, work, destinations, edited_paths)) {
      locations.emplace(path, work.ref.name);
    }
  }
  return locations;
}

}  // namespace

std::optional<git::ObjectId> resolve_server_branch(const LocalRepository& repository,
                                                   const std::string& server_branch) {
  return repository.get_refs().resolve(
      find_tracking_ref(read_refspecs(repository), server_branch)
          .value_or(fmt::format("refs/remotes/{}/HEAD", repository.get_remote_name())));
}

void add_unsubmitted_edits(LocalRepository& repository, ObjectFetcher& fetcher,
                           const std::set<std::string>& paths, const EditDestinations& destinations,
                           std::map<std::string, std::string>& locations) {
  visit_uncommitted_edits(
      repository, fetcher, paths, [&](const std::string& path, const Path& root) {
        locations.emplace(
            path, root.empty() ? "uncommitted" : "uncommitted in " + quote_text(root.string()));
      });
  locations.merge(find_uncovered_work(repository, [&](const auto& tips) {
    return find_committed_edits(repository, fetcher, paths, destinations, tips);
  }));
}

}  // namespace weir::client
