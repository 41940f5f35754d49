#include "server/checks/path_check.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "git/tree_diff.h"
#include "replication/model/refs.h"
#include "server/checks/new_commits.h"
#include "server/checks/portable_names.h"
#include "util/text.h"

namespace weir::server {
namespace {

// Comparing each of more tips with published history would repeat the changes that they share.
constexpr size_t kMaxComparedTipCount = 16;

// Whether a tree that is known to be acceptable has all of `paths`.
using Exemption = absl::FunctionRef<bool(std::span<const std::string> paths)>;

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

  std::string find_refusal(const git::ObjectId& new_tree) {
    directories_ = {{.tree = new_tree}};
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
      if (change.is_tree()) {
        directories_.push_back({std::string(change.path) + '/', change.new_entry->id});
      }
      return true;
    });
    return refusal_;
  }

 private:
  struct Directory {
    std::string prefix;
    git::ObjectId tree;
    bool is_checked = false;
  };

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
    const bool are_commits_portable = updates_.size() > kMaxComparedTipCount && check_new_commits();
    for (CheckedUpdate* checked : updates_) {
      const bool is_update = context_.stored.has_commit(checked->update.old_value);
      if (checked->is_branch() && is_update) {
        check_update(*checked, checked->update.old_value);
      } else if (!are_commits_portable && get_new_commits().contains(checked->get_tip())) {
        const std::vector<git::ObjectId> bases =
            get_new_commits().list_boundary(checked->get_tip());
        check_update(*checked, bases.empty() ? git::ObjectId(context_.repository.hash_algorithm)
                                             : bases.front());
      }
    }
  }

 private:
  // Most pushes need no walk of the history.
  NewCommits& get_new_commits() {
    if (!new_commits_) {
      new_commits_.emplace(context_, updates_, "refs/");
    }
    return *new_commits_;
  }

  // Whether no new commit on the first-parent line of a tip adds a refusable path.
  bool check_new_commits() {
    absl::flat_hash_set<git::ObjectId> seen;
    for (const CheckedUpdate* checked : updates_) {
      git::ObjectId commit = checked->get_tip();
      while (get_new_commits().contains(commit) && seen.insert(commit).second) {
        const git::ObjectId parent = get_new_commits().get_first_parent(commit);
        if (!check_added_paths(context_.objects, get_tree(parent), get_tree(commit)).empty()) {
          return false;
        }
        commit = parent;
      }
    }
    return true;
  }

  git::ObjectId get_tree(const git::ObjectId& commit) const {
    return commit.is_zero() ? commit : git::peel_to_tree(context_.objects, commit);
  }

  std::vector<git::ObjectId> list_exempt_commits(const CheckedUpdate& checked) {
    if (checked.update.name == default_branch_ && !checked.update.old_value.is_zero()) {
      return {};
    }
    get_new_commits().erase_published();
    std::vector<git::ObjectId> commits = get_new_commits().list_boundary(checked.get_tip());
    commits.push_back(context_.find_tip(default_branch_));
    return commits;
  }

  void check_update(CheckedUpdate& checked, const git::ObjectId& base) {
    std::optional<std::vector<git::ObjectId>> exempt_commits;
    const auto is_exempt = [&](std::span<const std::string> paths) {
      if (!exempt_commits) {
        exempt_commits = list_exempt_commits(checked);
      }
      return std::ranges::any_of(*exempt_commits, [&](const git::ObjectId& commit) {
        return has_paths(context_.objects, get_tree(commit), paths);
      });
    };
    checked.refusal = PathScan(context_.objects, get_tree(base), is_exempt)
                          .find_refusal(get_tree(checked.get_tip()));
  }

  const PushContext& context_;
  const UpdateList updates_;
  const std::string default_branch_;
  std::optional<NewCommits> new_commits_;
};

}  // namespace

std::string check_added_paths(const git::ObjectSource& objects, const git::ObjectId& old_tree,
                              const git::ObjectId& new_tree) {
  const auto is_exempt = [](std::span<const std::string> /*paths*/) { return false; };
  return PathScan(objects, old_tree, is_exempt).find_refusal(new_tree);
}

void check_portable_paths(const PushContext& context, std::span<CheckedUpdate> updates) {
  PortablePathCheck(context, list_open_updates(updates)).check_updates();
}

}  // namespace weir::server
