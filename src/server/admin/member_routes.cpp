#include "server/admin/member_routes.h"

#include <future>

#include "net/address.h"
#include "replication/model/format_level.h"
#include "server/admin/member_call.h"
#include "server/admin/member_change.h"
#include "server/admin/member_checks.h"
#include "server/admin/voter_holdings.h"
#include "server/http/json_body.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::Member;
using replication::Role;

constexpr std::string_view kSelfPath = "/peer/v1/member";
constexpr std::chrono::days kMaxRemovalDuration{7};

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
    member = call_member<Member>(parts, {.name = url, .url = url}, kSelfPath);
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
  add_member(parts, response, member);
  send_members(response, *parts.replica.get_state());
}

// Returns false also if this voter cannot read the current membership.
bool has_membership_version(const MemberRouteParts& parts, uint64_t version) {
  try {
    return get_membership(*parts.replica.read_current_state(kMemberCallTimeout)).version == version;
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
        net::ClientRequest forwarded = parts.peers.make_request(
            voter, request.method, request.target,
            {.silent = 2 * kMemberCallTimeout, .busy = kMaxRemovalDuration});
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
  remove_member(parts, response, name, !request.parameters.contains("force"),
                request.parameters.contains("shorten_retention"));
  send_members(response, *parts.replica.get_state());
}

void send_self(const MemberRouteParts& parts, net::Request& /*request*/, net::Response& response) {
  send_member_value(response, parts.replica.get_options().self);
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
  add_route("POST", kMemberHistoryPath, Access::peer, send_member_history);
  add_route("POST", kHoldingsPath, Access::peer, send_holdings);
}

}  // namespace weir::server
