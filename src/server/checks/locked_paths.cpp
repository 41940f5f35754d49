#include "server/checks/locked_paths.h"

#include <algorithm>
#include <functional>

#include "replication/model/refs.h"
#include "server/checks/portable_names.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::LockFence;
using replication::LockRecord;

// Past this the fence covers the whole tree, which keeps the log entry small.
constexpr size_t kMaxFenceHashCount = 50'000;
constexpr size_t kMaxExactFenceHashCount = 2'000'000;

}  // namespace

void LockedPaths::set_scope(const std::string& scope) {
  scope_ = scope;
  edits_by_commit_.clear();
}

bool LockedPaths::lacks_trunk() const {
  return scope_.empty() && has_branches_without_default(context_.state, context_.repository);
}

bool LockedPaths::select_path(std::string_view path, bool is_directory) {
  const replication::RepositoryId repository_id = context_.repository.id;
  if (is_directory && (context_.needs_exact_lock_fence ||
                       has_lock_with_prefix(context_.state, repository_id, scope_,
                                            path.empty() ? "" : std::string(path) + '/'))) {
    return true;
  }
  const std::string folded_path = fold_name(path);
  path_hashes_.insert({LockFence::hash_path(path), LockFence::hash_path(folded_path)});
  if (!is_directory && find_lock(context_.state, repository_id, path, scope_)) {
    return true;
  }
  has_other_spelling_ |= has_lock_with_folded_prefix(context_.state, repository_id, scope_,
                                                     folded_path + (is_directory ? '/' : '\0'));
  return false;
}

LockRecord LockedPaths::get_lock(std::string_view path) const {
  return *find_lock(context_.state, context_.repository.id, path, scope_);
}

PathSet LockedPaths::list_own_paths(PathSet paths) const {
  std::erase_if(paths,
                [&](const std::string& path) { return get_lock(path).owner != context_.author; });
  return paths;
}

std::string LockedPaths::describe_violation(std::string_view path) const {
  return fmt::format("{} is locked by {}, and you are {}", quote_text(path),
                     escape_text(get_lock(path).owner), escape_text(context_.author));
}

const VersionMap& LockedPaths::read_edits(const git::ObjectId& commit) {
  const auto [entry, is_new] = edits_by_commit_.try_emplace(commit);
  VersionMap& edits = entry->second;
  if (is_new) {
    visit_commit_edits(
        context_.objects, commit, std::bind_front(&LockedPaths::select_path, this),
        [&](std::string_view path, const FileVersion& version) { edits.emplace(path, version); });
  }
  return edits;
}

PathSet LockedPaths::list_changed_paths(const CommitIds& commits, const CommitIds& bases) {
  if (commits == bases) {
    return {};
  }
  const auto list_trees = [&](const CommitIds& ids) {
    std::vector<git::ObjectId> trees;
    for (const git::ObjectId& id : ids) {
      trees.push_back(git::peel_to_tree(context_.objects, id));
    }
    return ids.empty() ? std::vector{git::ObjectId(context_.repository.hash_algorithm)} : trees;
  };
  PathSet paths;
  for (const git::ObjectId& tree : list_trees(commits)) {
    for (const git::ObjectId& base : list_trees(bases)) {
      visit_edits(
          context_.objects, tree, {{base}}, std::bind_front(&LockedPaths::select_path, this),
          [&](std::string_view path, const FileVersion& /*version*/) { paths.emplace(path); });
    }
  }
  return paths;
}

void LockedPaths::add_to_fence(std::string_view path) {
  path_hashes_.insert(LockFence::hash_path(path));
}

void LockedPaths::fill_fence(LockFence& fence) const {
  fence.last_checked_id = context_.state.get_last_id();
  fence.path_hashes.assign(path_hashes_.begin(), path_hashes_.end());
  if (fence.path_hashes.size() >
      (context_.needs_exact_lock_fence ? kMaxExactFenceHashCount : kMaxFenceHashCount)) {
    fence.path_hashes = {LockFence::hash_path("")};
  }
  std::ranges::sort(fence.path_hashes);
}

}  // namespace weir::server
