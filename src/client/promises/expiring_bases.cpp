#include "client/promises/expiring_bases.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "client/promises/pins.h"
#include "client/store/promise_ledger.h"
#include "client/store/promisor_objects.h"
#include "client/workspace/history/divergence.h"
#include "git/commit.h"
#include "git/object_walk.h"

namespace weir::client {
namespace {

using IdSet = absl::flat_hash_set<git::ObjectId>;

IdSet list_unshared_commits(const ObjectStore& objects, std::span<const LocalRef> refs,
                            std::span<const git::ObjectId> remote_tips) {
  const IdSet remote_set(remote_tips.begin(), remote_tips.end());
  std::vector<git::ObjectId> local_commits;
  for (const LocalRef& ref : refs) {
    if (!remote_set.contains(ref.id)) {
      local_commits.push_back(ref.id);
    }
  }
  if (local_commits.empty()) {
    return {};
  }
  std::vector<git::ObjectId> remote_commits;
  for (const git::ObjectId& tip : remote_tips) {
    if (objects.contains(tip)) {
      remote_commits.push_back(git::peel_tags(objects, tip).id);
    }
  }
  const std::vector<git::ObjectId> commits =
      find_divergence(objects, local_commits, remote_commits).only_left;
  return {commits.begin(), commits.end()};
}

// Moves the commits that came from the server out of `commits`, and returns them.
std::vector<git::ObjectId> extract_promisor_commits(const ObjectStore& objects, IdSet& commits) {
  const PromisorObjects promisor_objects(objects);
  std::vector<git::ObjectId> extracted;
  std::ranges::copy_if(commits, std::back_inserter(extracted),
                       [&](const git::ObjectId& id) { return promisor_objects.contains(id); });
  for (const git::ObjectId& id : extracted) {
    commits.erase(id);
  }
  return extracted;
}

// Walks from `tip` through `local_commits`, and returns the first other commits.
std::vector<git::ObjectId> find_bases(const ObjectStore& objects, const IdSet& local_commits,
                                      const git::ObjectId& tip) {
  std::vector<git::ObjectId> bases;
  std::vector<git::ObjectId> pending = {tip};
  IdSet visited;
  while (!pending.empty()) {
    const git::ObjectId id = pending.back();
    pending.pop_back();
    if (!visited.insert(id).second) {
      continue;
    }
    if (!local_commits.contains(id)) {
      bases.push_back(id);
    } else if (const std::optional<git::Object> commit = objects.try_read(id)) {
      std::ranges::copy(git::parse_commit(objects.get_algorithm(), commit->data).parents,
                        std::back_inserter(pending));
    }
  }
  return bases;
}

}  // namespace

std::vector<LocalRef> list_local_work(const LocalRepository& repository, bool includes_all_work) {
  std::vector<LocalRef> refs = repository.get_refs().list(kBranchPrefix);
  if (includes_all_work) {
    if (const Head head = repository.read_head(); !head.branch && head.commit) {
      refs.push_back({"HEAD", *head.commit});
    }
    if (const std::optional<git::ObjectId> stash = repository.get_refs().resolve("refs/stash")) {
      refs.push_back({"refs/stash", *stash});
    }
  }
  return refs;
}

std::vector<UnpushedWork> list_unpushed_work(ObjectFetcher& fetcher, std::span<const LocalRef> refs,
                                             std::span<const git::ObjectId> remote_tips) {
  const ObjectStore& objects = fetcher.get_repository().get_objects();
  IdSet local_commits = list_unshared_commits(objects, refs, remote_tips);
  if (const auto fetched = extract_promisor_commits(objects, local_commits); !fetched.empty()) {
    const auto dropped =
        find_unreachable_objects(objects.get_algorithm(), fetcher.get_remote(), fetched);
    local_commits.insert(dropped.begin(), dropped.end());
  }
  std::vector<UnpushedWork> work;
  for (const LocalRef& ref : refs) {
    std::vector<git::ObjectId> bases = find_bases(objects, local_commits, ref.id);
    if (bases != std::vector{ref.id}) {
      work.push_back({ref, std::move(bases)});
    }
  }
  return work;
}

std::vector<ExpiringBase> find_expiring_bases(LocalRepository& repository,
                                              std::span<const LocalRef> refs,
                                              std::span<const git::ObjectId> remote_tips) {
  const ObjectStore& objects = repository.get_objects();
  const IdSet unshared = list_unshared_commits(objects, refs, remote_tips);
  IdSet local_commits = unshared;
  extract_promisor_commits(objects, local_commits);
  std::map<git::ObjectId, ExpiringBase> bases;
  for (const LocalRef& ref : refs) {
    for (const git::ObjectId& commit : find_bases(objects, local_commits, ref.id)) {
      if (unshared.contains(commit)) {
        bases.try_emplace(commit, ExpiringBase{commit}).first->second.refs.push_back(ref.name);
      }
    }
  }
  if (bases.empty()) {
    return {};
  }
  for (const Promise& promise : read_promises(repository.get_directory())) {
    if (const auto base = bases.find(promise.tip); base != bases.end()) {
      base->second.expiry_time =
          std::max(base->second.expiry_time.value_or(0), promise.expiry_time);
      base->second.is_pinned |= promise.ref.empty();
    }
  }
  std::vector<ExpiringBase> result;
  result.reserve(bases.size());
  for (auto& [commit, base] : bases) {
    result.push_back(std::move(base));
  }
  return result;
}

}  // namespace weir::client
