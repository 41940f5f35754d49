#include "client/push/released_locks.h"

#include <algorithm>
#include <ranges>

#include "client/promises/expiring_bases.h"
#include "client/promises/survey.h"
#include "client/store/git_command.h"
#include "client/store/paths.h"
#include "client/store/reflog.h"
#include "client/store/shallow_file.h"
#include "client/workspace/checkout/unnamed_tips.h"
#include "client/workspace/files/lockable.h"
#include "client/workspace/files/uncommitted_edits.h"
#include "client/workspace/history/tracking.h"
#include "git/commit.h"
#include "util/schema.h"
#include "util/text.h"
#include "wire/lock_requests.pb.h"
#include "wire/locks.h"
#include "wire/submit.h"

namespace weir::client {
namespace {

constexpr std::string_view kUnlockPathPrefix = "unlock=";
constexpr size_t kMaxPathspecCount = 50;

// Whether an edit on another branch is excused if the pushed history has a copy of it. That search
// may cover all history since the branch point.
enum class CopySearch : uint8_t { skip, run };

using Paths = std::set<std::string>;
using Locations = std::map<std::string, std::string>;  // Where each path has an edit.

using ScopedPaths = std::set<std::pair<std::string, std::string>>;  // Each path with its scope.

// The user's locks at or below `paths`, in the scope of the ref `branch` or else in every scope.
ScopedPaths query_own_locks(Remote& remote, const std::optional<std::string>& branch,
                            const Paths& paths) {
  proto::LockQuery query;
  if (branch) {
    query.set_branch(*branch);
  }
  query.mutable_paths()->Assign(paths.begin(), paths.end());
  query.set_is_own_only(true);
  const Bytes body = query.SerializeAsString();
  Bytes buffer;
  ScopedPaths locks;
  remote.download({.endpoint = std::string(wire::kQueryLocksEndpoint), .body = body}, buffer,
                  [&](ByteView bytes) {
                    const auto response =
                        parse_message<proto::LockResponse>(bytes, ErrorCode::corruption);
                    for (const proto::HeldLock& lock : response.locks()) {
                      locks.emplace(lock.path(), lock.scope());
                    }
                  });
  return locks;
}

bool unlocks_edited_files(const PushOptions& options) {
  return std::ranges::count(options.server_options, "unlock") > 0;
}

Paths list_named_paths(const PushOptions& options) {
  Paths paths;
  for (const std::string& option : options.server_options) {
    if (option.starts_with(kUnlockPathPrefix)) {
      paths.insert(option.substr(kUnlockPathPrefix.size()));
    }
  }
  return paths;
}

// The user's locks that a push with `options` may release.
Paths query_held_paths(Remote& remote, const PushOptions& options) {
  Paths paths;
  for (const auto& [path, scope] :
       query_own_locks(remote, std::nullopt,
                       unlocks_edited_files(options) ? Paths{""} : list_named_paths(options))) {
    paths.insert(path);
  }
  return paths;
}

// The ref that `ref` updates on the server.
std::string get_destination(const RefPush& ref) {
  return ref.name.starts_with(wire::kSubmitRefPrefix)
             ? std::string(kBranchPrefix) +
                   ref.name.substr(std::string_view(wire::kSubmitRefPrefix).size())
             : ref.name;
}

// Visits each commit with those of `paths` that it edits, until `visit` returns false. `revisions`
// are arguments of `git rev-list`. It avoids `git diff-tree`, which in Git 2.39 expands a sparse
// index to the whole tree.
void visit_edits(LocalRepository& repository, ObjectFetcher& fetcher, const Paths& paths,
                 std::vector<std::string> revisions,
                 absl::FunctionRef<bool(const git::ObjectId&, Paths)> visit) {
  revisions.insert(revisions.begin(), {"--literal-pathspecs", "rev-list", "--full-history"});
  revisions.emplace_back("--");
  // Git skips the other commits by the changed-path filters, but would fetch each absent tree.
  if (paths.size() <= kMaxPathspecCount && repository.has_all_trees()) {
    std::ranges::copy(paths, std::back_inserter(revisions));
  }
  const Bytes output = run_git(repository.get_directory(), {std::move(revisions)});
  const std::vector<git::ObjectId> boundary = read_shallow_boundary(repository.get_directory());
  const FetchingReader objects(repository, fetcher);
  for (const std::string_view line : split_trimmed_lines(output)) {
    const git::ObjectId id = git::ObjectId::parse_hex(repository.get_algorithm(), line);
    auto parents =
        git::parse_commit(repository.get_algorithm(), objects.read(id, git::ObjectType::commit))
            .parents;
    if (parents.empty() || std::ranges::binary_search(boundary, id)) {
      parents = {git::ObjectId(repository.get_algorithm())};
    }
    Paths changed_paths = list_changed_files(objects, parents.front(), id, paths);
    for (const git::ObjectId& parent : std::span(parents).subspan(1)) {
      changed_paths = list_changed_files(objects, parent, id, changed_paths);
    }
    if (!visit(id, std::move(changed_paths))) {
      return;
    }
  }
}

Paths list_edited_paths(LocalRepository& repository, ObjectFetcher& fetcher, const Paths& paths,
                        std::vector<std::string> revisions) {
  Paths edited_paths;
  visit_edits(repository, fetcher, paths, std::move(revisions),
              [&](const git::ObjectId& /*commit*/, Paths changed_paths) {
                edited_paths.merge(changed_paths);
                return true;
              });
  return edited_paths;
}

// A commit whose edits the server does not count for `ref`: the destination's value, or else that
// of the default branch. A remote-tracking ref will not do, since a force-push may have dropped it.
std::optional<git::ObjectId> query_uncounted_commit(ObjectFetcher& fetcher, const RefPush& ref) {
  if (!ref.old_id.is_zero()) {
    return ref.old_id;
  }
  const std::string branch = ref.name.starts_with(wire::kSubmitRefPrefix)
                                 ? get_destination(ref)
                                 : fetcher.list_remote_refs({{"HEAD"}}).head_target;
  if (branch.empty()) {
    return std::nullopt;
  }
  const wire::RefList listing = fetcher.list_remote_refs({{branch}});
  const wire::Ref* tip = listing.find(branch);
  return tip != nullptr ? std::optional(tip->id) : std::nullopt;
}

Paths list_pushed_edits(LocalRepository& repository, ObjectFetcher& fetcher, const Paths& paths,
                        const RefPush& ref) {
  std::vector<std::string> revisions = {ref.new_id.to_hex()};
  if (const std::optional<git::ObjectId> base = query_uncounted_commit(fetcher, ref)) {
    if (!repository.get_objects().contains(*base)) {
      run_git(repository.get_directory(),
              {{"fetch", "--quiet", "--no-tags", "--no-write-fetch-head", "--no-auto-gc",
                "--no-recurse-submodules", "--", fetcher.get_repository().get_remote_name(),
                base->to_hex()}});
    }
    revisions.push_back('^' + base->to_hex());
  }
  return list_edited_paths(repository, fetcher, paths, std::move(revisions));
}

bool is_sent(const RefPush& ref) {
  return ref.status != PushStatus::rejected && !ref.new_id.is_zero();
}

// Those of `candidate_paths` that the commits of `own_revisions` edit, and whose version in `tip`
// was not made by a commit that `refs` have and those edits lack. A squash, a rebase or a replay
// leaves such an original behind, and `tip` may have merged the copy since.
Paths list_uncopied_paths(LocalRepository& repository, ObjectFetcher& fetcher,
                          const Paths& candidate_paths, const git::ObjectId& tip,
                          std::vector<std::string> own_revisions, std::span<const RefPush> refs) {
  Paths paths;
  std::vector<std::string> revisions = {"--reverse"};
  visit_edits(repository, fetcher, candidate_paths, std::move(own_revisions),
              [&](const git::ObjectId& commit, Paths edited_paths) {
                if (!edited_paths.empty()) {
                  revisions.push_back('^' + commit.to_hex());
                }
                paths.merge(edited_paths);
                return true;
              });
  if (paths.empty()) {
    return {};
  }
  for (const RefPush& ref : refs) {
    if (is_sent(ref)) {
      revisions.push_back(ref.new_id.to_hex());
    }
  }
  const FetchingReader objects(repository, fetcher);
  visit_edits(repository, fetcher, paths, std::move(revisions),
              [&](const git::ObjectId& commit, const Paths& edited_paths) {
                const Paths differing_paths =
                    list_changed_files(objects, commit, tip, edited_paths);
                std::erase_if(paths, [&](const std::string& path) {
                  return edited_paths.contains(path) && !differing_paths.contains(path);
                });
                return !paths.empty();
              });
  return paths;
}

// Whether a value of the local ref `branch` was pushed to the remote's ref `upstream`. A
// remote-tracking ref alone may be that of an unrelated branch with the same name.
bool has_been_pushed(const LocalRepository& repository, const std::string& branch,
                     const std::string& upstream) {
  const auto tracking_ref = find_tracking_ref(read_refspecs(repository), upstream);
  if (!tracking_ref || !repository.get_refs().resolve(*tracking_ref)) {
    return false;
  }
  const std::vector<git::ObjectId> pushed_ids =
      list_pushed_ids(repository.get_directory(), *tracking_ref, branch);
  return std::ranges::any_of(
      list_reflog_ids(repository.get_directory(), branch),
      [&](const git::ObjectId& id) { return std::ranges::count(pushed_ids, id) > 0; });
}

// Erases from `paths` those that the user has locked in the scope of the upstream of `tip`, if a
// push of `refs` cannot release the locks of that scope.
void erase_paths_of_other_scope(const LocalRepository& repository, Remote& remote, Paths& paths,
                                const LocalRef& tip, std::span<const RefPush> refs) {
  const std::optional<std::string> upstream =
      tip.name.starts_with(kBranchPrefix) ? find_upstream(repository, tip.name) : std::nullopt;
  if (paths.empty() || !upstream) {
    return;
  }
  // A branch that exists only in this workspace may be meant for any scope.
  if (!get_branch_setting(repository, tip.name, "merge") &&
      !has_been_pushed(repository, tip.name, *upstream)) {
    return;
  }
  ScopedPaths kept_locks = query_own_locks(remote, upstream, {""});
  std::erase_if(kept_locks, [&](const auto& lock) { return !paths.contains(lock.first); });
  for (const RefPush& ref : refs) {
    if (kept_locks.empty() || ref.status == PushStatus::rejected) {
      continue;
    }
    // A deletion releases locks of the default scope.
    for (const auto& lock :
         query_own_locks(remote, is_sent(ref) ? get_destination(ref) : "", {""})) {
      kept_locks.erase(lock);
    }
  }
  for (const auto& [path, scope] : kept_locks) {
    paths.erase(path);
  }
}

// Those of `paths` that change in unpushed commits of a branch, a detached HEAD or a stopped
// rebase, each with the name of that.
Locations find_withheld_edits(LocalRepository& repository, ObjectFetcher& fetcher,
                              const Paths& paths, std::span<const RefPush> refs,
                              CopySearch copy_search) {
  std::vector<LocalRef> tips = repository.get_refs().list(kBranchPrefix);
  std::ranges::copy(list_unnamed_tips(repository), std::back_inserter(tips));
  std::vector<std::string> exclusions = {"--not", "--remotes=" + repository.get_remote_name()};
  for (const RefPush& ref : refs) {
    if (is_sent(ref)) {
      exclusions.push_back(ref.new_id.to_hex());
      std::erase_if(tips, [&](const LocalRef& tip) { return tip.id == ref.new_id; });
    }
  }
  // Usually the push sends them all, and Git need not read the remote-tracking refs.
  if (tips.empty()) {
    return {};
  }
  std::vector<std::string> revisions;
  revisions.reserve(tips.size());
  for (const LocalRef& tip : tips) {
    revisions.push_back(tip.id.to_hex());
  }
  std::ranges::copy(exclusions, std::back_inserter(revisions));
  const Paths edited_paths = list_edited_paths(repository, fetcher, paths, revisions);
  if (edited_paths.empty()) {
    return {};
  }
  // The server has commits that no remote-tracking ref reaches, as in a shallow workspace.
  std::vector<git::ObjectId> remote_tips = list_remote_tips(repository);
  std::ranges::copy(list_untracked_tips(repository), std::back_inserter(remote_tips));
  Locations locations;
  for (const auto& [tip, bases] : list_unpushed_work(fetcher, tips, remote_tips)) {
    revisions = {tip.id.to_hex()};
    std::ranges::copy(exclusions, std::back_inserter(revisions));
    for (const git::ObjectId& base : bases) {
      revisions.push_back(base.to_hex());
    }
    Paths own_paths =
        copy_search == CopySearch::run
            ? list_uncopied_paths(repository, fetcher, edited_paths, tip.id, revisions, refs)
            : list_edited_paths(repository, fetcher, edited_paths, revisions);
    erase_paths_of_other_scope(repository, fetcher.get_remote(), own_paths, tip, refs);
    for (const std::string& path : own_paths) {
      locations.emplace(path, "a commit that is not being pushed, on " + escape_text(tip.name));
    }
  }
  return locations;
}

// Those of `paths` that have an edit which a push of `refs` does not send.
Locations find_unsent_edits(LocalRepository& repository, ObjectFetcher& fetcher, const Paths& paths,
                            std::span<const RefPush> refs, CopySearch copy_search) {
  Locations locations;
  for (const auto& [path, root] : find_uncommitted_edits(repository, fetcher, paths)) {
    locations.emplace(path, "an uncommitted edit in " +
                                (root.empty() ? "the working tree" : quote_text(root.string())));
  }
  for (const std::string& path : list_stashed_edits(repository, fetcher, paths)) {
    locations.emplace(path, "an uncommitted edit in a stash");
  }
  locations.merge(find_withheld_edits(repository, fetcher, paths, refs, copy_search));
  return locations;
}

// Returns those of `edited_paths` whose locks the push would release.
Paths list_released_edited_paths(LocalRepository& repository, ObjectFetcher& fetcher,
                                 const PushOptions& options, const Paths& edited_paths,
                                 std::span<const RefPush> refs) {
  Paths paths = list_named_paths(options);
  std::erase_if(paths, [&](const std::string& path) { return !edited_paths.contains(path); });
  for (const RefPush& ref : refs) {
    if (unlocks_edited_files(options) && ref.status == PushStatus::pending &&
        !ref.new_id.is_zero()) {
      paths.merge(list_pushed_edits(repository, fetcher, edited_paths, ref));
    }
  }
  return paths;
}

void reject_pending_refs(std::span<RefPush> refs, const std::string& reason) {
  for (RefPush& ref : refs) {
    if (ref.status == PushStatus::pending) {
      ref.reject(reason);
    }
  }
}

void warn_of_unsent_edits(LocalRepository& repository, ObjectFetcher& fetcher,
                          const Paths& released_paths, std::span<const RefPush> refs) {
  const Locations locations =
      find_unsent_edits(repository, fetcher, released_paths, refs, CopySearch::run);
  if (const auto paths = std::views::keys(locations); !paths.empty()) {
    fetcher.get_progress().warn(fmt::format(
        "these files were edited during the push, which has released their locks; run 'weir "
        "lock' on them again:{}",
        format_list(std::vector(paths.begin(), paths.end()))));
  }
}

}  // namespace

bool may_release_locks(const PushOptions& options) {
  return std::ranges::any_of(options.server_options, [](const std::string& option) {
    return option.starts_with("unlock");
  });
}

UnlockCheck reject_unlock_of_edited_files(ObjectFetcher& fetcher, const PushOptions& options,
                                          std::span<RefPush> refs) {
  if (!may_release_locks(options)) {
    return {};
  }
  const Bytes location =
      run_git(Path("."), {{"rev-parse", "--is-inside-work-tree", "--is-bare-repository"}});
  if (location == "false\nfalse\n") {
    reject_pending_refs(refs,
                        "it would release locks, and cannot look for edits from inside the Git "
                        "directory; run it in the working tree");
  }
  if (!location.starts_with("true")) {
    return {};
  }
  UnlockCheck check{query_held_paths(fetcher.get_remote(), options)};
  if (check.held_paths.empty()) {
    return check;
  }
  LocalRepository repository = LocalRepository::discover();
  for (const auto& [path, location] :
       find_unsent_edits(repository, fetcher, check.held_paths, refs, CopySearch::skip)) {
    check.edited_paths.insert(path);
  }
  const Paths released_edited_paths =
      check.edited_paths.empty()
          ? Paths()
          : list_released_edited_paths(repository, fetcher, options, check.edited_paths, refs);
  if (released_edited_paths.empty()) {
    return check;
  }
  const Locations locations =
      find_unsent_edits(repository, fetcher, released_edited_paths, refs, CopySearch::run);
  std::erase_if(check.edited_paths, [&](const std::string& path) {
    return released_edited_paths.contains(path) && !locations.contains(path);
  });
  if (!locations.empty()) {
    const auto& [path, location] = *locations.begin();
    reject_pending_refs(
        refs,
        fmt::format("it would unlock {}, which has {}; send or discard the edit, or keep the locks",
                    quote_text(path), location));
  }
  return check;
}

// The record is read before the query, so a lock that is taken meanwhile stays in it.
void record_released_locks(const GitDirectory& directory, ObjectFetcher& fetcher,
                           const PushOptions& options, const std::set<std::string>& old_held_paths,
                           std::span<const RefPush> refs) {
  if (!may_release_locks(options)) {
    return;
  }
  try {
    LockedPathSet recorded_paths = read_held_paths(directory);
    if (!unlocks_edited_files(options)) {
      const Paths named_paths = list_named_paths(options);
      std::erase_if(recorded_paths, [&](const auto& path) { return !named_paths.contains(path); });
    }
    if (recorded_paths.empty() && old_held_paths.empty()) {
      return;
    }
    const Paths held_paths = query_held_paths(fetcher.get_remote(), options);
    LocalRepository repository = LocalRepository::discover();
    std::vector<std::string> stale_paths;
    std::ranges::set_difference(recorded_paths, held_paths, std::back_inserter(stale_paths));
    record_held_locks(repository, stale_paths, /*is_held=*/false);
    Paths released_paths;
    std::ranges::set_difference(old_held_paths, held_paths,
                                std::inserter(released_paths, released_paths.end()));
    if (!released_paths.empty()) {
      warn_of_unsent_edits(repository, fetcher, released_paths, refs);
    }
  } catch (const Error& error) {
    fetcher.get_progress().warn(
        fmt::format("the released files may stay writable, and were not checked for new edits: {}",
                    error.what()));
  }
}

}  // namespace weir::client
