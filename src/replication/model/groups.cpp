#include "replication/model/groups.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "replication/model/rules.h"
#include "replication/model/users.h"
#include "util/text.h"

namespace weir::replication {
namespace {

constexpr FormatLevel kCheckedDeletionFormatLevel = 4;

constexpr Table<proto::Group> kGroups{TableId::groups};

// One membership is a record in each. The first key part is serialized, so its length delimits it.
constexpr Table<std::string> kGroupsByIdentity{TableId::groups_by_identity};
constexpr Table<std::string> kMembersByGroup{TableId::members_by_group};

void add_member(State& state, const std::string& group, const std::string& identity) {
  check_identity(identity);
  state.put(kGroupsByIdentity.make_key(serialize(identity), group), group);
  state.put(kMembersByGroup.make_key(serialize(group), identity), identity);
}

void remove_member(State& state, const std::string& group, const std::string& identity) {
  const Key<std::string> key = kMembersByGroup.make_key(serialize(group), identity);
  if (!state.find(key)) {
    throw Error(ErrorCode::not_found, "{} is not in group {}", quote_text(identity),
                quote_text(group));
  }
  state.erase(key);
  state.erase(kGroupsByIdentity.make_key(serialize(identity), group));
}

// Returns whether the group had a grant on the repository.
bool erase_grant(proto::Group& group, uint64_t repository_id) {
  auto& grants = *group.mutable_grants();
  const auto grant = std::find_if(grants.begin(), grants.end(), [&](const auto& candidate) {
    return candidate.repository_id() == repository_id;
  });
  if (grant == grants.end()) {
    return false;
  }
  grants.erase(grant);
  return true;
}

void create_group(State& state, const std::string& name) {
  check_identity(name);
  if (name.starts_with('@') || name.find('/') != std::string::npos) {
    throw Error(ErrorCode::invalid_input, "the group name {} starts with '@' or contains '/'",
                quote_text(name));
  }
  if (state.find(kGroups.make_key(name))) {
    throw Error(ErrorCode::conflict, "group {} already exists", quote_text(name));
  }
  proto::Group group;
  group.set_name(name);
  state.put(kGroups.make_key(name), group);
}

}  // namespace

proto::Group get_group(const State& state, std::string_view name) {
  std::optional<proto::Group> group = state.find(kGroups.make_key(name));
  if (!group) {
    throw Error(ErrorCode::not_found, "group {} does not exist", quote_text(name));
  }
  return std::move(*group);
}

std::vector<proto::Group> list_groups(const State& state) {
  return state.list(kGroups.make_key());
}

std::vector<std::string> list_groups_of_identity(const State& state, std::string_view identity) {
  return state.list(kGroupsByIdentity.make_key(serialize(std::string(identity))));
}

std::vector<std::string> list_effective_groups(const State& state, std::string_view identity) {
  std::vector<std::string> groups = list_groups_of_identity(state, identity);
  if (const std::optional<proto::User> user = find_user(state, identity)) {
    for (const std::string& provider_group : user->provider_groups()) {
      std::ranges::move(list_groups_of_provider_group(state, provider_group),
                        std::back_inserter(groups));
    }
    std::ranges::sort(groups);
    groups.erase(std::ranges::unique(groups).begin(), groups.end());
  }
  return groups;
}

std::vector<std::string> list_groups_of_provider_group(const State& state, std::string_view name) {
  return list_groups_of_identity(state, fmt::format("{}{}", kProviderGroupPrefix, name));
}

std::vector<std::string> list_group_members(const State& state, std::string_view name) {
  return state.list(kMembersByGroup.make_key(serialize(std::string(name))));
}

std::vector<Grant> list_grants(const proto::Group& group) {
  std::vector<Grant> grants;
  for (const proto::GroupGrant& grant : group.grants()) {
    grants.push_back(
        {grant.repository_id() == 0 ? std::nullopt : std::optional(grant.repository_id()),
         static_cast<Scope>(grant.scope())});
  }
  return grants;
}

void check_no_rule_names_group(const State& state, const std::string& name) {
  std::vector<std::string> rule_names;
  for (const RepositoryRecord& repository : list_repositories(state)) {
    const proto::RuleSet rules = get_rules(state, repository.id);
    for (const proto::Rule& rule : rules.rules()) {
      if (std::ranges::count(rule.members(), "@" + name) > 0) {
        rule_names.push_back(fmt::format(
            "{} of {}{}", format_rule_name(rule), repository.name,
            is_repository_deleted(state, repository.id) ? " (deleted; restore or erase it)" : ""));
      }
    }
  }
  if (!rule_names.empty()) {
    throw Error(ErrorCode::conflict, "group {} is named by these rules; change them first: {}",
                quote_text(name), fmt::join(rule_names, ", "));
  }
}

Empty ChangeGroup::apply(State& state) const {
  const std::string& name = change.name();
  if (change.creates_group()) {
    create_group(state, name);
  }
  proto::Group group = get_group(state, name);
  for (const std::string& identity : change.added_members()) {
    add_member(state, name, identity);
  }
  for (const std::string& identity : change.removed_members()) {
    remove_member(state, name, identity);
  }
  for (const uint64_t repository_id : change.revoked_repository_ids()) {
    if (!erase_grant(group, repository_id)) {
      throw Error(ErrorCode::not_found, "group {} has no such grant", quote_text(name));
    }
  }
  for (const proto::GroupGrant& grant : change.grants()) {
    erase_grant(group, grant.repository_id());
    *group.add_grants() = grant;
  }
  state.put(kGroups.make_key(name), group);
  if (change.deletes_group()) {
    if (get_format_level(state) >= kCheckedDeletionFormatLevel) {
      check_no_rule_names_group(state, name);
    }
    for (const std::string& identity : list_group_members(state, name)) {
      remove_member(state, name, identity);
    }
    state.erase(kGroups.make_key(name));
  }
  return {};
}

std::vector<std::string> RevokeIdentity::apply(State& state) const {
  std::vector<std::string> ids = list_token_ids(state, revocation.identity());
  for (const std::string& id : ids) {
    RevokeToken{id}.apply(state);
  }
  if (ids.empty()) {
    throw Error(ErrorCode::not_found, "{} has no token", quote_text(revocation.identity()));
  }
  return ids;
}

}  // namespace weir::replication
