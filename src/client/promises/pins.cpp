#include "client/promises/pins.h"

#include <algorithm>

#include "client/daemon/daemon_client.h"
#include "client/daemon/workspace_registry.h"
#include "client/fetch/remote_nodes.h"
#include "client/store/paths.h"
#include "client/store/promise_ledger.h"
#include "util/schema.h"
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

// Its mtime is the time of the last renewal.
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
                                std::span<const git::ObjectId> ids) {
  IdList unreachable;
  while (!ids.empty()) {
    const auto batch = ids.first(std::min(ids.size(), wire::kMaxQueriedObjects));
    ids = ids.subspan(batch.size());
    wire::proto::ReachabilityRequest request;
    request.set_object_ids(wire::join_ids(batch));
    const Bytes body = request.SerializeAsString();
    Bytes buffer;
    remote.download({.endpoint = std::string(wire::kReachabilityEndpoint), .body = body}, buffer,
                    [&](ByteView bytes) {
                      const auto response = parse_message<wire::proto::ReachabilityResponse>(
                          bytes, ErrorCode::corruption);
                      std::ranges::copy(wire::split_ids(algorithm, response.unreachable_ids()),
                                        std::back_inserter(unreachable));
                    });
  }
  return unreachable;
}

namespace {

// Leaves the ledger to the caller. Sets `requested_ids` to the ids that it tried to pin.
PinOutcome request_pins_for_work(LocalRepository& repository, ObjectFetcher& fetcher,
                                 const LocalWork& work, IdList& requested_ids) {
  Remote& remote = fetcher.get_remote();
  const git::HashAlgorithm algorithm = repository.get_algorithm();
  IdList blobs = work.changed_blobs;
  std::erase_if(blobs, [&](const auto& id) { return repository.get_objects().contains(id); });
  blobs = find_unreachable_objects(algorithm, remote, blobs);

  IdList ids = find_unreachable_objects(algorithm, remote, work.bases);
  const bool pins_blobs = blobs.size() <= kMaxPinnedBlobs;
  if (pins_blobs) {
    ids.insert(ids.end(), blobs.begin(), blobs.end());
  }
  // An unknown base came from another remote.
  PinOutcome outcome = try_pin_objects(algorithm, remote, ids);
  if (!pins_blobs) {
    std::ranges::copy(download_blobs(fetcher, blobs), std::back_inserter(outcome.expired_ids));
  }
  IdList logged = find_unreachable_objects(algorithm, remote, work.reflog_bases);
  logged.resize(std::min(logged.size(), kMaxPinnedReflogCommits));
  const PinResult logged_pins = try_pin_objects(algorithm, remote, logged).pinned;
  std::ranges::copy(logged_pins.ids, std::back_inserter(outcome.pinned.ids));
  outcome.pinned.expiry_time = std::max(outcome.pinned.expiry_time, logged_pins.expiry_time);
  requested_ids = std::move(ids);
  std::ranges::copy(logged, std::back_inserter(requested_ids));
  return outcome;
}

bool has_pins(const GitDirectory& directory) {
  return std::ranges::any_of(read_promises(directory), [now = get_unix_time()](const Promise& pin) {
    return pin.ref.empty() && pin.expiry_time >= now;
  });
}

}  // namespace

PinResult pin_local_work(LocalRepository& repository, ObjectFetcher& fetcher,
                         const LocalWork& work) {
  IdList requested_ids;
  const PinOutcome outcome = request_pins_for_work(repository, fetcher, work, requested_ids);
  if (!requested_ids.empty()) {
    update_ledger(repository, requested_ids, outcome.pinned);
  }
  record_pin_renewal(repository.get_directory());
  outcome.throw_if_expired();
  return outcome.pinned;
}

Milliseconds get_renewal_interval(std::chrono::seconds retention) {
  return Milliseconds(retention) / kRenewalsPerRetentionPeriod;
}

void renew_pins_if_due(LocalRepository& repository, ObjectFetcher& fetcher,
                       std::chrono::seconds retention) {
  // Git starts a remote helper at the top of the working tree.
  const Path& known_work_tree = repository.get_directory().work_tree;
  const Path work_tree =
      known_work_tree.empty() ? std::filesystem::current_path() : known_work_tree;
  WorkspaceRegistry::open_workspaces().add_workspace(work_tree);
  if (!is_renewal_due(repository.get_directory(), retention)) {
    return;
  }
  try {
    const PinResult pins = pin_local_work(repository, fetcher, find_local_work(repository));
    // Without pins nothing can expire for one retention period, so only they justify a daemon.
    if (!pins.ids.empty()) {
      const std::vector<std::string> origins =
          list_token_origins(repository.get_directory(), repository.get_config());
      call_daemon(kRenewPinsMethod, encode_workspace_request(work_tree, origins));
    }
  } catch (const Error& error) {
    fetcher.get_progress().warn(
        fmt::format("cannot renew the pins of local work: {}", error.what()));
  }
}

bool renew_pins_in_background(LocalRepository& repository, ObjectFetcher& fetcher,
                              std::chrono::seconds retention) {
  if (!is_renewal_due(repository.get_directory(), retention)) {
    return has_pins(repository.get_directory());
  }
  IdList requested_ids;
  return !request_pins_for_work(repository, fetcher, find_local_work(repository), requested_ids)
              .pinned.ids.empty();
}

void record_pin_renewal(const GitDirectory& directory) {
  create_directories_durably(directory.get_weir_directory());
  write_file(get_renewal_marker(directory), "\n");
}

}  // namespace weir::client
