#include "client/commands/branch_advance.h"

#include "client/push/landing_query.h"
#include "client/store/paths.h"
#include "client/store/promisor_objects.h"
#include "client/store/shallow_file.h"
#include "client/workspace/history/divergence.h"
#include "client/workspace/history/replacements.h"
#include "client/workspace/history/tracking.h"
#include "client/workspace/history/unsubmitted_commits.h"
#include "git/replay.h"
#include "util/algorithm.h"
#include "util/text.h"

namespace weir::client {
namespace {

class BranchAdvancer {
 public:
  BranchAdvancer(LocalRepository& repository, ObjectFetcher& fetcher, const BranchAdvance& advance)
      : repository_(repository),
        fetcher_(fetcher),
        advance_(advance),
        commits_(repository, repository.get_objects()) {}

  git::ObjectId choose_commit() const {
    const Divergence divergence = compare_branches();
    if (divergence.only_left.empty()) {
      return advance_.upstream;
    }
    UnsubmittedCommits own = list_own_commits();
    const bool is_base_upstream = is_reached(own.base, {&advance_.upstream, 1});
    if (const auto removed_id =
            is_base_upstream ? std::nullopt : find_removed_commit(divergence.only_left, own.base)) {
      check_removed_commits_droppable(*removed_id, own.base);
      warn(fmt::format("dropping the commits up to {}, which {} no longer has", *removed_id,
                       describe_upstream()));
      return replay_commits(std::move(own));
    }
    if (divergence.only_right.empty()) {
      warn(fmt::format("{} stays ahead of {}, by {}", quote_branch(), describe_upstream(),
                       count_commits(divergence.only_left.size())));
      return advance_.local;
    }
    if (!is_base_upstream || advance_.fetched == nullptr ||
        repository_.get_config().get_string("pull.ff") == "only") {
      throw Error(ErrorCode::conflict,
                  "cannot fast-forward {}: it has {} that {} lacks, and lacks {}; run 'git "
                  "rebase' or 'git merge', or detach HEAD with 'weir sync {}'",
                  quote_branch(), count_commits(divergence.only_left.size()), describe_upstream(),
                  divergence.only_right.size(), advance_.upstream);
    }
    return replay_commits(std::move(own));
  }

 private:
  static std::string count_commits(size_t count) {
    return fmt::format("{} commit{}", count, count == 1 ? "" : "s");
  }

  void warn(const std::string& message) const { fetcher_.get_progress().warn(message); }

  std::string quote_branch() const {
    return quote_text(advance_.branch.substr(kBranchPrefix.size()));
  }

  std::string describe_upstream() const {
    const std::string name =
        get_branch_setting(repository_, advance_.branch, "merge").value_or(advance_.branch);
    return "the remote's branch " +
           quote_text(name.substr(name.starts_with(kBranchPrefix) ? kBranchPrefix.size() : 0));
  }

  bool is_from_remote(const git::ObjectId& id) const {
    return PromisorObjects(repository_.get_objects()).contains(id);
  }

  bool is_reached(const git::ObjectId& id, std::span<const git::ObjectId> tips) const {
    return find_divergence(commits_, {&id, 1}, tips).only_left.empty();
  }

  UnsubmittedCommits list_own_commits() const {
    return list_unsubmitted_commits(repository_, advance_.local, advance_.upstream);
  }

  Divergence compare_branches() const {
    const git::ObjectId& upstream = advance_.upstream;
    Divergence divergence = find_divergence(commits_, {&advance_.local, 1}, {&upstream, 1});
    // A shallow workspace may lack the commits between the two. An interrupted fetch may also have
    // stored them, and left the boundary that hides them from Git.
    if (divergence.only_right.empty() || advance_.fetched == nullptr || !repository_.is_shallow() ||
        (divergence.only_left.empty() && !has_boundary_commit(divergence.only_right))) {
      return divergence;
    }
    const git::ObjectId base = list_own_commits().base;
    if (!is_from_remote(base)) {
      return divergence;
    }
    fetcher_.fetch_commits({.wants = {upstream}, .local_tips = {base, upstream}, .bases = {base}});
    return find_divergence(commits_, {&advance_.local, 1}, {&upstream, 1});
  }

  bool has_boundary_commit(const std::vector<git::ObjectId>& commits) const {
    const std::vector<git::ObjectId> boundary = read_shallow_boundary(repository_.get_directory());
    return std::ranges::any_of(commits, [&](const git::ObjectId& id) {
      return std::ranges::binary_search(boundary, id) && has_parents(repository_.get_objects(), id);
    });
  }

  // The sorted earlier values of the upstream. Unset if no remote-tracking ref records them.
  std::optional<std::vector<git::ObjectId>> list_upstream_values() const {
    const auto tracking_ref = find_tracking_ref(read_refspecs(repository_), *advance_.remote_name);
    if (!tracking_ref) {
      return std::nullopt;
    }
    std::vector<git::ObjectId> values = list_reflog_ids(repository_.get_directory(), *tracking_ref);
    for (const RefChange& change : advance_.fetched->changes) {
      if (change.name == tracking_ref && change.old_id) {
        values.push_back(*change.old_id);
      }
    }
    std::erase_if(values, std::mem_fn(&git::ObjectId::is_zero));
    sort_and_deduplicate(values);
    return values;
  }

  // Returns a commit that the upstream had and has lost: `base`, or one of `local_ids`.
  std::optional<git::ObjectId> find_removed_commit(const std::vector<git::ObjectId>& local_ids,
                                                   const git::ObjectId& base) const {
    if (advance_.fetched == nullptr) {
      return std::nullopt;
    }
    const std::optional<std::vector<git::ObjectId>> values = list_upstream_values();
    if (values ? is_reached(base, *values) : is_from_remote(base)) {
      return base;
    }
    for (const git::ObjectId& id : local_ids) {
      if (values && std::ranges::binary_search(*values, id) &&
          !is_reached(id, {&advance_.upstream, 1})) {
        return id;
      }
    }
    return std::nullopt;
  }

  // A merge would bring the removed commits back, so no message advises one.
  void check_removed_commits_droppable(const git::ObjectId& removed_id,
                                       const git::ObjectId& base) const {
    if (removed_id == base && advance_.drops_removed_commits) {
      return;
    }
    throw Error(ErrorCode::conflict,
                "{} was rewound or rewritten to {}, and {} has commits that it dropped; to leave "
                "them out and keep your own work, run {}",
                describe_upstream(), advance_.upstream, quote_branch(),
                removed_id == base
                    ? "'weir sync --drop-removed'"
                    : fmt::format("'git rebase --onto {} {}'", advance_.upstream, removed_id));
  }

  git::ObjectId replay_commits(UnsubmittedCommits own) const {
    // A copy of a landed commit would land again, even after a revert.
    exclude_landed_commits(fetcher_.get_remote(), *advance_.remote_name, own);
    const FetchingReader reader(repository_, fetcher_);
    git::ObjectOverlay objects(reader);
    git::ReplayConflicts conflicts;
    const git::ObjectId tip =
        rewrite_commits(objects, own.ids, advance_.upstream,
                        [&](const auto& old_parent_tree, const auto& old_tree, const auto& onto) {
                          return git::replay_tree(objects, old_parent_tree, old_tree, onto,
                                                  conflicts, git::EqualChange::accepted);
                        });
    if (!conflicts.paths.empty()) {
      throw Error(ErrorCode::conflict,
                  "nothing was changed, because {} and your unsubmitted commits both change these "
                  "files{}:{}\nGive up your version with 'weir revert PATH', which keeps a copy. "
                  "'git pull --rebase' can merge text files.",
                  describe_upstream(), conflicts.has_more ? ", among others" : "",
                  format_list(std::vector(conflicts.paths.begin(), conflicts.paths.end())));
    }
    store_local_objects(repository_, objects);
    if (tip != advance_.upstream) {
      warn(fmt::format("moving the unsubmitted commits of {} on top of {}", quote_branch(),
                       describe_upstream()));
    }
    return tip;
  }

  LocalRepository& repository_;
  ObjectFetcher& fetcher_;
  const BranchAdvance& advance_;
  const ReplacingReader commits_;
};

}  // namespace

git::ObjectId advance_branch(LocalRepository& repository, ObjectFetcher& fetcher,
                             const BranchAdvance& advance) {
  return BranchAdvancer(repository, fetcher, advance).choose_commit();
}

}  // namespace weir::client
