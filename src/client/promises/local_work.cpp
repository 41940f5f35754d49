#include "client/promises/local_work.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <ranges>

#include "client/store/promise_ledger.h"
#include "client/store/promisor_objects.h"
#include "client/store/staged_file.h"
#include "client/workspace/history/divergence.h"
#include "client/workspace/index/staged_entries.h"
#include "git/commit.h"
#include "git/object_walk.h"
#include "git/tree_diff.h"
#include "platform/file_status.h"
#include "util/algorithm.h"
#include "util/text.h"

namespace weir::client {
namespace {

using IdList = std::vector<git::ObjectId>;
using IdSet = absl::flat_hash_set<git::ObjectId>;

constexpr std::string_view kTrackingPrefix = "refs/remotes/";
// Files of a worktree whose lines start with commit ids.
constexpr std::array<std::string_view, 12> kCommitListFiles = {"HEAD",
                                                               "MERGE_HEAD",
                                                               "CHERRY_PICK_HEAD",
                                                               "REVERT_HEAD",
                                                               "MERGE_AUTOSTASH",
                                                               "rebase-merge/autostash",
                                                               "rebase-merge/orig-head",
                                                               "rebase-merge/onto",
                                                               "sequencer/head",
                                                               "rebase-apply/autostash",
                                                               "rebase-apply/orig-head",
                                                               kMountedCommitsFile};
// The remaining steps of a cherry-pick, a revert or a rebase, such as "pick ID" or "merge -C ID".
constexpr std::array<std::string_view, 2> kTodoFiles = {"sequencer/todo",
                                                        "rebase-merge/git-rebase-todo"};
constexpr std::array<std::string_view, 3> kWorktreeRefDirectories = {"refs/bisect", "refs/worktree",
                                                                     "refs/rewritten"};
constexpr size_t kMinAbbreviatedIdSize = 4;
// A later fetch may make an abbreviated id ambiguous.
constexpr size_t kMaxAbbreviationMatchCount = 16;

// Appends the ids that are word `word_index` of a line of `text`, from the last line to the first.
void append_ids(ByteView text, size_t word_index, git::HashAlgorithm algorithm, IdList& ids) {
  const size_t hex_size = 2 * git::get_hash_size(algorithm);
  const std::vector<std::string_view> lines = split_trimmed_lines(text);
  for (const std::string_view line : lines | std::views::reverse) {
    const size_t offset = std::min(line.size(), word_index * (hex_size + 1));
    const auto id = git::ObjectId::try_parse_hex(line.substr(offset, hex_size));
    if (id && !id->is_zero()) {
      ids.push_back(*id);
    }
  }
}

class LocalWorkFinder {
 public:
  LocalWorkFinder(LocalRepository& repository, const LocalWorkOptions& options)
      : repository_(repository),
        options_(options),
        objects_(repository.get_objects()),
        promisor_objects_(objects_) {}

  LocalWork find() {
    read_refs();
    read_reflogs();
    for (const Path& git_directory : list_worktree_directories(repository_.get_directory())) {
      run_step([&] { read_worktree(git_directory); });
    }
    std::erase_if(logged_commits_,
                  [&](const auto& id) { return options_.landed_commits.contains(id); });
    // A local commit that only a reflog names is as irreplaceable as any other.
    std::ranges::copy_if(logged_commits_, std::back_inserter(roots_),
                         [&](const auto& id) { return !promisor_objects_.contains(id); });
    work_.bases = walk_local_commits(std::move(roots_));
    work_.tag_bases = walk_local_commits(std::move(tag_roots_));
    sort_newest_first(work_.tag_bases);
    if (repository_.read_head().branch) {
      std::ranges::copy_if(logged_commits_, std::back_inserter(work_.reflog_bases),
                           [&](const auto& id) {
                             return promisor_objects_.contains(id) && visited_.insert(id).second;
                           });
    }
    sort_and_deduplicate(work_.changed_blobs);
    sort_and_deduplicate(work_.unread_trees);
    sort_and_deduplicate(work_.promisor_trees);
    return std::move(work_);
  }

 private:
  void run_step(absl::FunctionRef<void()> step) const {
    try {
      step();
    } catch (const Error& error) {
      if (!options_.handle_error) {
        throw;
      }
      options_.handle_error(error);
    }
  }

  void read_refs() {
    absl::flat_hash_set<std::pair<std::string, git::ObjectId>> server_tags;
    for (const Promise& promise : read_promises(repository_.get_directory())) {
      if (promise.ref.starts_with(kTagPrefix)) {
        server_tags.emplace(promise.ref, promise.tip);
      }
    }
    const std::string own_prefix =
        fmt::format("{}{}/", kTrackingPrefix, repository_.get_remote_name());
    for (const LocalRef& ref : repository_.get_refs().list()) {
      if (ref.name.starts_with(kTrackingPrefix)) {
        // A commit that only another remote has still rests on this server's objects.
        if (ref.name.starts_with(own_prefix)) {
          tracking_tips_.push_back(ref.id);
        }
      } else if (!ref.name.starts_with(kTagPrefix)) {
        roots_.push_back(ref.id);
      } else if (!server_tags.contains(std::pair(ref.name, ref.id))) {
        tag_roots_.push_back(ref.id);
      }
    }
  }

  // Appends the values in the log at `path`, newest first.
  void read_reflog(const Path& path, IdList& ids) const {
    const Bytes content = read_file_if_exists(path).value_or("");
    append_ids(content, 1, objects_.get_algorithm(), ids);
    append_ids(content, 0, objects_.get_algorithm(), ids);
  }

  void read_reflogs() {
    const Path logs = repository_.get_directory().common_dir / "logs";
    read_reflog(logs / "refs/stash", roots_);
    std::error_code absent;
    for (const auto& entry :
         std::filesystem::recursive_directory_iterator(logs / kBranchPrefix, absent)) {
      if (entry.is_regular_file(absent)) {
        read_reflog(entry.path(), logged_commits_);
      }
    }
  }

  // A series has up to one line for each commit of a branch, so the parents of its commits are
  // left out.
  void read_todo_file(const Path& path) {
    const Bytes content = read_file_if_exists(path).value_or("");
    IdList commits;
    IdSet parents;
    for (const std::string_view line : split_trimmed_lines(content)) {
      const std::vector<std::string> words =
          absl::StrSplit(std::string(line), absl::ByAnyChar(" \t"), absl::SkipEmpty());
      const size_t index = words.size() > 1 && words[1].starts_with('-') ? 2 : 1;
      if (line.starts_with('#') || index >= words.size() ||
          words[index].size() < kMinAbbreviatedIdSize) {
        continue;
      }
      for (const git::ObjectId& id :
           objects_.find_by_prefix(words[index], kMaxAbbreviationMatchCount)) {
        if (const auto object = objects_.try_read(id);
            object && object->type == git::ObjectType::commit) {
          commits.push_back(id);
          const git::Commit commit = git::parse_commit(objects_.get_algorithm(), object->data);
          parents.insert(commit.parents.begin(), commit.parents.end());
        }
      }
    }
    std::ranges::copy_if(commits, std::back_inserter(roots_),
                         [&](const git::ObjectId& id) { return !parents.contains(id); });
  }

  void read_worktree_refs(const Path& directory) {
    std::error_code absent;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory, absent)) {
      if (entry.is_regular_file(absent)) {
        append_ids(read_file_if_exists(entry.path()).value_or(""), 0, objects_.get_algorithm(),
                   roots_);
      }
    }
  }

  void read_worktree(const Path& git_directory) {
    read_reflog(git_directory / "logs/HEAD", logged_commits_);
    for (const std::string_view name : kCommitListFiles) {
      append_ids(read_file_if_exists(git_directory / name).value_or(""), 0,
                 objects_.get_algorithm(), roots_);
    }
    for (const std::string_view name : kWorktreeRefDirectories) {
      read_worktree_refs(git_directory / name);
    }
    for (const std::string_view name : kTodoFiles) {
      read_todo_file(git_directory / name);
    }
    // Only a running mount can write its pending index. The mounted commits cover what it shows.
    // Following the link makes a mount replace it, if it can.
    if (std::error_code error; try_get_entry_type(git_directory / "index") == FileType::link &&
                               (!exists(git_directory / "index", error) ||
                                try_get_entry_type(git_directory / "index") == FileType::link)) {
      return;
    }
    GitDirectory worktree = repository_.get_directory();
    worktree.git_dir = git_directory;
    const std::optional<git::ObjectId> head = RefStore(worktree).resolve("HEAD");
    const auto index = EncodedIndex::read(git_directory / "index", worktree.algorithm);
    if (index.records.empty()) {
      return;
    }
    for (const IndexEntry& entry :
         find_staged_entries(objects_, index, head ? read_tree_id(*head) : git::ObjectId())) {
      if (entry.mode != 0 && entry.mode != git::kModeGitlink && !entry.is_intent_to_add) {
        work_.changed_blobs.push_back(entry.id);
      }
    }
  }

  git::ObjectId read_tree_id(const git::ObjectId& commit) const {
    const Bytes content = objects_.read(commit, git::ObjectType::commit);
    return git::parse_commit(objects_.get_algorithm(), content).tree;
  }

  // A pushed commit, or one that stock Git cloned, is the server's without being in a promisor
  // pack.
  IdSet list_unpushed_commits(IdList candidates) const {
    std::erase_if(candidates, [&](const auto& id) { return promisor_objects_.contains(id); });
    if (candidates.empty()) {
      return {};
    }
    const IdList commits = find_divergence(objects_, candidates, tracking_tips_).only_left;
    return {commits.begin(), commits.end()};
  }

  // Git has pruned the commits of some reflog entries, and a ref may name any type of object.
  // Returns the commits.
  IdList peel_roots(IdList roots) {
    sort_and_deduplicate(roots);
    std::erase_if(roots, [&](const git::ObjectId& id) { return !objects_.contains(id); });
    IdList commits;
    for (const git::ObjectId& id : roots) {
      run_step([&] {
        const git::PeeledObject peeled = git::peel_tags(objects_, id);
        if (peeled.type == git::ObjectType::tree) {
          add_changed_blobs(peeled.id, {});
        } else {
          (peeled.type == git::ObjectType::blob ? work_.changed_blobs : commits)
              .push_back(peeled.id);
        }
      });
    }
    return commits;
  }

  // Returns the bases that no earlier call has returned.
  IdList walk_local_commits(IdList roots) {
    IdList pending = peel_roots(std::move(roots));
    IdSet unpushed(pending.begin(), pending.end());  // Stays if the comparison fails.
    run_step([&] { unpushed = list_unpushed_commits(pending); });
    IdList bases;
    while (!pending.empty()) {
      const git::ObjectId id = pending.back();
      pending.pop_back();
      if (!visited_.insert(id).second || !objects_.contains(id)) {
        continue;
      }
      if (!options_.unknown_commits.contains(id) &&
          (promisor_objects_.contains(id) || !unpushed.contains(id))) {
        bases.push_back(id);
      } else {
        run_step([&] { read_local_commit(id, pending); });
      }
    }
    return bases;
  }

  // Appends its parents to `pending`.
  void read_local_commit(const git::ObjectId& id, IdList& pending) {
    const Bytes content = objects_.read(id, git::ObjectType::commit);
    const auto commit = git::parse_commit(objects_.get_algorithm(), content);
    std::ranges::copy(commit.parents, std::back_inserter(pending));
    IdList parent_trees;
    for (const git::ObjectId& parent : commit.parents) {
      if (objects_.contains(parent) && objects_.contains(read_tree_id(parent))) {
        parent_trees.push_back(read_tree_id(parent));
      }
    }
    add_changed_blobs(commit.tree, parent_trees);
  }

  void sort_newest_first(IdList& commits) const {
    std::vector<std::pair<int64_t, git::ObjectId>> dated_commits;
    for (const git::ObjectId& id : commits) {
      dated_commits.emplace_back(0, id);
      run_step([&] {
        const Bytes content = objects_.read(id, git::ObjectType::commit);
        dated_commits.back().first =
            git::parse_commit(objects_.get_algorithm(), content).get_commit_time();
      });
    }
    std::ranges::sort(dated_commits, std::greater());
    std::ranges::copy(dated_commits | std::views::values, commits.begin());
  }

  // Records a tree that local work introduces. Returns false if a filter has left it out.
  bool add_changed_tree(const git::ObjectId& id) {
    if (!objects_.contains(id)) {
      if (id != git::get_empty_tree_id(objects_.get_algorithm())) {
        work_.unread_trees.push_back(id);
      }
      return false;
    }
    if (promisor_objects_.contains(id)) {
      work_.promisor_trees.push_back(id);
    }
    return true;
  }

  // Adds the blobs of `tree` that differ from those of every parent.
  void add_changed_blobs(const git::ObjectId& tree, IdList parent_trees) {
    if (!add_changed_tree(tree)) {
      return;
    }
    if (parent_trees.empty()) {
      parent_trees.emplace_back(objects_.get_algorithm());
    }
    std::optional<IdSet> common;
    for (const git::ObjectId& parent_tree : parent_trees) {
      IdSet changed;
      git::diff_trees(objects_, parent_tree, tree, [&](const git::TreeChange& change) {
        const git::TreeEntry* entry = change.new_entry;
        if (entry == nullptr) {
          return false;
        }
        if (entry->is_blob() && (!common || common->contains(entry->id))) {
          changed.insert(entry->id);
        }
        if (!entry->is_tree() || !add_changed_tree(entry->id)) {
          return false;
        }
        if (change.old_entry != nullptr && !objects_.contains(change.old_entry->id)) {
          add_changed_blobs(entry->id, {});
          return false;
        }
        return true;
      });
      common = std::move(changed);
    }
    std::ranges::copy(*common, std::back_inserter(work_.changed_blobs));
  }

  LocalRepository& repository_;
  const LocalWorkOptions& options_;
  const ObjectStore& objects_;
  const PromisorObjects promisor_objects_;
  IdList roots_;
  IdList tag_roots_;
  IdList tracking_tips_;
  IdList logged_commits_;
  IdSet visited_;
  LocalWork work_;
};

}  // namespace

LocalWork find_local_work(LocalRepository& repository, const LocalWorkOptions& options) {
  repository.get_objects().refresh();
  return LocalWorkFinder(repository, options).find();
}

}  // namespace weir::client
