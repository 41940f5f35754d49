#include "server/admin/rule_routes.h"

#include <spdlog/spdlog.h>

#include "git/patterns.h"
#include "git/ref_name.h"
#include "replication/model/protection.h"
#include "replication/model/refs.h"
#include "replication/model/rules.h"
#include "replication/model/users.h"
#include "server/admin/grants.h"
#include "server/http/json_body.h"
#include "util/text.h"

namespace weir::server {
namespace {

using proto::Rule;
using replication::Replica;

replication::RepositoryId get_repository_id(Replica& replica, const net::Request& request) {
  return get_repository(*replica.read_current_state(), request.get_parameter("repository")).id;
}

bool has_members(Rule::Kind kind) {
  return kind == Rule::PUSH || kind == Rule::SUBMIT;
}

nlohmann::json describe_rules(const proto::RuleSet& rules) {
  nlohmann::json list = nlohmann::json::array();
  for (const Rule& rule : rules.rules()) {
    nlohmann::json item = {{"kind", replication::get_rule_kind_name(rule.kind())}};
    if (!rule.pattern().empty()) {
      item["pattern"] = rule.pattern();
    }
    if (has_members(rule.kind())) {
      item["members"] = std::vector(rule.members().begin(), rule.members().end());
    }
    if (rule.kind() == Rule::MAX_FILE_SIZE) {
      item["size_bytes"] = rule.size_bytes();
    }
    list.push_back(std::move(item));
  }
  return {{"rules", list}};
}

Rule parse_rule(const nlohmann::json& body, bool is_removal) {
  Rule rule;
  rule.set_kind(replication::parse_rule_kind(get_string_field(body, "kind")));
  if (has_members(rule.kind()) || rule.kind() == Rule::LOCK_SCOPE) {
    rule.set_pattern(get_string_field(body, "pattern"));
  }
  if (has_members(rule.kind())) {
    const std::vector<std::string> members = get_string_list_field(body, "members");
    rule.mutable_members()->Assign(members.begin(), members.end());
  }
  if (rule.kind() == Rule::MAX_FILE_SIZE && !is_removal) {
    rule.set_size_bytes(parse_byte_count(get_string_field(body, "size")));
  }
  return rule;
}

void list_rules(Replica& replica, net::Request& request, net::Response& response) {
  const replication::RepositoryId id = get_repository_id(replica, request);
  send_json(response, describe_rules(get_rules(*replica.get_state(), id)));
}

void change_rule(bool is_removal, Replica& replica, net::Request& request,
                 net::Response& response) {
  replication::ChangeRule command;
  *command.change.mutable_rule() = parse_rule(read_json_object(request), is_removal);
  command.change.set_repository_id(get_repository_id(replica, request));
  command.change.set_is_removal(is_removal);
  const replication::RepositoryId id = command.change.repository_id();
  for (const std::string& member : command.change.rule().members()) {
    if (member.starts_with(replication::kProviderGroupPrefix)) {
      throw Error(ErrorCode::invalid_input,
                  "a rule cannot name {}; add it to a group, and name that as @GROUP",
                  quote_text(member));
    }
    if (!member.starts_with('@')) {
      check_member_identity(*replica.get_state(), member);
    }
  }
  const std::string& pattern = command.change.rule().pattern();
  const bool is_unmatched =
      !is_removal && !pattern.empty() && !check_new_pattern(*replica.get_state(), id, pattern);
  replica.submit(command);
  spdlog::info("{} {} rule {} of repository {}", quote_text(request.identity),
               is_removal ? "removed" : "set", replication::format_rule_name(command.change.rule()),
               request.get_parameter("repository"));
  nlohmann::json result = describe_rules(get_rules(*replica.get_state(), id));
  if (is_unmatched) {
    result["matches_no_ref"] = true;
  }
  send_json(response, result);
}

}  // namespace

bool check_new_pattern(const replication::State& state, replication::RepositoryId repository_id,
                       const std::string& pattern) {
  replication::check_ref_pattern(pattern);
  if (pattern == replication::kDefaultBranchPattern) {
    return true;
  }
  git::check_ref_glob(pattern);
  const replication::RepositoryRecord repository = get_repository(state, repository_id);
  const std::string_view literal_prefix = git::get_literal_prefix(pattern);
  bool has_match = false;
  visit_refs(state, repository_id, literal_prefix, [&](std::string_view name, const auto& /*ref*/) {
    has_match = has_match || match_ref_pattern(repository, pattern, name);
  });
  return has_match;
}

void register_rule_routes(Router& router, Replica& replica) {
  const std::string path = "/admin/v1/repositories/{repository}/rules";
  router.add_route({"GET", path, Access::admin, std::bind_front(list_rules, std::ref(replica))});
  router.add_route(
      {"PUT", path, Access::admin, std::bind_front(change_rule, false, std::ref(replica))});
  router.add_route(
      {"DELETE", path, Access::admin, std::bind_front(change_rule, true, std::ref(replica))});
}

}  // namespace weir::server
