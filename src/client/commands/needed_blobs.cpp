#include "client/commands/needed_blobs.h"

#include "client/promises/pins.h"
#include "client/store/paths.h"
#include "client/workspace/checkout/intent.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/index/index.h"
#include "git/object_walk.h"

namespace weir::client {
namespace {

// Skips absent trees, and those in `visited_trees`.
void add_blobs_of_tree(const ObjectStore& objects, const git::ObjectId& root,
                       ObjectIdSet& visited_trees, ObjectIdSet& ids) {
  for (std::vector<git::ObjectId> pending = {root}; !pending.empty();) {
    const std::optional<git::Object> tree = objects.try_read(pending.back());
    pending.pop_back();
    for (const git::TreeEntry& entry :
         git::TreeView(objects.get_algorithm(), tree ? ByteView(tree->data) : ByteView())) {
      if (!entry.is_tree()) {
        ids.insert(entry.id);
      } else if (visited_trees.insert(entry.id).second) {
        pending.push_back(entry.id);
      }
    }
  }
}

}  // namespace

std::vector<GitDirectory> list_worktrees(const GitDirectory& directory) {
  std::vector<GitDirectory> worktrees;
  for (Path& git_directory : list_worktree_directories(directory)) {
    worktrees.emplace_back(directory).git_dir = std::move(git_directory);
  }
  return worktrees;
}

ObjectIdSet list_blobs_of_interrupted_checkouts(LocalRepository& repository) {
  const ObjectStore& objects = repository.get_objects();
  ObjectIdSet ids;
  ObjectIdSet visited_trees;
  for (const GitDirectory& worktree : list_worktrees(repository.get_directory())) {
    const CheckoutIntent intent = read_intent(worktree).value_or(CheckoutIntent());
    for (const auto& commit : {intent.old_head.commit, intent.new_head.commit}) {
      if (commit && objects.try_read_header(*commit)) {
        add_blobs_of_tree(objects, git::peel_to_tree(objects, *commit), visited_trees, ids);
      }
    }
  }
  return ids;
}

ObjectIdSet list_blobs_in_use(LocalRepository& repository, bool includes_checked_out) {
  ObjectIdSet ids = list_blobs_of_interrupted_checkouts(repository);
  for (const Path& git_directory : list_worktree_directories(repository.get_directory())) {
    for (const IndexEntry& entry :
         read_index(git_directory / "index", repository.get_algorithm()).entries) {
      if (!entry.skips_worktree &&
          (!includes_checked_out || get_base_name(entry.path) == ".gitattributes")) {
        ids.insert(entry.id);
      }
    }
  }
  return ids;
}

void add_blobs_of_commits(LocalRepository& repository, ObjectFetcher& fetcher,
                          std::span<const git::ObjectId> commits, ObjectIdSet& ids) {
  const ObjectStore& objects = repository.get_objects();
  ObjectIdSet visited_trees;
  for (const git::ObjectId& commit : commits) {
    add_blobs_of_tree(objects, read_commit_tree(repository, fetcher, commit), visited_trees, ids);
  }
}

void add_blobs_of_local_work(LocalRepository& repository, ObjectFetcher& fetcher,
                             const LocalWork& work, ObjectIdSet& ids) {
  ids.insert(work.changed_blobs.begin(), work.changed_blobs.end());
  std::vector<git::ObjectId> bases = work.bases;
  std::ranges::copy(work.tag_bases, std::back_inserter(bases));
  std::ranges::copy(work.reflog_bases, std::back_inserter(bases));
  add_blobs_of_commits(
      repository, fetcher,
      find_unreachable_objects(repository.get_algorithm(), fetcher.get_remote(), bases), ids);
}

}  // namespace weir::client
