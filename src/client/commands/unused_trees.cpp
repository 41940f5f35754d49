#include "client/commands/unused_trees.h"

#include <algorithm>

#include "client/promises/local_work.h"
#include "client/virtual/state/layout.h"
#include "client/workspace/checkout/intent.h"
#include "client/workspace/index/index.h"
#include "git/object_walk.h"

namespace weir::client {
namespace {

std::vector<git::ObjectId> list_pack_objects(const Pack& pack) {
  std::vector<git::ObjectId> ids;
  ids.reserve(pack.get_index().get_entry_count());
  for (uint32_t position = 0; position < pack.get_index().get_entry_count(); ++position) {
    ids.push_back(pack.get_index().get_id(position));
  }
  return ids;
}

bool has_type(const ObjectStore& objects, const git::ObjectId& id, git::ObjectType type) {
  const std::optional<git::ObjectHeader> header = objects.try_read_header(id);
  return header && header->type == type;
}

bool has_local_history(const ObjectStore& objects) {
  const auto is_history = [&](const git::ObjectId& id) {
    return !has_type(objects, id, git::ObjectType::blob);
  };
  return std::ranges::any_of(objects.list_loose_objects(), is_history) ||
         std::ranges::any_of(objects.get_packs(), [&](const PackPointer& pack) {
           return !pack->is_promisor() && std::ranges::any_of(list_pack_objects(*pack), is_history);
         });
}

std::vector<git::ObjectId> list_used_root_trees(LocalRepository& repository) {
  const LocalWork work = find_local_work(repository);
  std::vector<git::ObjectId> commits = work.bases;
  std::ranges::copy(work.tag_bases, std::back_inserter(commits));
  std::vector<git::ObjectId> trees = work.promisor_trees;
  GitDirectory worktree = repository.get_directory();
  for (const Path& git_directory : list_worktree_directories(repository.get_directory())) {
    worktree.git_dir = git_directory;
    const CheckoutIntent intent = read_intent(worktree).value_or(CheckoutIntent());
    for (const auto& commit : {intent.old_head.commit, intent.new_head.commit}) {
      if (commit) {
        commits.push_back(*commit);
      }
    }
    for (const IndexEntry& entry :
         read_index(git_directory / "index", repository.get_algorithm()).entries) {
      if (entry.mode == git::kModeTree) {
        trees.push_back(entry.id);
      }
    }
  }
  const ObjectStore& objects = repository.get_objects();
  for (const git::ObjectId& commit : commits) {
    if (objects.contains(commit)) {
      trees.push_back(git::peel_to_tree(objects, commit));
    }
  }
  return trees;
}

}  // namespace

bool can_evict_trees(const LocalRepository& repository) {
  return repository.get_config().get_bool("weir.keepblobs") == false &&
         repository.parse_filter().tree_depth_limit == 0 &&
         !is_virtual_workspace(repository.get_directory());
}

absl::flat_hash_set<git::ObjectId> find_unused_trees(LocalRepository& repository,
                                                     const PackList& packs) {
  const ObjectStore& objects = repository.get_objects();
  objects.refresh();
  absl::flat_hash_set<git::ObjectId> unused;
  if (has_local_history(objects)) {
    return unused;
  }
  absl::flat_hash_set<git::ObjectId> used;
  for (std::vector<git::ObjectId> pending = list_used_root_trees(repository); !pending.empty();) {
    const git::ObjectId id = pending.back();
    pending.pop_back();
    const auto tree = used.insert(id).second ? objects.try_read(id) : std::nullopt;
    for (const git::TreeEntry& entry :
         git::TreeView(objects.get_algorithm(), tree ? ByteView(tree->data) : ByteView())) {
      if (entry.is_tree()) {
        pending.push_back(entry.id);
      }
    }
  }
  for (const PackPointer& pack : packs) {
    for (const git::ObjectId& id : list_pack_objects(*pack)) {
      if (!used.contains(id) && has_type(objects, id, git::ObjectType::tree)) {
        unused.insert(id);
      }
    }
  }
  return unused;
}

}  // namespace weir::client
