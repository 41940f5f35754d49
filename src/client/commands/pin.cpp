#include "client/commands/pin.h"

#include "client/promises/expiring_bases.h"
#include "client/promises/survey.h"
#include "client/store/promise_ledger.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/history/tracking.h"
#include "client/workspace/paths.h"
#include "util/algorithm.h"

namespace weir::client {
namespace {

constexpr int kChecksPerRetentionPeriod = 16;

// Its mtime is the time of the last renewal.
Path get_renewal_marker(const Workspace& workspace) {
  return workspace.get_directory().get_weir_directory() / "pins-renewed";
}

wire::PinResponse send_pin_request(Workspace& workspace, const std::vector<git::ObjectId>& commits,
                                   bool removes_pins) {
  const Bytes body = wire::PinRequest{workspace.get_algorithm(), commits, removes_pins}.encode();
  return workspace.get_remote().download_message<wire::PinResponse>(
      {.endpoint = std::string(wire::kPinsEndpoint), .body = body});
}

// Replaces the ledger's pins of `removed` by `added`, and drops the pins that have run out.
void update_ledger(Workspace& workspace, const std::vector<git::ObjectId>& removed,
                   const PinResult& added) {
  const int64_t now = get_unix_time();
  update_promises(workspace.get_directory(), [&](std::vector<Promise>& promises) {
    std::erase_if(promises, [&](const Promise& promise) {
      return promise.ref.empty() &&
             (promise.expiry_time < now || std::ranges::count(removed, promise.tip) > 0);
    });
    for (const git::ObjectId& commit : added.commits) {
      promises.push_back(
          {workspace.get_remote_name(), "", commit, workspace.get_filter(), added.expiry_time});
    }
  });
}

std::string format_ids(const std::vector<git::ObjectId>& ids) {
  std::vector<std::string> lines(ids.size());
  std::ranges::transform(ids, lines.begin(), &git::ObjectId::to_hex);
  return format_list(lines);
}

PinResult pin_commits(Workspace& workspace, const std::vector<git::ObjectId>& commits) {
  if (commits.empty()) {
    return {};
  }
  const int64_t request_time = get_unix_time();
  const wire::PinResponse response = send_pin_request(workspace, commits, false);
  PinResult result{commits, request_time + response.retention.count()};
  std::erase_if(result.commits, [&](const git::ObjectId& id) {
    return std::ranges::count(response.expired_ids, id) +
               std::ranges::count(response.unknown_ids, id) >
           0;
  });
  update_ledger(workspace, commits, result);
  if (!response.expired_ids.empty()) {
    throw Error(ErrorCode::expired,
                "the server's retention period has expired for these commits:{}\n"
                "Local commits and files are intact. Move your work to a current commit with "
                "'git rebase --onto'.",
                format_ids(response.expired_ids));
  }
  if (!response.unknown_ids.empty()) {
    throw Error(ErrorCode::not_found, "these commits were never pushed to the server:{}",
                format_ids(response.unknown_ids));
  }
  return result;
}

PinResult pin_local_work(Workspace& workspace, bool includes_all_work,
                         const std::vector<git::ObjectId>& remote_tips) {
  std::vector<git::ObjectId> commits;
  std::ranges::transform(
      find_expiring_bases(workspace, list_local_work(workspace, includes_all_work), remote_tips),
      std::back_inserter(commits), &ExpiringBase::commit);
  return pin_commits(workspace, commits);
}

std::vector<git::ObjectId> resolve_commits(Workspace& workspace,
                                           const std::vector<std::string>& revisions) {
  std::vector<git::ObjectId> commits;
  for (const std::string& revision : revisions) {
    const git::ObjectId id = resolve_revision(workspace, revision);
    commits.push_back(workspace.get_objects().contains(id) ? peel_to_commit(workspace, id) : id);
  }
  sort_and_deduplicate(commits);
  return commits;
}

bool is_renewal_due(const Workspace& workspace, std::chrono::seconds retention) {
  std::error_code absent;
  const auto renewal_time = std::filesystem::last_write_time(get_renewal_marker(workspace), absent);
  // A marker in the future means that the clock was set back.
  return absent || std::chrono::abs(std::chrono::file_clock::now() - renewal_time) >=
                       retention / kChecksPerRetentionPeriod;
}

void run_renewal(Workspace& workspace, absl::FunctionRef<void()> renew) {
  try {
    renew();
    write_file(get_renewal_marker(workspace), "");
  } catch (const Error& error) {
    workspace.get_progress().warn(
        fmt::format("cannot renew the pins of local branches: {}", error.what()));
  }
}

}  // namespace

PinResult pin(Workspace& workspace, const std::vector<std::string>& revisions) {
  if (!revisions.empty()) {
    return pin_commits(workspace, resolve_commits(workspace, revisions));
  }
  fetch(workspace);
  return pin_local_work(workspace, true, list_remote_tips(workspace));
}

std::vector<git::ObjectId> unpin(Workspace& workspace, const std::vector<std::string>& revisions) {
  std::vector<git::ObjectId> commits = resolve_commits(workspace, revisions);
  send_pin_request(workspace, commits, true);
  update_ledger(workspace, commits, {});
  return commits;
}

void renew_branch_pins(Workspace& workspace) {
  run_renewal(workspace, [&] { pin_local_work(workspace, false, list_remote_tips(workspace)); });
}

void renew_branch_pins_if_due(Workspace& workspace, const FetchResult& fetched) {
  if (!is_renewal_due(workspace, fetched.retention)) {
    return;
  }
  run_renewal(workspace, [&] {
    // With no tip to stop at, the search would walk the whole history.
    if (fetched.current_tips.empty() ||
        !find_expiring_bases(workspace, list_local_work(workspace, false), fetched.current_tips)
             .empty()) {
      fetch(workspace);
      pin_local_work(workspace, false, list_remote_tips(workspace));
    }
  });
}

void renew_branch_pins_for_git(Workspace& workspace, std::chrono::seconds retention) {
  if (!is_renewal_due(workspace, retention)) {
    return;
  }
  run_renewal(workspace, [&] {
    // Git keeps the tracking refs of deleted branches, so only the server's list tells the tips.
    const wire::RefList listing =
        workspace.list_remote_refs({{std::string(kBranchPrefix), std::string(kTagPrefix)}});
    const std::vector<Refspec> refspecs = read_refspecs(workspace);
    std::vector<git::ObjectId> tips;
    for (const wire::Ref& ref : listing.refs) {
      if (workspace.get_objects().contains(ref.id)) {
        tips.push_back(ref.id);
      } else if (const auto tracking_ref = find_tracking_ref(refspecs, ref.name)) {
        // A branch that Git did not fetch is assumed to have moved forward.
        tips.push_back(workspace.get_refs().resolve(*tracking_ref).value_or(ref.id));
      }
    }
    pin_local_work(workspace, false, tips);
  });
}

}  // namespace weir::client
