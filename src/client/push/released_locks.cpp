#include "client/push/released_locks.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/store/git_command.h"
#include "client/store/paths.h"
#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/files/lockable.h"
#include "client/workspace/files/uncommitted_edits.h"
#include "util/schema.h"
#include "util/text.h"
#include "wire/lock_requests.pb.h"
#include "wire/locks.h"
#include "wire/submit.h"

namespace weir::client {
namespace {

constexpr std::string_view kUnlockPathPrefix = "unlock=";

using Paths = std::set<std::string>;

Paths query_held_paths(Remote& remote) {
  proto::LockQuery query;
  query.add_paths("");
  query.set_is_own_only(true);
  const Bytes body = query.SerializeAsString();
  Bytes buffer;
  Paths paths;
  remote.download({.endpoint = std::string(wire::kQueryLocksEndpoint), .body = body}, buffer,
                  [&](ByteView bytes) {
                    const auto response =
                        parse_message<proto::LockResponse>(bytes, ErrorCode::corruption);
                    for (const proto::HeldLock& lock : response.locks()) {
                      paths.insert(lock.path());
                    }
                  });
  return paths;
}

bool may_release_locks(const PushOptions& options) {
  return std::ranges::any_of(options.server_options, [](const std::string& option) {
    return option.starts_with("unlock");
  });
}

// Those of `paths` that the commits edit. `revisions` are arguments of `git rev-list`. It avoids
// `git diff-tree`, which in Git 2.39 expands a sparse index to the whole tree.
Paths list_edited_paths(LocalRepository& repository, ObjectFetcher& fetcher, const Paths& paths,
                        std::vector<std::string> revisions) {
  revisions.insert(revisions.begin(), {"rev-list", "--parents"});
  revisions.emplace_back("--");
  const Bytes output = run_git(repository.get_directory(), {std::move(revisions)});
  const FetchingReader objects(repository, fetcher);
  Paths edited_paths;
  for (const std::string_view line : split_trimmed_lines(output)) {
    std::vector<git::ObjectId> ids;  // The commit, then its parents.
    const std::vector<std::string> words = absl::StrSplit(std::string(line), ' ');
    ids.reserve(words.size());
    for (const std::string& hex : words) {
      ids.push_back(git::ObjectId::parse_hex(repository.get_algorithm(), hex));
    }
    if (ids.size() == 1) {
      ids.emplace_back(repository.get_algorithm());
    }
    Paths changed_paths = list_changed_files(objects, ids[1], ids[0], paths);
    for (const git::ObjectId& parent : std::span(ids).subspan(2)) {
      changed_paths = list_changed_files(objects, parent, ids[0], changed_paths);
    }
    edited_paths.merge(changed_paths);
  }
  return edited_paths;
}

// A commit whose edits the server does not count for `ref`: the destination's value, or else that
// of the default branch. A remote-tracking ref will not do, since a force-push may have dropped it.
std::optional<git::ObjectId> query_uncounted_commit(ObjectFetcher& fetcher, const RefPush& ref) {
  if (!ref.old_id.is_zero()) {
    return ref.old_id;
  }
  const std::string branch =
      ref.name.starts_with(wire::kSubmitRefPrefix)
          ? std::string(kBranchPrefix) +
                ref.name.substr(std::string_view(wire::kSubmitRefPrefix).size())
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

// Those of `paths` that change in unpushed commits of HEAD, of a stopped rebase, or of a branch
// that continues a pushed commit. With `includes_all_branches`, of any branch.
Paths list_withheld_edits(LocalRepository& repository, ObjectFetcher& fetcher, const Paths& paths,
                          std::span<const RefPush> refs, bool includes_all_branches = false) {
  GitCommand list_branches{{"for-each-ref", "--format=%(objectname)", "refs/heads/"}};
  std::vector<std::string> exclusions = {"--not", "--remotes=" + repository.get_remote_name()};
  for (const RefPush& ref : refs) {
    if (is_sent(ref)) {
      exclusions.push_back(ref.new_id.to_hex());
      if (!includes_all_branches) {
        list_branches.arguments.push_back("--contains=" + ref.new_id.to_hex());
      }
    }
  }
  std::vector<std::string> revisions =
      absl::StrSplit(run_git(repository.get_directory(), list_branches), '\n', absl::SkipEmpty());
  if (const std::optional<git::ObjectId> head = repository.read_head().commit) {
    revisions.push_back(head->to_hex());
  }
  if (const auto tip = find_original_tip_of_rebase(repository.get_directory())) {
    revisions.push_back(tip->to_hex());
  }
  // Usually the push sends them all, and Git need not read the remote-tracking refs.
  std::erase_if(revisions, [&](const std::string& revision) {
    return std::ranges::count(exclusions, revision) > 0;
  });
  if (revisions.empty()) {
    return {};
  }
  std::ranges::move(exclusions, std::back_inserter(revisions));
  return list_edited_paths(repository, fetcher, paths, std::move(revisions));
}

// Those of `paths` that have an edit which a push of `refs` does not send.
Paths list_unsent_edits(LocalRepository& repository, ObjectFetcher& fetcher, const Paths& paths,
                        std::span<const RefPush> refs) {
  Paths edited_paths = list_uncommitted_edits(repository, fetcher, paths);
  edited_paths.merge(list_stashed_edits(repository, fetcher, paths));
  edited_paths.merge(list_withheld_edits(repository, fetcher, paths, refs));
  return edited_paths;
}

// Returns one of `held_paths` whose lock the push would release, and that has an unsent edit.
std::optional<std::string> find_endangered_path(ObjectFetcher& fetcher, const PushOptions& options,
                                                const Paths& held_paths,
                                                std::span<const RefPush> refs) {
  LocalRepository repository = LocalRepository::discover();
  std::vector<std::string> released_paths;
  for (const std::string& option : options.server_options) {
    if (option.starts_with(kUnlockPathPrefix)) {
      released_paths.push_back(option.substr(kUnlockPathPrefix.size()));
    }
  }
  // An edit on an unrelated branch conflicts with a pushed edit already, but not with a push that
  // only names the file.
  if (!released_paths.empty()) {
    for (const std::string& path : list_withheld_edits(repository, fetcher, held_paths, refs,
                                                       /*includes_all_branches=*/true)) {
      if (std::ranges::count(released_paths, path) > 0) {
        return path;
      }
    }
  }
  const Paths edited_paths = list_unsent_edits(repository, fetcher, held_paths, refs);
  if (edited_paths.empty()) {
    return std::nullopt;
  }
  if (std::ranges::count(options.server_options, "unlock") > 0) {
    for (const RefPush& ref : refs) {
      if (ref.status == PushStatus::pending && !ref.new_id.is_zero()) {
        std::ranges::copy(list_pushed_edits(repository, fetcher, edited_paths, ref),
                          std::back_inserter(released_paths));
      }
    }
  }
  const auto path = std::ranges::find_if(
      released_paths, [&](const std::string& released) { return edited_paths.contains(released); });
  return path != released_paths.end() ? std::optional(*path) : std::nullopt;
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
  const Paths paths = list_unsent_edits(repository, fetcher, released_paths, refs);
  if (!paths.empty()) {
    fetcher.get_progress().warn(fmt::format(
        "these files were edited during the push, which has released their locks; run 'weir "
        "lock' on them again:{}",
        format_list(std::vector(paths.begin(), paths.end()))));
  }
}

}  // namespace

std::set<std::string> reject_unlock_of_edited_files(ObjectFetcher& fetcher,
                                                    const PushOptions& options,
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
  Paths held_paths = query_held_paths(fetcher.get_remote());
  const std::optional<std::string> path =
      held_paths.empty() ? std::nullopt : find_endangered_path(fetcher, options, held_paths, refs);
  if (path) {
    reject_pending_refs(
        refs,
        fmt::format("it would unlock {}, which has an uncommitted edit in the working tree or a "
                    "stash, or a "
                    "commit that is not being pushed; send or discard the edit, or keep the locks",
                    quote_text(*path)));
  }
  return held_paths;
}

// The record is read before the query, so a lock that is taken meanwhile stays in it.
void record_released_locks(const GitDirectory& directory, ObjectFetcher& fetcher,
                           const PushOptions& options, const std::set<std::string>& old_held_paths,
                           std::span<const RefPush> refs) {
  if (!may_release_locks(options)) {
    return;
  }
  try {
    const LockedPathSet recorded_paths = read_held_paths(directory);
    if (recorded_paths.empty() && old_held_paths.empty()) {
      return;
    }
    const Paths held_paths = query_held_paths(fetcher.get_remote());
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
