#include "client/workspace/files/uncommitted_edits.h"

#include <algorithm>

#include "client/location/worktrees.h"
#include "client/workspace/files/local_changes.h"
#include "git/commit.h"
#include "git/object_walk.h"
#include "git/tree_diff.h"
#include "platform/file_status.h"

namespace weir::client {
namespace {

using Paths = std::set<std::string>;

constexpr const char* kAutostashFiles[] = {"MERGE_AUTOSTASH", "rebase-merge/autostash",
                                           "rebase-apply/autostash"};

bool has_file(const Path& path) {
  const FileType type = get_entry_type(path);
  return type != FileType::absent && type != FileType::directory;
}

std::vector<git::ObjectId> read_parents(LocalRepository& repository, const git::ObjectId& commit) {
  const Bytes content = repository.get_objects().read(commit, git::ObjectType::commit);
  const auto parents = git::parse_commit(repository.get_algorithm(), content).parents;
  return {parents.begin(), parents.end()};
}

Paths list_uncommitted_edits(LocalRepository& repository, ObjectFetcher& fetcher,
                             const Paths& paths) {
  Paths edited_paths;
  std::ranges::set_intersection(list_uncommitted_paths(repository, fetcher, &paths), paths,
                                std::inserter(edited_paths, edited_paths.end()));
  const git::ObjectId zero_id(repository.get_algorithm());
  const Paths tracked_paths =
      list_changed_files(FetchingReader(repository, fetcher), zero_id,
                         repository.read_head().commit.value_or(zero_id), paths);
  for (const std::string& path : paths) {
    if (!tracked_paths.contains(path) && has_file(repository.get_directory().work_tree / path)) {
      edited_paths.insert(path);
    }
  }
  return edited_paths;
}

}  // namespace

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

std::map<std::string, Path> find_uncommitted_edits(LocalRepository& repository,
                                                   ObjectFetcher& fetcher, const Paths& paths) {
  std::map<std::string, Path> roots;
  visit_uncommitted_edits(
      repository, fetcher, paths,
      [&](const std::string& path, const Path& root) { roots.try_emplace(path, root); });
  return roots;
}

void visit_uncommitted_edits(
    LocalRepository& repository, ObjectFetcher& fetcher, const Paths& paths,
    absl::FunctionRef<void(const std::string& path, const Path& root)> visit) {
  for (const std::string& path : list_uncommitted_edits(repository, fetcher, paths)) {
    visit(path, {});
  }
  for (const GitDirectory& directory : list_other_worktrees(repository.get_directory())) {
    LocalRepository worktree(directory);
    // `git worktree add --no-checkout` writes no index, and every file would count as deleted.
    if (get_entry_type(worktree.get_index_path()) != FileType::absent) {
      for (const std::string& path : list_uncommitted_edits(worktree, fetcher, paths)) {
        visit(path, directory.work_tree);
      }
    }
  }
}

std::vector<LocalRef> list_stash_commits(LocalRepository& repository) {
  std::vector<LocalRef> commits;
  const auto add_stash = [&](const std::string& name, const std::optional<git::ObjectId>& id) {
    if (id) {
      commits.push_back({name, *id});
      const std::vector<git::ObjectId> parents = read_parents(repository, *id);
      for (size_t index = 1; index < parents.size(); ++index) {
        commits.push_back({name, parents[index]});
      }
    }
  };
  add_stash("refs/stash", repository.get_refs().resolve("refs/stash"));
  // Each entry of the log has an old and a new id, and the last entry is the ref's value.
  const std::vector<git::ObjectId> log = list_reflog_ids(repository.get_directory(), "refs/stash");
  for (size_t index = 1; index < log.size() / 2; ++index) {
    add_stash(fmt::format("stash@{{{}}}", index), log[log.size() - 1 - 2 * index]);
  }
  std::vector<GitDirectory> worktrees = list_other_worktrees(repository.get_directory());
  worktrees.push_back(repository.get_directory());
  for (const GitDirectory& worktree : worktrees) {
    for (const char* name : kAutostashFiles) {
      const Bytes text = read_file_if_exists(worktree.git_dir / name).value_or("");
      add_stash(name, git::ObjectId::try_parse_hex(text.substr(0, text.find('\n'))));
    }
  }
  return commits;
}

Paths list_stashed_edits(LocalRepository& repository, ObjectFetcher& fetcher, const Paths& paths) {
  const FetchingReader objects(repository, fetcher);
  const git::ObjectId zero_id(repository.get_algorithm());
  const git::ObjectId head = repository.read_head().commit.value_or(zero_id);
  Paths edited_paths;
  for (const LocalRef& commit : list_stash_commits(repository)) {
    const std::vector<git::ObjectId> parents = read_parents(repository, commit.id);
    const git::ObjectId base = parents.empty() ? zero_id : parents.front();
    edited_paths.merge(list_changed_files(objects, head, commit.id,
                                          list_changed_files(objects, base, commit.id, paths)));
  }
  return edited_paths;
}

}  // namespace weir::client
