#include "client/commands/unsubmitted_edits.h"

#include "client/promises/expiring_bases.h"
#include "client/promises/survey.h"
#include "client/workspace/checkout/unnamed_tips.h"
#include "client/workspace/files/uncommitted_edits.h"
#include "client/workspace/history/tracking.h"
#include "util/text.h"

namespace weir::client {
namespace {

using Paths = std::set<std::string>;

std::map<std::string, std::string> find_committed_edits(
    LocalRepository& repository, ObjectFetcher& fetcher, const Paths& paths,
    const std::string& server_branch, std::span<const git::ObjectId> remote_tips) {
  std::map<std::string, std::string> locations;
  const auto upstream = repository.get_refs().resolve(
      find_tracking_ref(read_refspecs(repository), server_branch)
          .value_or(fmt::format("refs/remotes/{}/HEAD", repository.get_remote_name())));
  const FetchingReader objects(repository, fetcher);
  std::vector<LocalRef> refs = list_local_work(repository, false);
  std::ranges::copy(list_stash_commits(repository), std::back_inserter(refs));
  std::ranges::copy(list_unnamed_tips(repository), std::back_inserter(refs));
  for (auto [ref, bases] : list_unpushed_work(fetcher, refs, remote_tips)) {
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
  std::map<std::string, std::string> locations;
  for (const auto& [path, root] : find_uncommitted_edits(repository, fetcher, paths)) {
    locations.emplace(path,
                      root.empty() ? "uncommitted" : "uncommitted in " + quote_text(root.native()));
  }
  locations.merge(find_uncovered_work(repository, [&](const auto& tips) {
    return find_committed_edits(repository, fetcher, paths, server_branch, tips);
  }));
  return locations;
}

}  // namespace weir::client
