#include "client/commands/sync_target.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "client/commands/branch_advance.h"
#include "client/promises/pins.h"
#include "client/store/git_command.h"
#include "client/store/paths.h"
#include "client/store/promisor_objects.h"
#include "client/store/shallow_file.h"
#include "client/virtual/mount_client.h"
#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/history/replacements.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/history/tracking.h"
#include "git/ref_name.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Returns `name` below `prefix`, or nullopt if it cannot be such a ref.
std::optional<std::string> qualify_name(std::string_view name, std::string_view prefix) {
  std::string full_name = fmt::format("{}{}", name.starts_with("refs/") ? "" : prefix, name);
  return full_name.starts_with(prefix) && git::is_valid_ref_name(full_name)
             ? std::optional(std::move(full_name))
             : std::nullopt;
}

// A branch may be a symbolic ref to another, such as master to main.
std::optional<std::string> find_branch_name(const RefStore& refs, std::string_view name) {
  const std::optional<std::string> branch = qualify_name(name, kBranchPrefix);
  return branch ? qualify_name(refs.read_symbolic(*branch).value_or(*branch), kBranchPrefix)
                : std::nullopt;
}

class TargetFinder {
 public:
  TargetFinder(LocalRepository& repository, ObjectFetcher& fetcher, const SyncOptions& options)
      : repository_(repository),
        fetcher_(fetcher),
        refs_(repository.get_refs()),
        options_(options),
        head_(repository.read_head()),
        revision_(options.revision.value_or(head_.branch.value_or("HEAD"))),
        name_(get_revision_base(revision_)),
        branch_(find_branch_name(refs_, name_)),
        tag_(qualify_name(name_, kTagPrefix)) {}

  SyncTarget find() {
    const SyncTarget target = resolve_target();
    if (options_.fetches_refs && !fetched_) {
      renew_pins_if_due(repository_, fetcher_.get_progress());
    }
    return target;
  }

 private:
  SyncTarget resolve_target() {
    if (revision_ == "HEAD" && head_.commit) {
      // The repair of a damaged mount must also restore a commit that has not been pushed.
      if (!options_.is_forced || !is_mount_salvaged(repository_.get_directory())) {
        fetch_commit(*head_.commit);
      }
      return {{head_, head_.branch ? head_.commit : std::nullopt}};
    }
    if (name_ == "HEAD" || name_ == "@" || git::ObjectId::try_parse_hex(name_)) {
      return detach_at_local_name();
    }
    fetch_candidates();
    if (branch_ && name_ == revision_) {
      if (std::optional<SyncTarget> target = find_branch_target()) {
        return *target;
      }
    }
    return find_detached_target();
  }

  void warn(const std::string& message) const { fetcher_.get_progress().warn(message); }

  std::string quote_branch() const { return quote_text(branch_->substr(kBranchPrefix.size())); }

  bool is_from_remote(const git::ObjectId& id) const {
    return PromisorObjects(repository_.get_objects()).contains(id);
  }

  // A forced sync asks the remote for a commit that may exist only here.
  void fetch_commit(const git::ObjectId& id) const {
    // `git gc` forgets where the history of an unreachable commit is cut off.
    const bool is_present = id == head_.commit || (!repository_.is_shallow() &&
                                                   has_parents(repository_.get_objects(), id));
    if (options_.fetches_refs && (!is_present || (options_.is_forced && !is_from_remote(id)))) {
      fetch(
          repository_, fetcher_,
          {.ref_names = std::vector<std::string>(), .commit = id, .is_forced = options_.is_forced});
    }
  }

  // The ref on the workspace's remote that the branch is to follow.
  std::optional<std::string> find_followed_ref() const {
    if (!branch_ || (options_.is_forced && options_.revision)) {
      return branch_;
    }
    const std::optional<std::string> upstream = find_upstream(repository_, *branch_);
    return upstream || !options_.is_forced ? upstream : branch_;
  }

  std::string get_tracking_prefix() const {
    return fmt::format("refs/remotes/{}/", repository_.get_remote_name());
  }

  // The remote-tracking ref that Git may resolve the name to.
  std::optional<std::string> find_tracking_name() const {
    return qualify_name(name_, name_.starts_with("remotes/") ? "refs/" : "refs/remotes/");
  }

  // The refs on the remote whose value can decide what the name means, best first.
  std::vector<std::string> list_candidates() const {
    std::vector<std::string> names;
    const auto add_name = [&](const std::optional<std::string>& name) {
      if (name && git::is_valid_ref_name(*name) && std::ranges::count(names, *name) == 0) {
        names.push_back(*name);
      }
    };
    add_name(find_followed_ref());
    add_name(tag_);
    if (const std::optional<std::string> name = find_tracking_name()) {
      const std::string prefix = get_tracking_prefix();
      if (options_.is_forced && *name == prefix + "HEAD") {
        return {fetcher_.list_remote_refs({{"HEAD"}}).head_target};
      }
      // origin/HEAD stands for a branch.
      const std::string tracking_ref =
          options_.is_forced ? *name : refs_.read_symbolic(*name).value_or(*name);
      for (const Refspec& refspec : read_refspecs(repository_)) {
        add_name(refspec.map_to_remote(tracking_ref));
      }
      // The refspecs of a single-branch clone do not cover it.
      if (name->starts_with(prefix)) {
        add_name(std::string(kBranchPrefix) + name->substr(prefix.size()));
      }
    }
    add_name(qualify_name(name_, "refs/"));
    return names;
  }

  // A forced sync must not follow a local symbolic ref that has the name of a remote's branch.
  void check_no_branch_hidden() const {
    const std::optional<std::string> alias = qualify_name(name_, kBranchPrefix);
    if (options_.is_forced && alias && alias != branch_ &&
        fetcher_.list_remote_refs({{*alias}}).find(*alias) != nullptr) {
      throw Error(ErrorCode::conflict,
                  "the local symbolic ref {0} hides the remote's branch of that name; run 'git "
                  "symbolic-ref --delete {0}'",
                  quote_text(*alias));
    }
  }

  // Whether the name is that of a local ref, although it looks like an abbreviated id.
  bool is_local_ref() const {
    const std::optional<git::ObjectId> id = try_resolve_revision(repository_, fetcher_, name_);
    return id && !id->to_hex().starts_with(absl::AsciiStrToLower(name_));
  }

  void fetch_candidates() {
    if (!options_.fetches_refs) {
      return;
    }
    if (branch_ && !find_followed_ref()) {
      const std::string remote = *get_branch_setting(repository_, *branch_, "remote");
      const GitResult result = try_run_git(repository_.get_directory(),
                                           {{"fetch", "--quiet", "--no-auto-gc", "--", remote}});
      if (result.exit_code != 0) {
        throw Error(ErrorCode::unavailable, "cannot fetch from the remote {}: {}",
                    quote_text(remote), result.describe_errors());
      }
      repository_.get_objects().refresh();
      return;
    }
    check_no_branch_hidden();
    fetched_ = fetch(repository_, fetcher_,
                     {.ref_names = list_candidates(), .is_forced = options_.is_forced});
    renew_pins_if_due(repository_, fetcher_, fetched_->retention);
  }

  std::optional<git::ObjectId> find_fetched_id(const std::optional<std::string>& name) const {
    if (!fetched_) {
      return std::nullopt;
    }
    const auto ref = std::ranges::find(fetched_->named_refs, name.value_or(""), &wire::Ref::name);
    return ref == fetched_->named_refs.end() ? std::nullopt : std::optional(ref->id);
  }

  // Returns nullopt if the name is no branch.
  std::optional<SyncTarget> find_branch_target() const {
    const std::optional<git::ObjectId> local = refs_.resolve(*branch_);
    const std::optional<git::ObjectId> upstream =
        fetched_ ? find_fetched_id(find_followed_ref()) : resolve_upstream(repository_, *branch_);
    if (upstream && !local) {
      check_name_unambiguous();
      remove_blocking_branches();
    }
    if (upstream) {
      const git::ObjectId commit =
          local && !options_.is_forced
              ? advance_branch(repository_, fetcher_,
                               {.branch = *branch_,
                                .remote_name = find_followed_ref(),
                                .local = *local,
                                .upstream = *upstream,
                                .fetched = fetched_ ? &*fetched_ : nullptr,
                                .drops_removed_commits = options_.drops_removed_commits})
              : *upstream;
      return SyncTarget{{{branch_, commit}, local}, commit == upstream};
    }
    if (options_.is_forced || (!local && options_.revision)) {
      return std::nullopt;
    }
    if (fetched_ && local && get_branch_setting(repository_, *branch_, "merge") &&
        is_from_remote(*local)) {
      throw Error(ErrorCode::not_found,
                  "the remote no longer has the branch that {} follows; --no-fetch checks out "
                  "the local branch",
                  quote_branch());
    }
    warn(fmt::format("the remote has no branch for {} to follow", quote_branch()));
    return SyncTarget{{{branch_, local}, local}, false};
  }

  // A new branch such as "v1" or "origin/main" must not hide the ref that Git resolves the name to.
  void check_name_unambiguous() const {
    if (!fetched_) {
      return;
    }
    std::vector<std::string> names;
    for (const wire::Ref& ref : fetched_->named_refs) {
      names.push_back(ref.name);
    }
    if (names.size() > 1) {
      throw Error(ErrorCode::invalid_input, "{} is ambiguous; pass one of the remote's refs:{}",
                  quote_text(name_), format_list(names));
    }
  }

  // The remote may have replaced the branch "a/b" by "a", or the reverse.
  void remove_blocking_branches() const {
    for (const LocalRef& other : refs_.list_blocking_refs(*branch_)) {
      if (!options_.is_forced) {
        throw Error(ErrorCode::conflict,
                    "the refs {} and {} cannot both exist; rename or delete the second",
                    quote_text(*branch_), quote_text(other.name));
      }
      check_branch_unused(repository_.get_directory(), other.name);
      if (other.name == head_.branch) {
        refs_.update({{"HEAD", other.id}}, "weir sync: detach");
      }
      refs_.update({{other.name, git::ObjectId(repository_.get_algorithm()), other.id}}, "");
      warn(fmt::format("deleted {}, which was at {}, to create the branch {}",
                       quote_text(other.name), other.id, quote_branch()));
    }
  }

  SyncTarget find_detached_target() const {
    const std::optional<git::ObjectId> local_tag = tag_ ? refs_.resolve(*tag_) : std::nullopt;
    if (const auto tag = find_fetched_id(tag_); tag && !options_.is_forced) {
      if (local_tag && local_tag != tag) {
        throw Error(ErrorCode::conflict,
                    "the local tag {} differs from the remote's; 'git tag -d' deletes it, and "
                    "--no-fetch checks it out",
                    quote_text(name_));
      }
      return detach_at(*tag);
    }
    const bool is_local =
        !options_.is_forced && (local_tag || (branch_ && refs_.resolve(*branch_)));
    if (fetched_ && !fetched_->named_refs.empty() && !is_local) {
      return detach_at(fetched_->named_refs.front().id);
    }
    if (std::ranges::all_of(name_, absl::ascii_isxdigit) && !local_tag &&
        !(options_.is_forced && is_local_ref())) {
      if (fetched_ && !try_resolve_revision(repository_, fetcher_, name_)) {
        fetch(repository_, fetcher_);  // It may be an abbreviated id of a commit on any branch.
      }
      return detach_at_local_name();
    }
    if (options_.is_forced) {
      throw Error(ErrorCode::not_found, "the remote has no branch, tag or ref {}",
                  quote_text(name_));
    }
    SyncTarget target = detach_at_local_name();
    if (fetched_ &&
        (local_tag || find_tracking_name().value_or("").starts_with(get_tracking_prefix()))) {
      warn(fmt::format("the remote has no {}, so its local value is used", quote_text(name_)));
      target.matches_remote = false;
    }
    return target;
  }

  SyncTarget detach_at_local_name() const {
    const git::ObjectId id = resolve_revision(repository_, fetcher_, name_);
    fetch_commit(id);
    return detach_at(id);
  }

  // `base` is the value of the revision without its suffixes.
  SyncTarget detach_at(const git::ObjectId& base) const {
    if (options_.is_forced && name_ != revision_) {
      check_no_replace_refs(repository_, revision_);
    }
    const git::ObjectId id =
        resolve_revision(repository_, fetcher_, base.to_hex() + revision_.substr(name_.size()));
    return {{{std::nullopt, peel_to_commit(repository_, fetcher_, id)}}};
  }

  LocalRepository& repository_;
  ObjectFetcher& fetcher_;
  const RefStore& refs_;
  const SyncOptions& options_;
  const Head head_;
  const std::string revision_;
  const std::string name_;  // The revision without its suffixes.
  // The local refs that `name_` may mean.
  const std::optional<std::string> branch_;
  const std::optional<std::string> tag_;
  std::optional<FetchResult> fetched_;  // Set once the workspace's remote was asked for `name_`.
};

}  // namespace

SyncTarget find_sync_target(LocalRepository& repository, ObjectFetcher& fetcher,
                            const SyncOptions& options) {
  SyncTarget target = TargetFinder(repository, fetcher, options).find();
  if (options.is_forced && target.checkout.head.commit) {
    check_tree_not_replaced(repository, *target.checkout.head.commit);
  }
  return target;
}

}  // namespace weir::client
