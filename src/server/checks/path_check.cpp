#include "server/checks/path_check.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "git/tree_diff.h"
#include "replication/model/refs.h"
#include "server/checks/new_commits.h"
#include "server/checks/portable_names.h"
#include "util/text.h"

namespace weir::server {
namespace {

// Comparing each of more tips with published history would repeat the changes that they share. So
// their commits are scanned once, and the tips are compared only where that finds a refusable path.
constexpr size_t kMaxComparedTipCount = 16;

// Whether a tree that is known to be acceptable has all of `paths`.
using Exemption = absl::FunctionRef<bool(std::span<const std::string> paths)>;

// What a PathScan skips.
struct ScanLimits {
  // An acceptable tree, or zero. A directory is skipped if that tree has the same one.
  git::ObjectId merged_tree;
  // If set, a directory is skipped unless it contains one of these paths.
  const PathSet* suspect_paths = nullptr;
};

bool has_paths(const git::ObjectSource& objects, const git::ObjectId& tree,
               std::span<const std::string> paths) {
  return !tree.is_zero() && std::ranges::all_of(paths, [&](const std::string& path) {
    return git::find_path(objects, tree, path).has_value();
  });
}

// Stops at the first path that is neither portable nor exempt.
class PathScan {
 public:
  PathScan(const git::ObjectSource& objects, const git::ObjectId& old_tree, Exemption is_exempt)
      : objects_(objects), old_tree_(old_tree), is_exempt_(is_exempt) {}

  std::string find_refusal(const git::ObjectId& new_tree, const ScanLimits& limits = {}) {
    enter_directory("", new_tree, limits.merged_tree);
    git::diff_trees(objects_, old_tree_, new_tree, [&](const git::TreeChange& change) {
      if (!refusal_.empty() || change.new_entry == nullptr) {
        return false;
      }
      // A name of a malformed tree can contain '/'.
      while (directories_.back().prefix.size() !=
             change.path.size() - change.new_entry->name.size()) {
        directories_.pop_back();
      }
      if (change.old_entry == nullptr) {
        check_name(change);
        check_siblings(directories_.back());
      }
      if (!change.is_tree() ||
          (limits.suspect_paths != nullptr &&
           !is_selected(*limits.suspect_paths, change.path, /*is_directory=*/true))) {
        return false;
      }
      git::ObjectId merged_tree;
      if (const auto& subtrees = directories_.back().merged_subtrees) {
        const auto subtree = subtrees->find(std::string(change.new_entry->name));
        if (subtree == subtrees->end()) {
          return false;
        }
        merged_tree = subtree->second;
      }
      enter_directory(std::string(change.path) + '/', change.new_entry->id, merged_tree);
      return true;
    });
    return refusal_;
  }

 private:
  struct Directory {
    std::string prefix;
    git::ObjectId tree;
    // If the merged tree has this directory: its entries for the subdirectories that differ.
    std::optional<absl::flat_hash_map<std::string, git::ObjectId>> merged_subtrees;
    bool is_checked = false;
  };

  void enter_directory(std::string prefix, const git::ObjectId& tree,
                       const git::ObjectId& merged_tree) {
    directories_.push_back({std::move(prefix), tree});
    if (merged_tree.is_zero()) {
      return;
    }
    auto& subtrees = directories_.back().merged_subtrees.emplace();
    git::diff_tree_entries(objects_.get_algorithm(),
                           objects_.read(merged_tree, git::ObjectType::tree),
                           objects_.read(tree, git::ObjectType::tree),
                           [&](const git::TreeEntry* old_entry, const git::TreeEntry* new_entry) {
                             if (new_entry != nullptr && new_entry->is_tree()) {
                               subtrees[std::string(new_entry->name)] =
                                   old_entry != nullptr ? old_entry->id : git::ObjectId();
                             }
                           });
  }

  void check_name(const git::TreeChange& change) {
    if (const std::string_view defect = find_name_defect(change.new_entry->name); !defect.empty()) {
      refuse({std::string(change.path)}, fmt::format("{}: {}", quote_text(change.path), defect));
    }
  }

  void check_siblings(Directory& directory) {
    if (std::exchange(directory.is_checked, true)) {
      return;
    }
    const Bytes content = objects_.read(directory.tree, git::ObjectType::tree);
    absl::flat_hash_map<std::string, std::string_view> names_by_folded_name;
    for (const git::TreeEntry& entry : git::TreeView(objects_.get_algorithm(), content)) {
      const auto [first, is_new] = names_by_folded_name.emplace(fold_name(entry.name), entry.name);
      if (!is_new) {
        const std::vector paths = {directory.prefix + std::string(first->second),
                                   directory.prefix + std::string(entry.name)};
        refuse(paths, fmt::format("{} and {} differ only in case or Unicode normalization",
                                  quote_text(paths[0]), quote_text(paths[1])));
      }
    }
  }

  void refuse(const std::vector<std::string>& paths, std::string_view reason) {
    if (refusal_.empty() && !has_paths(objects_, old_tree_, paths) && !is_exempt_(paths)) {
      refusal_ = fmt::format("rule 'portable-paths': {}", reason);
    }
  }

  const git::ObjectSource& objects_;
  const git::ObjectId old_tree_;
  const Exemption is_exempt_;
  std::vector<Directory> directories_;  // From the root to the directory of the current change.
  std::string refusal_;
};

class PortablePathCheck {
 public:
  PortablePathCheck(const PushContext& context, UpdateList updates)
      : context_(context),
        updates_(std::move(updates)),
        default_branch_(get_head_branch(context.state, context.repository)) {}

  void check_updates() {
    for (CheckedUpdate* checked : updates_) {
      if (checked->update.name == default_branch_ && is_branch_update(*checked)) {
        checked->refusal = check_added_paths(context_.objects, get_tree(checked->update.old_value),
                                             get_tree(checked->get_tip()));
      } else if (get_new_commits().contains(checked->get_tip())) {
        check_update(*checked);
      }
    }
  }

 private:
  bool is_branch_update(const CheckedUpdate& checked) const {
    return checked.is_branch() && context_.stored.has_commit(checked.update.old_value);
  }

  // A push to the default branch needs no walk of the history.
  NewCommits& get_new_commits() {
    if (!new_commits_) {
      new_commits_.emplace(context_, updates_, "refs/");
    }
    return *new_commits_;
  }

  // The refusable paths that the new commits on the first-parent lines of the tips add.
  const PathSet& get_suspect_paths() {
    if (suspect_paths_) {
      return *suspect_paths_;
    }
    PathSet& suspects = suspect_paths_.emplace();
    const auto add_suspects = [&](std::span<const std::string> paths) {
      suspects.insert(paths.begin(), paths.end());
      return true;
    };
    absl::flat_hash_set<git::ObjectId> seen;
    for (const CheckedUpdate* checked : updates_) {
      git::ObjectId commit = checked->get_tip();
      while (get_new_commits().contains(commit) && seen.insert(commit).second) {
        const git::ObjectId parent = get_new_commits().get_first_parent(commit);
        PathScan(context_.objects, get_tree(parent), add_suspects).find_refusal(get_tree(commit));
        commit = parent;
      }
    }
    return suspects;
  }

  git::ObjectId get_tree(const git::ObjectId& commit) const {
    return commit.is_zero() ? commit : git::peel_to_tree(context_.objects, commit);
  }

  std::vector<git::ObjectId> list_exempt_commits(const CheckedUpdate& checked) {
    get_new_commits().erase_published();
    std::vector<git::ObjectId> commits = get_new_commits().list_boundary(checked.get_tip());
    commits.push_back(context_.find_tip(default_branch_));
    if (is_branch_update(checked)) {
      commits.push_back(checked.update.old_value);
    }
    return commits;
  }

  // Compares the tip with the published commits that it rests on, and not with the old value, from
  // which a rebase or a merge of the default branch may be days of changes away.
  void check_update(CheckedUpdate& checked) {
    const bool has_many_tips = updates_.size() > kMaxComparedTipCount;
    if (has_many_tips && get_suspect_paths().empty()) {
      return;
    }
    const std::vector<git::ObjectId> bases = get_new_commits().list_boundary(checked.get_tip());
    const git::ObjectId no_tree(context_.repository.hash_algorithm);
    const ScanLimits limits{
        bases.size() > 1 ? get_tree(find_newest_commit(std::span(bases).subspan(1))) : no_tree,
        has_many_tips ? &get_suspect_paths() : nullptr};
    std::optional<std::vector<git::ObjectId>> exempt_commits;
    const auto is_exempt = [&](std::span<const std::string> paths) {
      if (!exempt_commits) {
        exempt_commits = list_exempt_commits(checked);
      }
      return std::ranges::any_of(*exempt_commits, [&](const git::ObjectId& commit) {
        return has_paths(context_.objects, get_tree(commit), paths);
      });
    };
    checked.refusal =
        PathScan(context_.objects, bases.empty() ? no_tree : get_tree(bases.front()), is_exempt)
            .find_refusal(get_tree(checked.get_tip()), limits);
  }

  // `commits` are stored.
  git::ObjectId find_newest_commit(std::span<const git::ObjectId> commits) const {
    const graph::CommitList positions = context_.stored.get_positions(commits);
    return commits[std::ranges::max_element(positions) - positions.begin()];
  }

  const PushContext& context_;
  const UpdateList updates_;
  const std::string default_branch_;
  std::optional<NewCommits> new_commits_;
  std::optional<PathSet> suspect_paths_;
};

}  // namespace

std::string check_added_paths(const git::ObjectSource& objects, const git::ObjectId& old_tree,
                              const git::ObjectId& new_tree,
                              const std::function<CommitIds()>& list_exempt_commits) {
  std::optional<CommitIds> exempt_commits;
  const auto is_exempt = [&](std::span<const std::string> paths) {
    if (!exempt_commits) {
      exempt_commits = list_exempt_commits ? list_exempt_commits() : CommitIds();
    }
    return std::ranges::any_of(*exempt_commits, [&](const git::ObjectId& commit) {
      return has_paths(objects, git::peel_to_tree(objects, commit), paths);
    });
  };
  return PathScan(objects, old_tree, is_exempt).find_refusal(new_tree);
}

void check_portable_paths(const PushContext& context, std::span<CheckedUpdate> updates) {
  PortablePathCheck(context, list_open_updates(updates)).check_updates();
}

}  // namespace weir::server
