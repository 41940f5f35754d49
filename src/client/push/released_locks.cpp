#include "client/push/released_locks.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/store/git_command.h"
#include "client/workspace/files/lockable.h"
#include "client/workspace/files/uncommitted_edits.h"
#include "client/workspace/history/tracking.h"
#include "util/schema.h"
#include "util/text.h"
#include "wire/lock_requests.pb.h"
#include "wire/locks.h"
#include "wire/submit.h"

namespace weir::client {
namespace {

constexpr std::string_view kUnlockPathPrefix = "unlock=";

void erase_held_paths(Remote& remote, LockedPathSet& paths) {
  proto::LockQuery query;
  query.add_paths("");
  query.set_is_own_only(true);
  const Bytes body = query.SerializeAsString();
  Bytes buffer;
  remote.download({.endpoint = std::string(wire::kQueryLocksEndpoint), .body = body}, buffer,
                  [&](ByteView bytes) {
                    const auto response =
                        parse_message<proto::LockResponse>(bytes, ErrorCode::corruption);
                    for (const proto::HeldLock& lock : response.locks()) {
                      paths.erase(lock.path());
                    }
                  });
}

bool may_release_locks(const PushOptions& options) {
  return std::ranges::any_of(options.server_options, [](const std::string& option) {
    return option.starts_with("unlock");
  });
}

// The files that the commits change. `revisions` are arguments of `git rev-list`.
std::vector<std::string> list_edited_paths(const LocalRepository& repository,
                                           std::vector<std::string> revisions) {
  revisions.insert(revisions.begin(), "rev-list");
  revisions.emplace_back("--");
  const Bytes commits = run_git(repository.get_directory(), {std::move(revisions)});
  const Bytes paths = run_git(repository.get_directory(),
                              {.arguments = {"diff-tree", "--stdin", "-r", "-c", "--root",
                                             "--no-commit-id", "--name-only", "-z"},
                               .input = commits});
  return absl::StrSplit(paths, '\0', absl::SkipEmpty());
}

// A commit whose edits the server does not count for `ref`: the destination's value, or else that
// of the default branch. It does count the commits of other branches.
std::optional<git::ObjectId> find_uncounted_commit(LocalRepository& repository,
                                                   const RefPush& ref) {
  const RefStore& refs = repository.get_refs();
  if (ref.name.starts_with(wire::kSubmitRefPrefix)) {
    const std::string branch = std::string(kBranchPrefix) +
                               ref.name.substr(std::string_view(wire::kSubmitRefPrefix).size());
    const auto tracking_ref = find_tracking_ref(read_refspecs(repository), branch);
    if (const auto id = tracking_ref ? refs.resolve(*tracking_ref) : std::nullopt) {
      return id;
    }
  } else if (!ref.old_id.is_zero() && repository.get_objects().contains(ref.old_id)) {
    return ref.old_id;
  }
  return refs.resolve(fmt::format("refs/remotes/{}/HEAD", repository.get_remote_name()));
}

std::vector<std::string> list_pushed_edits(LocalRepository& repository, const RefPush& ref) {
  std::vector<std::string> revisions = {ref.new_id.to_hex()};
  if (const std::optional<git::ObjectId> base = find_uncounted_commit(repository, ref)) {
    revisions.push_back('^' + base->to_hex());
  }
  return list_edited_paths(repository, std::move(revisions));
}

// The files that change in unpushed commits of HEAD, or of a branch that continues a pushed commit.
std::vector<std::string> list_withheld_edits(const LocalRepository& repository,
                                             std::span<const RefPush> refs) {
  GitCommand list_branches{{"for-each-ref", "--format=%(objectname)", "refs/heads/"}};
  std::vector<std::string> exclusions = {"--not", "--remotes=" + repository.get_remote_name()};
  for (const RefPush& ref : refs) {
    if (ref.status == PushStatus::pending && !ref.new_id.is_zero()) {
      exclusions.push_back(ref.new_id.to_hex());
      list_branches.arguments.push_back("--contains=" + ref.new_id.to_hex());
    }
  }
  std::vector<std::string> revisions =
      absl::StrSplit(run_git(repository.get_directory(), list_branches), '\n', absl::SkipEmpty());
  if (const std::optional<git::ObjectId> head = repository.read_head().commit) {
    revisions.push_back(head->to_hex());
  }
  std::ranges::move(exclusions, std::back_inserter(revisions));
  return list_edited_paths(repository, std::move(revisions));
}

// The files whose locks the push would release, and that have an edit which it does not send.
std::vector<std::string> list_endangered_paths(ObjectFetcher& fetcher, const PushOptions& options,
                                               std::span<const RefPush> refs) {
  if (run_git(Path("."), {{"rev-parse", "--is-inside-work-tree"}}) != "true\n") {
    return {};
  }
  LocalRepository repository = LocalRepository::discover();
  std::set<std::string> released_paths;
  for (const std::string& option : options.server_options) {
    if (option.starts_with(kUnlockPathPrefix)) {
      released_paths.insert(option.substr(kUnlockPathPrefix.size()));
    }
  }
  if (std::ranges::count(options.server_options, "unlock") > 0) {
    for (const RefPush& ref : refs) {
      if (ref.status == PushStatus::pending && !ref.new_id.is_zero()) {
        std::ranges::copy(list_pushed_edits(repository, ref),
                          std::inserter(released_paths, released_paths.end()));
      }
    }
  }
  std::vector<std::string> paths;
  std::ranges::set_union(list_uncommitted_edits(repository, fetcher, released_paths),
                         list_stashed_edits(repository, fetcher, released_paths),
                         std::back_inserter(paths));
  std::ranges::copy_if(list_withheld_edits(repository, refs), std::back_inserter(paths),
                       [&](const std::string& path) { return released_paths.contains(path); });
  if (!paths.empty()) {
    LockedPathSet unlocked_paths(paths.begin(), paths.end());
    erase_held_paths(fetcher.get_remote(), unlocked_paths);
    std::erase_if(paths, [&](const std::string& path) { return unlocked_paths.contains(path); });
  }
  return paths;
}

}  // namespace

void reject_unlock_of_edited_files(ObjectFetcher& fetcher, const PushOptions& options,
                                   std::span<RefPush> refs) {
  if (!may_release_locks(options)) {
    return;
  }
  const std::vector<std::string> paths = list_endangered_paths(fetcher, options, refs);
  for (RefPush& ref : refs) {
    if (!paths.empty() && ref.status == PushStatus::pending) {
      ref.reject(fmt::format(
          "it would unlock {}, which has an uncommitted edit in the working tree or the "
          "newest stash, or a commit that is not being pushed; send or discard the edit, or "
          "keep the locks",
          quote_text(paths.front())));
    }
  }
}

// The record is read before the query, so a lock that is taken meanwhile stays in it.
void record_released_locks(const GitDirectory& directory, ObjectFetcher& fetcher,
                           const PushOptions& options) {
  if (!may_release_locks(options)) {
    return;
  }
  try {
    LockedPathSet paths = read_held_paths(directory);
    if (!paths.empty()) {
      erase_held_paths(fetcher.get_remote(), paths);
      LocalRepository repository = LocalRepository::discover();
      record_held_locks(repository, std::vector(paths.begin(), paths.end()), /*is_held=*/false);
    }
  } catch (const Error& error) {
    fetcher.get_progress().warn(fmt::format("the released files stay writable: {}", error.what()));
  }
}

}  // namespace weir::client
