#include "client/workspace/history/unsubmitted_commits.h"

#include <absl/container/flat_hash_set.h>

#include "client/store/git_command.h"
#include "client/store/git_writes.h"
#include "client/store/promisor_objects.h"
#include "client/workspace/history/divergence.h"
#include "client/workspace/history/tracking.h"
#include "git/commit.h"
#include "git/object_walk.h"
#include "git/replay.h"
#include "util/clock.h"
#include "util/unix_time.h"

namespace weir::client {

UnsubmittedCommits list_unsubmitted_commits(LocalRepository& repository, const git::ObjectId& tip,
                                            const git::ObjectId& upstream) {
  const ObjectStore& objects = repository.get_objects();
  const PromisorObjects fetched_objects(objects);
  UnsubmittedCommits commits{.base = tip};
  if (tip == upstream || fetched_objects.contains(tip)) {
    return commits;
  }
  std::vector<git::ObjectId> remote_tips = {upstream};
  // A pushed commit is in no promisor pack until a fetch has brought a descendant.
  for (const LocalRef& ref : repository.get_refs().list("refs/remotes/")) {
    if (!fetched_objects.contains(ref.id)) {
      remote_tips.push_back(ref.id);
    }
  }
  const Divergence divergence = find_divergence(objects, {&tip, 1}, remote_tips);
  const absl::flat_hash_set<git::ObjectId> local_ids(divergence.only_left.begin(),
                                                     divergence.only_left.end());
  while (local_ids.contains(commits.base) && !fetched_objects.contains(commits.base)) {
    const Bytes content = objects.read(commits.base, git::ObjectType::commit);
    const git::Commit commit = git::parse_commit(objects.get_algorithm(), content);
    if (commit.parents.size() != 1) {
      break;
    }
    commits.ids.push_back(std::exchange(commits.base, commit.parents.front()));
  }
  std::ranges::reverse(commits.ids);
  return commits;
}

UnsubmittedCommits list_unsubmitted_commits(LocalRepository& repository) {
  const Head head = repository.read_head();
  if (!head.commit) {
    throw Error(ErrorCode::invalid_input, "the current branch has no commits");
  }
  const auto upstream = head.branch ? resolve_upstream(repository, *head.branch) : std::nullopt;
  return list_unsubmitted_commits(repository, *head.commit, upstream.value_or(*head.commit));
}

git::TreeEdits list_base_versions(LocalRepository& repository, ObjectFetcher& fetcher,
                                  const UnsubmittedCommits& commits) {
  const FetchingReader objects(repository, fetcher);
  git::TreeEdits versions;
  git::ObjectId parent = commits.base;
  for (const git::ObjectId& id : commits.ids) {
    // The first commit that changes a file has the version of the base in its parent.
    versions.merge(git::list_tree_edits(objects, git::peel_to_tree(objects, id),
                                        git::peel_to_tree(objects, parent)));
    parent = id;
  }
  return versions;
}

git::ObjectId rewrite_commits(git::ObjectOverlay& objects, std::span<const git::ObjectId> ids,
                              const git::ObjectId& new_base, TreeRewriter rewrite_tree) {
  git::ObjectId tip = new_base;
  for (const git::ObjectId& id : ids) {
    const Bytes content = objects.read(id, git::ObjectType::commit);
    const git::Commit commit = git::parse_commit(objects.get_algorithm(), content);
    const git::ObjectId old_parent_tree = git::peel_to_tree(objects, commit.parents.front());
    const git::ObjectId new_parent_tree = git::peel_to_tree(objects, tip);
    const git::ObjectId tree = rewrite_tree(old_parent_tree, commit.tree, new_parent_tree);
    if (tree == new_parent_tree && commit.tree != old_parent_tree) {
      continue;
    }
    if (tree == commit.tree && tip == commit.parents.front()) {
      tip = id;
    } else if (git::is_signed_commit(content)) {
      throw Error(ErrorCode::conflict,
                  "nothing was changed, because rewriting commit {} would invalidate its "
                  "signature; use 'git rebase'",
                  id);
    } else {
      tip = objects.add_object(git::ObjectType::commit,
                               git::rewrite_commit(content, tree, tip, get_unix_time()));
    }
  }
  return tip;
}

void store_local_objects(LocalRepository& repository, const git::ObjectOverlay& objects) {
  if (objects.is_empty()) {
    return;
  }
  const Bytes pack = objects.encode_pack();
  run_git(repository.get_directory(), {.arguments = {"unpack-objects", "-q"}, .input = pack});
  repository.get_objects().refresh();
}

void reset_head(const LocalRepository& repository, const Head& head, const git::ObjectId& commit,
                std::string_view reflog_message) {
  if (repository.read_head() != head) {
    throw Error(ErrorCode::conflict, "HEAD has moved during the command; run it again");
  }
  flush_git_writes(repository.get_directory());  // The ref is durable, so its objects must be.
  repository.get_refs().update({{head.branch.value_or("HEAD"), commit, head.commit}},
                               reflog_message);
}

}  // namespace weir::client
