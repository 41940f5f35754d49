#include "server/submit/commit_copies.h"

#include <absl/container/flat_hash_set.h>

namespace weir::server {

CommitCopies list_commit_copies(const replication::State& state,
                                replication::RepositoryId repository_id, const CommitIds& commits) {
  CommitCopies direct_copies;
  absl::flat_hash_set<git::ObjectId> seen(commits.begin(), commits.end());
  for (CommitIds pending = commits; !pending.empty();) {
    for (const proto::LandedCommit& record :
         list_landed_commits(state, repository_id, std::exchange(pending, {}))) {
      const git::ObjectId copy = git::ObjectId::from_bytes(record.landed_id());
      if (record.landed_id() != record.submitted_id()) {
        direct_copies[git::ObjectId::from_bytes(record.submitted_id())].push_back(copy);
      }
      if (seen.insert(copy).second) {
        pending.push_back(copy);
      }
    }
  }
  CommitCopies copies;
  for (const git::ObjectId& commit : commits) {
    CommitIds ids = {commit};
    for (size_t index = 0; index < ids.size(); ++index) {
      if (const auto entry = direct_copies.find(ids[index]); entry != direct_copies.end()) {
        for (const git::ObjectId& copy : entry->second) {
          if (std::ranges::count(ids, copy) == 0) {
            ids.push_back(copy);
          }
        }
      }
    }
    if (ids.size() > 1) {
      copies[commit].assign(ids.begin() + 1, ids.end());
    }
  }
  return copies;
}

CommitCopies list_commit_siblings(const replication::State& state,
                                  replication::RepositoryId repository_id,
                                  const CommitIds& commits) {
  const auto add_ids = [](CommitIds& ids, const CommitIds& new_ids) {
    for (const git::ObjectId& id : new_ids) {
      if (std::ranges::count(ids, id) == 0) {
        ids.push_back(id);
      }
    }
  };
  CommitCopies siblings;
  absl::flat_hash_set<git::ObjectId> originals;
  for (const git::ObjectId& commit : commits) {
    CommitIds ids = list_original_commits(state, repository_id, commit);
    for (size_t index = 0; index < ids.size(); ++index) {
      add_ids(ids, list_original_commits(state, repository_id, ids[index]));
    }
    if (!ids.empty()) {
      originals.insert(ids.begin(), ids.end());
      siblings[commit] = std::move(ids);
    }
  }
  CommitCopies copies =
      list_commit_copies(state, repository_id, {originals.begin(), originals.end()});
  for (auto& [commit, ids] : siblings) {
    for (const git::ObjectId& original : CommitIds(ids)) {
      add_ids(ids, copies[original]);
    }
    std::erase(ids, commit);
  }
  return siblings;
}

std::optional<git::ObjectId> find_reached_copy(const StoredHistory& history,
                                               const CommitCopies& copies,
                                               const git::ObjectId& commit,
                                               const git::ObjectId& tip) {
  const auto entry = copies.find(commit);
  if (entry == copies.end()) {
    return std::nullopt;
  }
  for (const git::ObjectId& copy : entry->second) {
    if (history.has_commit(copy) && history.list_commits({{copy}}, {{tip}}).empty()) {
      return copy;
    }
  }
  return std::nullopt;
}

}  // namespace weir::server
