#include "server/admin/member_change.h"

#include <fmt/ranges.h>

#include "replication/model/retention.h"
#include "server/admin/member_call.h"
#include "server/admin/member_checks.h"
#include "server/admin/voter_holdings.h"
#include "util/outage.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::Member;
using replication::MemberPhase;
using replication::Role;

// Resets the period that a former voter `name` has announced, so that it does not count as the
// setting of a new voter with that name.
void reset_announced_retention(const MemberRouteParts& parts, const std::string& name) {
  const replication::StatePtr state = parts.replica.read_current_state();
  if (get_membership(*state).find_member(name) == nullptr &&
      get_announced_retention(*state, name) > Milliseconds(0)) {
    replication::AnnounceRetention command;
    command.announcement.set_voter_name(name);
    parts.replica.submit(command);
  }
}

// One change of the membership, on behalf of a caller that waits for it.
class MemberChange {
 public:
  MemberChange(const MemberRouteParts& parts, const net::Response& response)
      : parts_(parts), response_(response) {}

  void add_member(const Member& member) {
    reset_announced_retention(parts_, member.name);
    parts_.replica.submit(replication::AddMember{member});
    if (member.role == Role::voter) {
      wait_until([&] { return find_phase(member.name) != MemberPhase::joining; });
      wait_for_data({member}, 1, kHoldingsPath);
    }
  }

  void remove_member(const std::string& name, bool waits_for_data, bool may_shorten_retention) {
    const std::string holdings_target =
        fmt::format("{}?{}={}", kHoldingsPath, kLeavingParameter, net::encode_url_component(name));
    std::vector<Member> remaining;
    bool removes_active_voter = false;
    bool is_repeated = false;
    // The checks can take long. They hold only for the voters of one membership version.
    for (bool is_checked = false; !is_checked;) {
      const replication::Membership membership =
          get_membership(*parts_.replica.read_current_state());
      remaining = membership.list_active_voters();
      removes_active_voter =
          std::erase_if(remaining, [&](const Member& voter) { return voter.name == name; }) > 0;
      // RemoveMember would accept it, with no check of the data, after a concurrent promotion.
      if (removes_active_voter && remaining.empty()) {
        throw Error(ErrorCode::conflict, "{} is the last active voter", quote_text(name));
      }
      is_repeated = find_phase(name) == MemberPhase::leaving;
      if (waits_for_data && removes_active_voter) {
        wait_for_data(remaining, replication::get_majority(remaining.size()), holdings_target);
        check_bucket_access(parts_, remaining, replication::get_majority(remaining.size()));
        if (remaining.size() == 1) {
          check_last_copies(remaining.front(), name);
        }
      }
      if (removes_active_voter) {
        check_remaining_majority(parts_, remaining);
      }
      if (!may_shorten_retention) {
        check_retention_is_kept(parts_, name);
      }
      is_checked =
          !removes_active_voter ||
          get_membership(*parts_.replica.read_current_state()).version == membership.version;
    }
    // An interrupted command must not take effect after the operator's next one.
    response_.check_client_connected();
    parts_.replica.submit(replication::RemoveMember{name});
    wait_until([&] { return find_phase(name) != MemberPhase::leaving; });
    if (!removes_active_voter && !is_repeated) {
      return;
    }
    if (find_phase(name)) {
      throw Error(ErrorCode::conflict, "voter {} has been added again", quote_text(name));
    }
    if (waits_for_data) {
      wait_for_data(remaining, replication::get_majority(remaining.size()), holdings_target);
    }
  }

 private:
  std::optional<MemberPhase> find_phase(const std::string& name) const {
    const replication::Membership membership = get_membership(*parts_.replica.read_current_state());
    const Member* member = membership.find_member(name);
    return member != nullptr ? std::optional(member->phase) : std::nullopt;
  }

  // Reads every local byte of `last_voter`, while the leaving voter can still repair it.
  void check_last_copies(const Member& last_voter, const std::string& leaving_name) const {
    if (last_voter.name != parts_.peers.get_self().name) {
      throw Error(ErrorCode::conflict, "send this command to {}, the voter that would remain",
                  last_voter.url);
    }
    const replication::StatePtr state = parts_.replica.read_current_state();
    for (const auto& record : list_repositories(*state)) {
      const RepositoryPointer repository = parts_.repositories.get_repository(record.id);
      // The snapshot keeps the files of segments that a merge replaces meanwhile.
      const Snapshot snapshot = repository->catch_up({state, record});
      for (const auto& segment : list_segments(*state, record.id)) {
        if (const auto id = storage::SegmentId::from_bytes(segment.id);
            snapshot.objects.has_segment(id)) {
          const storage::SegmentPointer file = repository->load_segment(id);
          try {
            file->scrub([&](uint64_t /*size_bytes*/) { response_.check_client_connected(); });
          } catch (const Error& error) {
            response_.check_client_connected();
            if (!is_unreadable(error) ||
                !holds_entries_of_voter(parts_, *repository, *file, leaving_name)) {
              throw;
            }
          }
        }
      }
    }
  }

  void wait_until(absl::FunctionRef<bool()> condition) const {
    while (!condition()) {
      response_.check_client_connected();
      sleep_unless_stopped({}, kMemberPollInterval);
    }
  }

  // Waits until `required_count` of `voters` hold every segment that is committed now. Throws
  // unavailable if too few have answered for replication::kDefaultTimeout.
  void wait_for_data(const std::vector<Member>& voters, size_t required_count,
                     std::string_view holdings_target) const {
    const Bytes body = encode_holdings_request(parts_);
    Deadline deadline = get_deadline_after(replication::kDefaultTimeout);
    wait_until([&] {
      std::atomic<size_t> holder_count = 0;
      std::vector<std::string> failures(voters.size());
      run_on_threads(voters.size(), voters.size(), [&](size_t index) {
        try {
          holder_count += call_member<bool>(parts_, voters[index], holdings_target, body) ? 1 : 0;
        } catch (const Error& error) {
          failures[index] = fmt::format("{}: {}", voters[index].name, error.what());
        }
      });
      std::erase(failures, "");
      if (voters.size() - failures.size() >= required_count) {
        deadline = get_deadline_after(replication::kDefaultTimeout);
      } else if (Clock::now() > deadline) {
        throw Error(ErrorCode::unavailable,
                    "{} of the {} voters that must hold the data answer and can copy it ({})",
                    voters.size() - failures.size(), required_count, fmt::join(failures, "; "));
      }
      return holder_count >= required_count;
    });
  }

  const MemberRouteParts& parts_;
  const net::Response& response_;
};

}  // namespace

void add_member(const MemberRouteParts& parts, const net::Response& response,
                const Member& member) {
  MemberChange(parts, response).add_member(member);
}

void remove_member(const MemberRouteParts& parts, const net::Response& response,
                   const std::string& name, bool waits_for_data, bool may_shorten_retention) {
  MemberChange(parts, response).remove_member(name, waits_for_data, may_shorten_retention);
}

}  // namespace weir::server
