#include "client/promises/pins.h"

#include <algorithm>
#include <deque>
#include <ranges>

#include "client/daemon/daemon_client.h"
#include "client/daemon/workspace_registry.h"
#include "client/fetch/remote_nodes.h"
#include "client/store/paths.h"
#include "client/store/promise_ledger.h"
#include "client/store/promisor_objects.h"
#include "git/commit.h"
#include "git/hasher.h"
#include "platform/capabilities.h"
#include "util/schema.h"
#include "util/text.h"
#include "wire/promised_objects.h"
#include "wire/promised_objects.pb.h"
#include "wire/promises.h"

namespace weir::client {
namespace {

using IdList = std::vector<git::ObjectId>;

constexpr int kRenewalsPerRetentionPeriod = 16;
// An identity has 1,000 pins for all its workspaces.
constexpr size_t kMaxPinnedBlobs = 64;
constexpr size_t kMaxPinnedReflogCommits = 64;
constexpr size_t kMaxPinnedTagCommits = 800;
// Each query about commits looks four times as far back as the one before.
constexpr size_t kFirstCommitQuerySize = 16;
constexpr size_t kMaxCommitQuerySize = 65536;
// For a renewal in a command that otherwise needs no server.
constexpr Milliseconds kOptionalRenewalRetryTimeout{2000};

// Its mtime is the time of the last renewal. It holds the retention period in seconds, if known.
Path get_renewal_marker(const GitDirectory& directory) {
  return directory.get_weir_directory() / "pins-renewed";
}

wire::PinResponse send_pin_request(Remote& remote, const wire::PinRequest& request) {
  const Bytes body = request.encode();
  return remote.download_message<wire::PinResponse>(
      {.endpoint = std::string(wire::kPinsEndpoint), .body = body});
}

// Replaces the ledger's pins of `removed` by `added`, and drops the pins that have run out.
void update_ledger(LocalRepository& repository, const IdList& removed, const PinResult& added) {
  const int64_t now = get_unix_time();
  update_promises(repository.get_directory(), [&](std::vector<Promise>& promises) {
    std::erase_if(promises, [&](const Promise& promise) {
      return promise.ref.empty() &&
             (promise.expiry_time < now || std::ranges::count(removed, promise.tip) > 0);
    });
    for (const git::ObjectId& id : added.ids) {
      promises.push_back(
          {repository.get_remote_name(), "", id, repository.get_filter(), added.expiry_time});
    }
  });
}

std::string format_ids(const IdList& ids) {
  std::vector<std::string> lines(ids.size());
  std::ranges::transform(ids, lines.begin(), &git::ObjectId::to_hex);
  return format_list(lines);
}

struct PinOutcome {
  PinResult pinned;
  IdList expired_ids;
  IdList unknown_ids;
  IdList refused_ids;                  // Those past the quota.
  std::optional<Error> first_failure;  // Of reading local work or downloading its blobs.

  void add(const PinOutcome& other) {
    std::ranges::copy(other.pinned.ids, std::back_inserter(pinned.ids));
    pinned.expiry_time = std::max(pinned.expiry_time, other.pinned.expiry_time);
    std::ranges::copy(other.expired_ids, std::back_inserter(expired_ids));
    std::ranges::copy(other.refused_ids, std::back_inserter(refused_ids));
  }

  void throw_if_incomplete() const {
    if (first_failure) {
      throw Error(*first_failure);
    }
    if (!refused_ids.empty()) {
      throw Error(ErrorCode::limit_exceeded,
                  "the quota of pins is exhausted, so these objects can expire:{}\n"
                  "Delete the tags and branches that you no longer need.",
                  format_ids(refused_ids));
    }
  }

  void throw_if_expired() const {
    if (!expired_ids.empty()) {
      throw Error(ErrorCode::expired,
                  "the server's retention period has expired for these objects:{}\n"
                  "Local commits and files are intact. Move your work to a current commit with "
                  "'git rebase --onto'.",
                  format_ids(expired_ids));
    }
  }
};

PinOutcome try_pin_objects(git::HashAlgorithm algorithm, Remote& remote, const IdList& ids) {
  if (ids.empty()) {
    return {};
  }
  const int64_t request_time = get_unix_time();
  wire::PinResponse response = send_pin_request(remote, {algorithm, ids});
  PinOutcome outcome{{ids, request_time + response.retention.count()},
                     std::move(response.expired_ids),
                     std::move(response.unknown_ids)};
  std::erase_if(outcome.pinned.ids, [&](const git::ObjectId& id) {
    return std::ranges::count(outcome.expired_ids, id) > 0 ||
           std::ranges::count(outcome.unknown_ids, id) > 0;
  });
  return outcome;
}

// The server refuses a request as a whole if it passes the quota. Its halves may still fit, or hold
// only renewals. Only the server knows which ids are renewals, so the halving goes down to single
// ids, with fewer than two requests for each. Earlier ids have priority.
PinOutcome pin_within_quota(git::HashAlgorithm algorithm, Remote& remote, const IdList& ids) {
  PinOutcome outcome;
  for (std::vector<std::span<const git::ObjectId>> batches = {ids}; !batches.empty();) {
    const std::span<const git::ObjectId> batch = batches.back();
    batches.pop_back();
    try {
      outcome.add(try_pin_objects(algorithm, remote, {batch.begin(), batch.end()}));
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::limit_exceeded) {
        throw;
      }
      if (batch.size() > 1) {
        batches.push_back(batch.subspan(batch.size() / 2));
        batches.push_back(batch.first(batch.size() / 2));
      } else {
        std::ranges::copy(batch, std::back_inserter(outcome.refused_ids));
      }
    }
  }
  return outcome;
}

// Returns the commits that `bases` reach and that the server has never had, as after a push to
// another URL or a fetch from another remote.
absl::flat_hash_set<git::ObjectId> find_unknown_commits(ObjectFetcher& fetcher,
                                                        const IdList& bases) {
  const ObjectStore& objects = fetcher.get_repository().get_objects();
  absl::flat_hash_set<git::ObjectId> unknown_commits;
  absl::flat_hash_set<git::ObjectId> queried;
  const auto append_parents = [&](const git::ObjectId& id, std::deque<git::ObjectId>& queue) {
    const Bytes content = objects.read(id, git::ObjectType::commit);
    std::ranges::copy(git::parse_commit(objects.get_algorithm(), content).parents,
                      std::back_inserter(queue));
  };
  std::deque<git::ObjectId> queue(bases.begin(), bases.end());
  for (size_t extra_count = 0; !queue.empty();
       extra_count = std::clamp(4 * extra_count, kFirstCommitQuerySize, kMaxCommitQuerySize)) {
    BlobRequest request;
    for (const size_t size = queue.size() + extra_count;
         !queue.empty() && request.blobs.size() < size; queue.pop_front()) {
      const git::ObjectId id = queue.front();
      if (objects.contains(id) && queried.insert(id).second) {
        request.blobs.push_back({id});
        if (extra_count > 0) {
          append_parents(id, queue);
        }
      }
    }
    queue.clear();
    BlobConsumer ignore_content;
    for (const MissingObject& commit : fetcher.stream_objects(request, ignore_content).missing) {
      if (!commit.is_expired) {
        unknown_commits.insert(commit.id);
        append_parents(commit.id, queue);
      }
    }
    std::erase_if(queue, [&](const git::ObjectId& id) { return queried.contains(id); });
  }
  return unknown_commits;
}

// Returns the blobs that have expired.
IdList download_blobs(ObjectFetcher& fetcher, const IdList& ids) {
  BlobRequest request;
  for (const git::ObjectId& id : ids) {
    request.blobs.push_back({id});
  }
  BlobConsumer ignore_content;
  const BlobFetchResult result = fetcher.fetch_blobs(request, ignore_content);
  IdList expired_ids;
  for (const MissingObject& object : result.missing) {
    if (object.is_expired) {
      expired_ids.push_back(object.id);
    }
  }
  return expired_ids;
}

bool is_renewal_due(const GitDirectory& directory, std::chrono::seconds retention) {
  std::error_code absent;
  const auto renewal_time = last_write_time(get_renewal_marker(directory), absent);
  // A marker in the future means that the clock was set back.
  return absent || std::chrono::abs(std::chrono::file_clock::now() - renewal_time) >=
                       get_renewal_interval(retention);
}

}  // namespace

PinResult pin_objects(LocalRepository& repository, ObjectFetcher& fetcher, const IdList& ids) {
  const PinOutcome outcome = try_pin_objects(repository.get_algorithm(), fetcher.get_remote(), ids);
  update_ledger(repository, ids, outcome.pinned);
  outcome.throw_if_expired();
  if (!outcome.unknown_ids.empty()) {
    throw Error(ErrorCode::not_found, "these commits were never pushed to the server:{}",
                format_ids(outcome.unknown_ids));
  }
  return outcome.pinned;
}

void unpin_objects(LocalRepository& repository, ObjectFetcher& fetcher, const IdList& ids) {
  send_pin_request(fetcher.get_remote(), {repository.get_algorithm(), ids, /*removes_pins=*/true});
  update_ledger(repository, ids, {});
}

IdList find_unreachable_objects(git::HashAlgorithm algorithm, Remote& remote,
                                std::span<const git::ObjectId> ids, Deadline deadline) {
  // An empty body would parse as "all are reachable", so each request ends with an id that no
  // object has, and the response must end with it too.
  const git::ObjectId sentinel_id = git::hash_bytes(algorithm, "no object");
  IdList unreachable;
  while (!ids.empty()) {
    const auto batch = ids.first(std::min(ids.size(), wire::kMaxQueriedObjects - 1));
    ids = ids.subspan(batch.size());
    wire::proto::ReachabilityRequest request;
    request.set_object_ids(wire::join_ids(batch).append(sentinel_id.get_bytes()));
    const Bytes body = request.SerializeAsString();
    Bytes buffer;
    remote.download(
        {.endpoint = std::string(wire::kReachabilityEndpoint), .body = body, .deadline = deadline},
        buffer, [&](ByteView bytes) {
          const auto response =
              parse_message<wire::proto::ReachabilityResponse>(bytes, ErrorCode::corruption);
          const IdList answer = wire::split_ids(algorithm, response.unreachable_ids());
          if (answer.empty() || answer.back() != sentinel_id) {
            throw Error(ErrorCode::corruption, "the reachability response is incomplete");
          }
          unreachable.insert(unreachable.end(), answer.begin(), answer.end() - 1);
        });
  }
  return unreachable;
}

namespace {

// Keeps the bases of `work` that no ref of the server reaches.
void remove_reachable_bases(git::HashAlgorithm algorithm, Remote& remote, LocalWork& work) {
  work.bases = find_unreachable_objects(algorithm, remote, work.bases);
  work.tag_bases = find_unreachable_objects(algorithm, remote, work.tag_bases);
}

// Moves those of `commits` to the end that another of them reaches, and returns the number of the
// others. The order within each part stays. It reads no history that is older than all `commits`.
size_t move_ancestors_last(const ObjectStore& objects, IdList& commits) {
  int64_t min_commit_time = INT64_MAX;
  for (const git::ObjectId& id : commits) {
    if (const std::optional<git::Object> object = objects.try_read(id)) {
      min_commit_time =
          std::min(min_commit_time,
                   git::parse_commit(objects.get_algorithm(), object->data).get_commit_time());
    }
  }
  absl::flat_hash_set<git::ObjectId> ancestors;
  for (IdList pending = commits; !pending.empty();) {
    const std::optional<git::Object> object = objects.try_read(pending.back());
    pending.pop_back();
    if (!object) {
      continue;
    }
    const git::Commit commit = git::parse_commit(objects.get_algorithm(), object->data);
    if (commit.get_commit_time() >= min_commit_time) {
      std::ranges::copy_if(commit.parents, std::back_inserter(pending),
                           [&](const git::ObjectId& id) { return ancestors.insert(id).second; });
    }
  }
  const auto is_tip = [&](const git::ObjectId& id) { return !ancestors.contains(id); };
  return std::ranges::stable_partition(commits, is_tip).begin() - commits.begin();
}

// A pin also keeps the ancestors of its commit, so those get pins only if a tip gets none.
PinOutcome pin_tagged_commits(const ObjectStore& objects, Remote& remote, IdList commits) {
  const size_t tip_count = move_ancestors_last(objects, commits);
  const auto end = commits.begin() + std::ssize(commits | std::views::take(kMaxPinnedTagCommits));
  const auto tips_end = std::min(end, commits.begin() + static_cast<ptrdiff_t>(tip_count));
  const git::HashAlgorithm algorithm = objects.get_algorithm();
  PinOutcome outcome = pin_within_quota(algorithm, remote, {commits.begin(), tips_end});
  if (outcome.pinned.ids.size() < tip_count) {
    outcome.add(pin_within_quota(algorithm, remote, {tips_end, end}));
    outcome.refused_ids.insert(outcome.refused_ids.end(), end, commits.end());
  }
  return outcome;
}

// Leaves the ledger to the caller. The requests are in the order of priority, and no refusal keeps
// a later one from being sent.
PinOutcome request_pins_for_work(LocalRepository& repository, ObjectFetcher& fetcher,
                                 bool copies_objects) {
  PinOutcome outcome;
  LocalWorkOptions options{.handle_error = [&](const Error& error) {
    outcome.first_failure = outcome.first_failure.value_or(error);
  }};
  const auto run_step = [&](absl::FunctionRef<void()> step) {
    try {
      step();
    } catch (const Error& error) {
      options.handle_error(error);
    }
  };
  LocalWork work = find_local_work(repository, options);
  if (copies_objects) {
    run_step([&] { copy_referenced_objects(repository.get_objects(), work.promisor_trees); });
  }

  Remote& remote = fetcher.get_remote();
  const git::HashAlgorithm algorithm = repository.get_algorithm();
  remove_reachable_bases(algorithm, remote, work);
  IdList bases = work.bases;
  std::ranges::copy(work.tag_bases, std::back_inserter(bases));
  run_step([&] { options.unknown_commits = find_unknown_commits(fetcher, bases); });
  if (!options.unknown_commits.empty()) {
    work = find_local_work(repository, options);
    remove_reachable_bases(algorithm, remote, work);
  }
  std::ranges::copy(find_unreachable_objects(algorithm, remote, work.unread_trees),
                    std::back_inserter(work.bases));
  outcome.add(pin_within_quota(algorithm, remote, work.bases));

  IdList blobs = work.changed_blobs;
  std::erase_if(blobs, [&](const auto& id) { return repository.get_objects().contains(id); });
  blobs = find_unreachable_objects(algorithm, remote, blobs);
  if (blobs.size() <= kMaxPinnedBlobs) {
    PinOutcome blob_outcome = pin_within_quota(algorithm, remote, blobs);
    blobs = std::exchange(blob_outcome.refused_ids, {});
    outcome.add(blob_outcome);
  }

  run_step(
      [&] { outcome.add(pin_tagged_commits(repository.get_objects(), remote, work.tag_bases)); });

  IdList logged = find_unreachable_objects(algorithm, remote, work.reflog_bases);
  logged.resize(std::min(logged.size(), kMaxPinnedReflogCommits));
  outcome.add({.pinned = pin_within_quota(algorithm, remote, logged).pinned});
  if (!blobs.empty()) {
    run_step([&] { outcome.add({.expired_ids = download_blobs(fetcher, blobs)}); });
  }
  return outcome;
}

// Returns nullopt if the last renewal has not recorded it.
std::optional<std::chrono::seconds> read_retention(const GitDirectory& directory) {
  const Bytes content = read_file_if_exists(get_renewal_marker(directory)).value_or("");
  const std::optional<uint64_t> seconds = parse_unsigned(content.substr(0, content.find('\n')));
  return seconds ? std::optional(std::chrono::seconds(*seconds)) : std::nullopt;
}

// Returns the root of the working tree.
Path register_workspace(const LocalRepository& repository) {
  // Git starts a remote helper at the top of the working tree.
  const Path& known_work_tree = repository.get_directory().work_tree;
  Path work_tree = known_work_tree.empty() ? get_current_directory() : known_work_tree;
  WorkspaceRegistry::open_workspaces().add_workspace(work_tree);
  return work_tree;
}

PinOutcome renew_and_record_pins(LocalRepository& repository, ObjectFetcher& fetcher,
                                 std::chrono::seconds retention) {
  PinOutcome outcome = request_pins_for_work(repository, fetcher, /*copies_objects=*/true);
  IdList answered_ids = outcome.pinned.ids;
  std::ranges::copy(outcome.expired_ids, std::back_inserter(answered_ids));
  if (!answered_ids.empty()) {
    update_ledger(repository, answered_ids, outcome.pinned);
  }
  if (!outcome.first_failure) {
    record_pin_renewal(repository.get_directory(), retention);
  }
  return outcome;
}

void warn_of_failed_renewal(ObjectFetcher& fetcher, const Error& error) {
  fetcher.get_progress().warn(fmt::format("cannot renew the pins of local work: {}", error.what()));
}

bool has_pins(const GitDirectory& directory) {
  return std::ranges::any_of(read_promises(directory), [now = get_unix_time()](const Promise& pin) {
    return pin.ref.empty() && pin.expiry_time >= now;
  });
}

}  // namespace

PinResult pin_local_work(LocalRepository& repository, ObjectFetcher& fetcher,
                         std::chrono::seconds retention) {
  const PinOutcome outcome = renew_and_record_pins(repository, fetcher, retention);
  outcome.throw_if_expired();
  outcome.throw_if_incomplete();
  return outcome.pinned;
}

Milliseconds get_renewal_interval(std::chrono::seconds retention) {
  return Milliseconds(retention) / kRenewalsPerRetentionPeriod;
}

void renew_pins_if_due(LocalRepository& repository, ObjectFetcher& fetcher,
                       std::chrono::seconds retention) {
  const Path work_tree = register_workspace(repository);
  if (!is_renewal_due(repository.get_directory(), retention)) {
    return;
  }
  try {
    const PinOutcome outcome = renew_and_record_pins(repository, fetcher, retention);
    // Without pins nothing can expire for one retention period, so only they justify a daemon.
    if (!outcome.pinned.ids.empty() && get_system_capabilities().has_background_processes) {
      const std::vector<std::string> origins =
          list_token_origins(repository.get_directory(), repository.get_config());
      call_daemon(kRenewPinsMethod, encode_workspace_request(work_tree, origins));
    }
    outcome.throw_if_expired();
    outcome.throw_if_incomplete();
  } catch (const Error& error) {
    warn_of_failed_renewal(fetcher, error);
  }
}

void renew_pins_if_due(LocalRepository& repository, Progress& progress) {
  if (!repository.get_remote_setting("url")) {
    return;
  }
  const std::optional<std::chrono::seconds> retention = read_retention(repository.get_directory());
  if (retention && !is_renewal_due(repository.get_directory(), *retention)) {
    register_workspace(repository);
    return;
  }
  ObjectFetcher fetcher(repository, progress);
  fetcher.limit_retry_timeout(kOptionalRenewalRetryTimeout);
  try {
    renew_pins_if_due(repository, fetcher, fetcher.list_remote_refs({{"HEAD"}}).retention);
  } catch (const Error& error) {
    warn_of_failed_renewal(fetcher, error);
  }
}

bool renew_pins_in_background(LocalRepository& repository, ObjectFetcher& fetcher,
                              std::chrono::seconds retention) {
  if (!is_renewal_due(repository.get_directory(), retention)) {
    return has_pins(repository.get_directory());
  }
  const PinOutcome outcome = request_pins_for_work(repository, fetcher, /*copies_objects=*/false);
  try {
    outcome.throw_if_incomplete();
  } catch (const Error& error) {
    warn_of_failed_renewal(fetcher, error);  // A failure would lengthen the daemon's interval.
  }
  return !outcome.pinned.ids.empty() || !outcome.refused_ids.empty() || outcome.first_failure;
}

void record_pin_renewal(const GitDirectory& directory, std::chrono::seconds retention) {
  create_directories_durably(directory.get_weir_directory());
  write_file(get_renewal_marker(directory), fmt::format("{}\n", retention.count()));
}

}  // namespace weir::client
