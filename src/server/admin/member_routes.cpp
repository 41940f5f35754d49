#include "server/admin/member_routes.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>

#include "net/address.h"
#include "replication/model/format_level.h"
#include "replication/model/history.h"
#include "replication/model/retention.h"
#include "replication/peer/messages.h"
#include "server/http/json_body.h"
#include "server/peer/voter_range_reader.h"
#include "server/tier/routes.h"
#include "util/outage.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::Member;
using replication::MemberPhase;
using replication::Role;

constexpr std::string_view kSelfPath = "/peer/v1/member";
constexpr std::string_view kHoldingsPath = "/peer/v1/holdings";
// Of kHoldingsPath. A release before 0.5.0 ignores it.
constexpr const char* kLeavingParameter = "leaving";
constexpr std::string_view kHistoryPath = "/peer/v1/member-history";
constexpr Milliseconds kPollInterval{200};
constexpr std::chrono::seconds kPeerTimeout{5};
constexpr std::chrono::days kMaxRemovalDuration{7};

// A prefix of one repository's segment catalog.
struct CatalogPrefix {
  replication::RepositoryId repository_id = 0;
  uint64_t last_segment_index = 0;

  static auto get_fields(auto& self) {
    return std::tie(self.repository_id, self.last_segment_index);
  }
};
using CatalogPrefixes = std::vector<CatalogPrefix>;

// Of a node's applied state. The id is zero on a new node.
struct MemberHistory {
  replication::HistoryId id;
  replication::HistoryId first_id;
  uint64_t recovery_count = 0;

  static MemberHistory read(const replication::State& state) {
    return {get_history_id(state), get_first_history_id(state),
            count_recoveries(get_membership(state))};
  }
  static auto get_fields(auto& self) {
    return std::tie(self.id, self.first_id, self.recovery_count);
  }
};

template <typename Value>
void send_value(net::Response& response, const Value& value) {
  response.send(net::kBinaryContentType,
                replication::wrap_in_envelope(replication::serialize(value)));
}

template <typename Value>
Value call_peer(const MemberRouteParts& parts, const Peer& peer, std::string_view path,
                ByteView body = {}) {
  net::ClientRequest request = parts.peers.make_request(peer, "POST", path);
  request.body = body;
  request.deadline = get_deadline_after(kPeerTimeout);
  const Bytes response = parts.peers.send(peer, request).body;
  return replication::deserialize<Value>(replication::unwrap_envelope(response, "peer response"));
}

CatalogPrefixes read_catalog_prefixes(const MemberRouteParts& parts) {
  CatalogPrefixes prefixes;
  for (const auto& repository : list_repositories(*parts.replica.read_current_state())) {
    prefixes.push_back({repository.id, repository.last_segment_index});
  }
  return prefixes;
}

// Whether this voter has a synced file of all of `segment`, and each entry that is damaged in it is
// damaged on voter `leaving_name` too. That voter's removal then loses nothing. Throws if either
// copy cannot be read.
bool holds_entries_of_voter(const MemberRouteParts& parts, const Repository& repository,
                            const storage::Segment& segment, const std::string& leaving_name) {
  if (segment.get_local_part() != storage::SegmentPart::whole || !segment.is_synced()) {
    return false;
  }
  const replication::Membership membership = parts.replica.get_membership();
  const Member* const leaving = membership.find_member(leaving_name);
  if (leaving == nullptr) {
    return true;  // The copies were compared before the removal.
  }
  VoterRangeReader reader(parts.peers, repository.get_id());
  const storage::EntryTable& table = segment.get_table();
  Bytes bytes;
  const auto read_local = [&](storage::EntryRange range) {
    bytes.resize(table.get_stored_size(range));
    segment.read_local_range(table.get_offset(range.begin), bytes);
    return table.is_intact(range, bytes);
  };
  for (storage::EntryRange rest{0, segment.get_info().history.end}; rest.get_count() > 0;) {
    const storage::EntryRange block = table.take_block(rest);
    rest.begin = block.end;
    if (read_local(block)) {
      continue;
    }
    for (storage::EntryIndex index = block.begin; index < block.end; ++index) {
      if (!read_local({index, index + 1})) {
        reader.read_voter_copy(*leaving, {.silent = kPeerTimeout / 2, .busy = kPeerTimeout},
                               segment.get_id(), table.get_offset(index), bytes);
        if (table.is_intact({index, index + 1}, bytes)) {
          return false;
        }
      }
    }
  }
  return true;
}

// A later segment needs no check: it was stored on a majority when it was committed. With a
// `leaving_name`, an entry is not required if that voter has lost it too.
bool holds_prefix(const MemberRouteParts& parts, Repository& repository, RefSnapshot refs,
                  uint64_t last_segment_index, const std::optional<std::string>& leaving_name) {
  const Snapshot snapshot = repository.catch_up(std::move(refs));
  MissingSegments& missing = repository.get_missing_segments();
  const std::optional<std::string> failure = missing.find_persistent_failure();
  for (const MissingSegments::Segment& segment : missing.list_segments()) {
    const auto record = find_segment(*snapshot.state, repository.get_id(), segment.id.get_bytes());
    // One that the state lacks may have replaced segments of the prefix, but is on a majority.
    if (!record || record->index > last_segment_index || !missing.is_still_missing(segment.id)) {
      continue;
    }
    if (!failure) {
      return false;
    }
    try {
      if (leaving_name &&
          holds_entries_of_voter(parts, repository, *repository.load_segment(segment.id),
                                 *leaving_name)) {
        continue;
      }
    } catch (const Error& error) {
      throw Error(ErrorCode::conflict, "{}; voter {} may have the last intact copy: {}", *failure,
                  quote_text(*leaving_name), error.what());
    }
    throw Error(ErrorCode::conflict, "{}", *failure);
  }
  return true;
}

// Answers whether this voter is current and has every segment of the prefixes in the request.
void send_holdings(const MemberRouteParts& parts, net::Request& request, net::Response& response) {
  const Bytes body = request.read_body(16 * kMebibyte);
  const auto prefixes =
      replication::deserialize<CatalogPrefixes>(replication::unwrap_envelope(body, "peer request"));
  const replication::StatePtr state = parts.replica.read_current_state(kPeerTimeout / 2);
  const auto leaving_name = request.parameters.contains(kLeavingParameter)
                                ? std::optional(request.get_parameter(kLeavingParameter))
                                : std::nullopt;
  send_value(response, std::ranges::all_of(prefixes, [&](const CatalogPrefix& prefix) {
               const auto record = find_repository(*state, prefix.repository_id);
               return !record ||
                      holds_prefix(parts, *parts.repositories.get_repository(record->id),
                                   {state, *record}, prefix.last_segment_index, leaving_name);
             }));
}

replication::VoterReport read_voter_report(const MemberRouteParts& parts, const Member& voter) {
  return call_peer<replication::VoterStatus>(parts, voter, replication::ReadVoterStatusCall::kPath,
                                             replication::wrap_in_envelope(""))
      .report;
}

// Throws conflict unless `required_count` of `voters` can read the segments that voters evict.
void check_bucket_access(const MemberRouteParts& parts, const std::vector<Member>& voters,
                         size_t required_count) {
  const std::vector<std::string> problems =
      list_bucket_problems(*parts.replica.read_current_state(), parts.peers, voters);
  if (voters.size() - problems.size() < required_count) {
    throw Error(ErrorCode::conflict, "{}", fmt::join(problems, "; "));
  }
}

// Throws unavailable unless a majority of `voters` is in the quorum. Without that, etcd would not
// remove a leaving voter, and no push would get enough receipts meanwhile.
void check_remaining_majority(const MemberRouteParts& parts, const std::vector<Member>& voters) {
  std::atomic<size_t> healthy_count = 0;
  const auto has_majority = [&] {
    healthy_count = 0;
    run_on_threads(voters.size(), voters.size(), [&](size_t index) {
      try {
        healthy_count += read_voter_report(parts, voters[index]).has_quorum ? 1 : 0;
      } catch (const Error& error) {
        spdlog::debug("voter {} did not report: {}", voters[index].name, error.what());
      }
    });
    return healthy_count >= replication::get_majority(voters.size());
  };
  if (!poll_until(has_majority, kPeerTimeout, kPollInterval)) {
    throw Error(ErrorCode::unavailable,
                "only {} of the {} voters that would remain are healthy; remove the others first",
                healthy_count.load(), voters.size());
  }
}

// Throws conflict if the unlisted `node` would not leave its own data for this cluster's. A former
// voter has the state of an earlier history, and no etcd log.
void check_not_in_other_cluster(const MemberRouteParts& parts, const Member& node) {
  const auto refuse = [&](std::string_view cause) {
    return Error(ErrorCode::conflict,
                 "node {} {}. Stop it. If it is from before a recovery of this cluster, delete the "
                 "directory etcd in its data directory; otherwise give it an empty data directory "
                 "and a configuration that lists this cluster's voters",
                 quote_text(node.name), cause);
  };
  bool has_etcd_log = false;
  // The etcd member of a removed voter runs for a moment, until the others have rejected it.
  const auto is_waiting = [&] {
    const replication::VoterReport report = read_voter_report(parts, node);
    has_etcd_log = report.has_log;
    return report.standing == replication::Standing::waiting;
  };
  const auto is_unavailable = [](const Error& error) {
    return error.get_code() == ErrorCode::unavailable;
  };
  if (node.role == Role::voter &&
      !retry_on_error({.timeout = kPeerTimeout, .first_delay = kPollInterval}, is_unavailable,
                      [&] { return poll_until(is_waiting, kPeerTimeout, kPollInterval); })) {
    throw refuse("runs as a voter of another cluster");
  }
  const auto history = call_peer<MemberHistory>(parts, node, kHistoryPath);
  const replication::StatePtr state = parts.replica.get_state();
  const MemberHistory own = MemberHistory::read(*state);
  if (history.id != replication::HistoryId{} && !descends_from_cluster(*state, history.first_id)) {
    throw Error(ErrorCode::conflict,
                "node {} has the data of history {}, which this cluster does not know. Stop it. If "
                "it is from before a recovery of this cluster, delete only the directories etcd "
                "and state in its data directory, whose other files may be the last copies; "
                "if it belongs to another cluster, give it an empty data directory",
                quote_text(node.name), history.id.to_hex());
  }
  if (history.id != replication::HistoryId{} && history.id != own.id &&
      (has_etcd_log || history.recovery_count >= own.recovery_count)) {
    throw refuse(fmt::format("has the data of history {}, and this cluster is in history {}",
                             history.id.to_hex(), own.id.to_hex()));
  }
}

// Throws conflict if the cluster's retention period would fall without voter `name`.
void check_retention_is_kept(const MemberRouteParts& parts, const std::string& name) {
  Milliseconds current{0};
  Milliseconds remaining{0};
  // A voter announces its setting about a second after it has joined.
  const auto is_kept = [&] {
    const replication::StatePtr state = parts.replica.read_current_state();
    const replication::Membership membership = get_membership(*state);
    const std::vector<Member> voters = membership.list_active_voters();
    current = remaining = Milliseconds(0);
    for (const Member& voter : voters) {
      Milliseconds& longest = voter.name == name ? current : remaining;
      longest = std::max(longest, get_announced_retention(*state, voter.name));
    }
    return remaining >= current || voters.size() == 1;  // RemoveMember refuses the last voter.
  };
  if (!poll_until(is_kept, kPeerTimeout, kPollInterval)) {
    throw Error(ErrorCode::conflict,
                "voter {0} stays, since the retention period would fall from {1} to {2} without "
                "it. Restart another voter with retention = \"{1}\" and then run 'member remove', "
                "or run that with --shorten-retention",
                quote_text(name), format_duration(current), format_duration(remaining));
  }
}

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
      sleep_unless_stopped({}, kPollInterval);
    }
  }

  // Waits until `required_count` of `voters` hold every segment that is committed now. Throws
  // unavailable if too few have answered for replication::kDefaultTimeout.
  void wait_for_data(const std::vector<Member>& voters, size_t required_count,
                     std::string_view holdings_target) const {
    const Bytes body =
        replication::wrap_in_envelope(replication::serialize(read_catalog_prefixes(parts_)));
    Deadline deadline = get_deadline_after(replication::kDefaultTimeout);
    wait_until([&] {
      std::atomic<size_t> holder_count = 0;
      std::vector<std::string> failures(voters.size());
      run_on_threads(voters.size(), voters.size(), [&](size_t index) {
        try {
          holder_count += call_peer<bool>(parts_, voters[index], holdings_target, body) ? 1 : 0;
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

void send_members(net::Response& response, const replication::State& state) {
  nlohmann::json members = nlohmann::json::array();
  for (const Member& member : get_membership(state).members) {
    members.push_back({{"name", member.name},
                       {"role", to_string(member.role)},
                       {"phase", to_string(member.phase)},
                       {"url", member.url}});
  }
  send_json(response, {{"members", members}});
}

void handle_list(const MemberRouteParts& parts, net::Request& /*request*/,
                 net::Response& response) {
  send_members(response, *parts.replica.read_current_state());
}

// The node describes itself, which proves that it runs and that this cluster trusts it.
void handle_add(const MemberRouteParts& parts, net::Request& request, net::Response& response) {
  const std::string url =
      net::Url::parse(get_string_field(read_json_object(request), "url")).get_origin();
  Member member;
  try {
    member = call_peer<Member>(parts, {.name = url, .url = url}, kSelfPath);
  } catch (const Error& error) {
    throw Error(ErrorCode::invalid_input, "no node answers at {}; start it first ({})",
                quote_text(url), error.what());
  }
  const replication::FormatLevel level = get_format_level(*parts.replica.read_current_state());
  if (parts.replica.read_supported_format_level(member) < level) {
    throw Error(ErrorCode::conflict, "the cluster is at format level {}; upgrade node {} first",
                level, quote_text(member.name));
  }
  if (get_membership(*parts.replica.get_state()).find_member(member.name) == nullptr) {
    check_not_in_other_cluster(parts, member);
    if (member.role == Role::voter) {
      check_bucket_access(parts, {member}, 1);
    }
  }
  MemberChange(parts, response).add_member(member);
  send_members(response, *parts.replica.get_state());
}

// Returns false also if this voter cannot read the current membership.
bool has_membership_version(const MemberRouteParts& parts, uint64_t version) {
  try {
    return get_membership(*parts.replica.read_current_state(kPeerTimeout)).version == version;
  } catch (const Error&) {
    return false;
  }
}

// A voter stops following the log before its removal is complete, so another voter takes the call.
void forward_own_removal(const MemberRouteParts& parts, const net::Request& request,
                         net::Response& response) {
  Error last_error(ErrorCode::conflict, "{} is the last active voter", parts.peers.get_self().name);
  const replication::Membership membership = parts.replica.get_membership();
  for (const Peer& voter : membership.list_active_voters()) {
    bool is_sent = false;
    try {
      if (voter.name != parts.peers.get_self().name) {
        net::ClientRequest forwarded =
            parts.peers.make_request(voter, request.method, request.target,
                                     {.silent = 2 * kPeerTimeout, .busy = kMaxRemovalDuration});
        forwarded.is_idempotent = false;
        forwarded.on_send = [&] { is_sent = true; };
        // The probe has its own thread, so that it does not delay passing a disconnect on.
        std::future<bool> probe;
        forwarded.is_server_alive = [&, probe_voter = std::move(forwarded.is_server_alive)] {
          if (!probe.valid()) {
            probe = std::async(std::launch::async, probe_voter);
          }
          return response.is_client_connected() &&
                 (probe.wait_for(Milliseconds(0)) != std::future_status::ready || probe.get());
        };
        response.send(net::kJsonContentType, parts.peers.send(voter, forwarded).body);
        return;
      }
    } catch (const Error& error) {
      response.check_client_connected();
      // If the removal has begun, it may have been cancelled, and a repetition would undo that.
      if (is_sent && !has_membership_version(parts, membership.version)) {
        throw;
      }
      last_error = error;
    }
  }
  throw Error(last_error);
}

void handle_remove(const MemberRouteParts& parts, net::Request& request, net::Response& response) {
  const std::string& name = request.get_parameter("name");
  if (name == parts.peers.get_self().name && !parts.peers.is_edge()) {
    forward_own_removal(parts, request, response);
    return;
  }
  MemberChange(parts, response)
      .remove_member(name, !request.parameters.contains("force"),
                     request.parameters.contains("shorten_retention"));
  send_members(response, *parts.replica.get_state());
}

void send_self(const MemberRouteParts& parts, net::Request& /*request*/, net::Response& response) {
  send_value(response, parts.replica.get_options().self);
}

void send_history(const MemberRouteParts& parts, net::Request& /*request*/,
                  net::Response& response) {
  send_value(response, MemberHistory::read(*parts.replica.get_state()));
}

}  // namespace

void register_member_routes(Router& router, const MemberRouteParts& parts) {
  const auto add_route = [&](const char* method, std::string_view path, Access access,
                             auto* handle) {
    router.add_route({method, std::string(path), access, std::bind_front(handle, parts)});
  };
  add_route("GET", "/admin/v1/members", Access::admin, handle_list);
  add_route("POST", "/admin/v1/members", Access::admin, handle_add);
  add_route("DELETE", "/admin/v1/members/{name}", Access::admin, handle_remove);
  add_route("POST", kSelfPath, Access::peer, send_self);
  add_route("POST", kHistoryPath, Access::peer, send_history);
  add_route("POST", kHoldingsPath, Access::peer, send_holdings);
}

}  // namespace weir::server
