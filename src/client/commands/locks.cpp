#include "client/commands/locks.h"

#include <absl/container/flat_hash_set.h>

#include <set>

#include "client/commands/lock_patterns.h"
#include "client/commands/unlock_check.h"
#include "client/daemon/workspace_registry.h"
#include "client/push/unanswered_pushes.h"
#include "client/store/paths.h"
#include "client/workspace/files/lockable.h"
#include "git/commit.h"
#include "platform/random.h"
#include "util/algorithm.h"
#include "util/retry.h"
#include "wire/lock_requests.pb.h"
#include "wire/locks.h"

namespace weir::client {
namespace {

// Enough to get past the unpushed commits on every side of a merge.
constexpr size_t kMaxBaseCount = 1000;
constexpr int kMaxSupersededCount = 40;
constexpr Milliseconds kRelockQueryTimeout{5000};

// Returns HEAD and its ancestors, breadth first.
std::vector<git::ObjectId> list_bases(LocalRepository& repository) {
  std::vector<git::ObjectId> bases;
  if (const std::optional<git::ObjectId> head = repository.read_head().commit) {
    bases.push_back(*head);
  }
  absl::flat_hash_set<git::ObjectId> seen;
  for (size_t index = 0; index < bases.size() && bases.size() < kMaxBaseCount; ++index) {
    // A parent behind a shallow boundary is absent.
    if (const std::optional<git::Object> commit = repository.get_objects().try_read(bases[index])) {
      for (const git::ObjectId& parent :
           git::parse_commit(repository.get_algorithm(), commit->data).parents) {
        if (seen.insert(parent).second) {
          bases.push_back(parent);
        }
      }
    }
  }
  return bases;
}

uint64_t count_repetitions(ObjectFetcher& fetcher) {
  const RemoteStatistics statistics = fetcher.get_remote_statistics();
  return statistics.retry_count + statistics.hedge_count;
}

// `repetition_count` is the result of count_repetitions() before the command's first request.
proto::LockResponse send_lock_request(ObjectFetcher& fetcher, const proto::LockRequest& request,
                                      uint64_t repetition_count) {
  try {
    return send_lock_message(fetcher, wire::kChangeLocksEndpoint, request.SerializeAsString());
  } catch (const Error& error) {
    // Only a conflict is logged, which bars the other copies of the request.
    const bool is_final =
        error.get_code() == ErrorCode::conflict || count_repetitions(fetcher) == repetition_count;
    if ((is_final && !RetryPolicy::is_transient(error.get_code())) ||
        fetcher.get_remote_statistics().sent_write_count == 0) {
      throw;
    }
    throw Error(error.get_code(),
                "{}\nThe request may have taken effect, or can still take effect, until the next "
                "'weir lock' or 'weir unlock' in this workspace gets an answer.",
                error.what());
  }
}

// Numbers the request by the wall clock. A release calls it before it lists the locks, so that it
// is superseded if another command of the workspace is granted a lock in between.
proto::LockRequest begin_lock_request() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  proto::LockRequest request;
  request.set_request_number(std::max<int64_t>(1, now / std::chrono::microseconds(1)));
  return request;
}

// If the wall clock has gone back, or if another copy or another command came first, the server
// names the number to exceed.
proto::LockResponse change_locks(LocalRepository& repository, ObjectFetcher& fetcher,
                                 proto::LockRequest request, const LockOptions& options) {
  request.set_branch(get_server_branch(repository, options.branch));
  request.set_workspace_id(get_workspace_id(repository));
  request.set_command_id(generate_nonce());
  const std::vector<uint64_t> cancelled_nonces = list_unanswered_pushes(repository);
  request.mutable_cancelled_push_nonces()->Assign(cancelled_nonces.begin(), cancelled_nonces.end());
  const uint64_t repetition_count = count_repetitions(fetcher);
  // Without a random delay, parallel commands would supersede each other at every attempt. The
  // delay must be able to exceed the time that all of their requests take on a slow cluster.
  RetrySchedule schedule({.max_attempt_count = kMaxSupersededCount,
                          .first_delay = Milliseconds(5),
                          .max_delay = std::chrono::seconds(20)});
  uint64_t superseding_number = 0;
  do {
    // The number is chosen after the delay, or each command answered meanwhile would supersede it.
    if (superseding_number != 0) {
      request.set_request_number(
          std::max(superseding_number + 1, begin_lock_request().request_number()));
      request.set_keeps_later_locks(true);
    }
    proto::LockResponse response = send_lock_request(fetcher, request, repetition_count);
    if (response.superseding_number() == 0) {
      erase_unanswered_pushes(repository, cancelled_nonces);
      return response;
    }
    superseding_number = response.superseding_number();
  } while (schedule.wait_for_next_attempt());
  throw Error(ErrorCode::overloaded, "other lock commands in this workspace came first {} times",
              kMaxSupersededCount);
}

uint64_t get_max_id(const std::vector<HeldLock>& locks) {
  return locks.empty() ? 0 : std::ranges::max(locks, {}, &HeldLock::id).id;
}

std::vector<std::string> list_paths(const proto::LockResponse& response) {
  std::vector<std::string> paths;
  for (const proto::HeldLock& lock : response.locks()) {
    paths.push_back(lock.path());
  }
  return paths;
}

// The server has changed the locks by now, so an error says so.
void record_lock_change(LocalRepository& repository, std::span<const std::string> paths,
                        bool is_held) {
  const auto throw_failure = [&](ErrorCode code, std::string_view cause) {
    throw Error(
        code,
        "the files were {0}ed on the server, but recording that in the workspace failed, so "
        "lockable files may stay {1}. Run 'weir {0}' on them again. The cause: {2}",
        is_held ? "lock" : "unlock", is_held ? "read-only" : "writable", cause);
  };
  try {
    record_held_locks(repository, paths, is_held);
  } catch (const Error& error) {
    throw_failure(error.get_code(), error.what());
  } catch (const std::filesystem::filesystem_error& error) {
    throw_failure(ErrorCode::io_failure, error.what());
  }
}

// Records the release of the sorted `paths`, and returns those that no other command of the
// user has locked since the release listed the locks up to `max_lock_id`. Such a command
// either records its lock after this one's change, or was granted it before the query.
std::vector<std::string> record_release(LocalRepository& repository, ObjectFetcher& fetcher,
                                        std::vector<std::string> paths, uint64_t max_lock_id,
                                        const std::optional<std::string>& branch) {
  record_lock_change(repository, paths, /*is_held=*/false);
  std::vector<std::string> relocked_paths;
  try {
    for (const HeldLock& lock :
         find_locks(repository, fetcher, paths, branch, get_deadline_after(kRelockQueryTimeout))) {
      if (lock.is_own && lock.id > max_lock_id && std::ranges::binary_search(paths, lock.path)) {
        relocked_paths.push_back(lock.path);
      }
    }
  } catch (const Error& error) {
    fetcher.get_progress().warn(fmt::format(
        "cannot check whether another command has locked the files again: {}", error.what()));
  }
  if (!relocked_paths.empty()) {
    record_lock_change(repository, relocked_paths, /*is_held=*/true);
    fetcher.get_progress().warn("another command has locked these files again:" +
                                format_list(relocked_paths));
    std::erase_if(paths, [&](const std::string& path) {
      return std::ranges::binary_search(relocked_paths, path);
    });
  }
  return paths;
}

}  // namespace

void lock_paths(LocalRepository& repository, ObjectFetcher& fetcher,
                const std::vector<std::string>& paths, const LockOptions& options) {
  fetcher.get_remote().verify_entry_history();
  // An unlock in another workspace finds this one in the registry.
  if (const Path& work_tree = repository.get_directory().work_tree; !work_tree.empty()) {
    WorkspaceRegistry::open_workspaces().add_workspace(work_tree);
  }
  proto::LockRequest request = begin_lock_request();
  request.mutable_acquired_paths()->Assign(paths.begin(), paths.end());
  request.set_is_forced(options.is_forced);
  if (const auto branch = repository.read_head().branch; branch && !options.branch) {
    request.set_local_branch(*branch);
  }
  for (const git::ObjectId& base : list_bases(repository)) {
    request.add_bases(Bytes(base.get_bytes()));
  }
  const proto::LockResponse response =
      change_locks(repository, fetcher, std::move(request), options);
  std::vector<std::string> lines;
  for (const proto::HeldLock& lock : response.locks()) {
    lines.push_back(
        fmt::format("{} is locked by {}{}", lock.path(), lock.owner(),
                    lock.owner() == response.caller() ? " (you, in another workspace)" : ""));
  }
  if (!lines.empty()) {
    throw AlreadyLockedError(ErrorCode::conflict, "nothing was locked:{}{}", format_list(lines),
                             response.kept_lock_count() == 0
                                 ? ""
                                 : '\n' + wire::describe_kept_locks(response.kept_lock_count()));
  }
  record_lock_change(repository, paths, /*is_held=*/true);
}

std::vector<std::string> unlock_paths(LocalRepository& repository, ObjectFetcher& fetcher,
                                      const std::vector<std::string>& patterns,
                                      const LockOptions& options) {
  fetcher.get_remote().verify_entry_history();
  std::set<std::string> paths;
  for (const std::string& pattern : patterns) {
    bool has_match = false;
    if (is_glob(pattern)) {
      const Glob glob(fetcher, pattern);
      proto::LockQuery query;
      query.add_paths(glob.get_directory());
      query.set_is_own_only(!options.is_forced);
      query.set_branch(get_server_branch(repository, options.branch));
      const std::vector<HeldLock> locks = query_locks(fetcher, query);
      const bool is_literal = std::ranges::count(locks, pattern, &HeldLock::path) > 0;
      for (const HeldLock& lock : locks) {
        if (!is_literal && glob.matches(lock.path)) {
          paths.insert(lock.path);
          has_match = true;
        }
      }
    }
    if (!has_match) {
      paths.insert(pattern);
    }
  }
  std::vector<std::string> all_paths(paths.begin(), paths.end());
  proto::LockRequest request = begin_lock_request();
  std::vector<HeldLock> locks = find_locks(repository, fetcher, all_paths, options.branch);
  std::erase_if(locks, [&](const HeldLock& lock) { return !paths.contains(lock.path); });
  const std::vector<std::string> foreign_lines =
      check_release(repository, fetcher, locks, options, /*has_all_scopes=*/false);
  request.mutable_released_paths()->Assign(paths.begin(), paths.end());
  request.set_is_forced(options.is_forced && !foreign_lines.empty());
  request.set_max_lock_id(get_max_id(locks));
  for (const std::string& path : list_paths(change_locks(repository, fetcher, request, options))) {
    paths.erase(path);
  }
  if (request.is_forced()) {
    fetcher.get_progress().warn("released the locks of others:" + format_list(foreign_lines));
  }
  // After a retry, an attempt whose answer was lost may have released them.
  const bool is_repeated = count_repetitions(fetcher) > 0;
  all_paths = record_release(repository, fetcher, std::move(all_paths), request.max_lock_id(),
                             options.branch);
  if (!paths.empty() && !is_repeated) {
    throw Error(ErrorCode::not_found, "these paths were not locked:{}",
                format_list(std::vector(paths.begin(), paths.end())));
  }
  return all_paths;
}

std::vector<std::string> unlock_all_paths(LocalRepository& repository, ObjectFetcher& fetcher,
                                          const LockOptions& options) {
  fetcher.get_remote().verify_entry_history();
  proto::LockRequest request = begin_lock_request();
  const std::vector<HeldLock> locks = list_locks(fetcher, "", /*is_own_only=*/true);
  check_release(repository, fetcher, locks, options, /*has_all_scopes=*/true);
  request.set_max_lock_id(get_max_id(locks));
  request.set_releases_all(true);
  std::vector<std::string> paths = list_paths(change_locks(repository, fetcher, request, {}));
  // A copy whose response was lost may have released these.
  std::ranges::transform(locks, std::back_inserter(paths), &HeldLock::path);
  sort_and_deduplicate(paths);
  return record_release(repository, fetcher, std::move(paths), request.max_lock_id(), {});
}

}  // namespace weir::client
