#include "server/admin/grants.h"

#include <algorithm>

#include "replication/model/repositories.h"
#include "replication/model/users.h"
#include "server/http/json_body.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr std::string_view kAllRepositories = "*";

// Returns nullopt for "*". Throws not_found.
std::optional<replication::RepositoryId> parse_grant_repository(const replication::State& state,
                                                                const std::string& name) {
  return name == kAllRepositories ? std::nullopt : std::optional(get_repository(state, name).id);
}

// Returns nullopt if the repository has been erased.
std::optional<std::string> find_repository_name(const replication::State& state,
                                                const replication::Grant& grant) {
  if (!grant.repository_id) {
    return std::string(kAllRepositories);
  }
  const auto repository = find_repository(state, *grant.repository_id);
  return repository ? std::optional(repository->name) : std::nullopt;
}

}  // namespace

std::vector<replication::RepositoryId> get_granted_repository_ids(
    const replication::State& state, const std::vector<replication::Grant>& grants,
    const std::string& name) {
  std::vector<replication::RepositoryId> ids;
  for (const replication::Grant& grant : grants) {
    if (find_repository_name(state, grant) == name) {
      ids.push_back(grant.repository_id.value_or(0));
    }
  }
  if (ids.empty()) {
    throw Error(ErrorCode::not_found, "there is no such grant on {}", quote_text(name));
  }
  return ids;
}

std::vector<replication::Grant> parse_grants(replication::Replica& replica,
                                             const nlohmann::json& body) {
  const nlohmann::json list = body.value("grants", nlohmann::json::array());
  if (!list.is_array()) {
    throw Error(ErrorCode::invalid_input, "field 'grants' is not an array");
  }
  const replication::StatePtr state = replica.read_current_state();
  std::vector<replication::Grant> grants;
  for (const nlohmann::json& item : list) {
    const replication::Scope scope = replication::parse_scope(get_string_field(item, "scope"));
    grants.push_back({parse_grant_repository(*state, get_string_field(item, "repository")), scope});
  }
  return grants;
}

void check_member_identity(const replication::State& state, std::string_view identity) {
  const bool is_group = identity.starts_with('@');
  // A directory may name a group by its distinguished name, which has commas.
  const bool is_one_provider_group = identity.rfind(replication::kProviderGroupPrefix) == 0;
  const bool is_list = identity.find(',') != std::string_view::npos && !is_one_provider_group;
  if ((is_group || is_list) && list_token_ids(state, identity).empty()) {
    throw Error(ErrorCode::invalid_input, "no token has the identity {}: {}", quote_text(identity),
                is_group ? "a group cannot be a member of a group"
                         : "separate identities by spaces, not by commas");
  }
}

nlohmann::json describe_grants(const replication::State& state,
                               const std::vector<replication::Grant>& grants) {
  nlohmann::json list = nlohmann::json::array();
  for (const replication::Grant& grant : grants) {
    if (const std::optional<std::string> name = find_repository_name(state, grant)) {
      list.push_back({{"repository", *name}, {"scope", to_string(grant.scope)}});
      if (grant.repository_id && is_repository_deleted(state, *grant.repository_id)) {
        list.back()["is_deleted"] = true;
      }
    }
  }
  return list;
}

}  // namespace weir::server
