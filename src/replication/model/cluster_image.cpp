#include "replication/model/cluster_image.h"

#include <absl/functional/function_ref.h>

#include <set>

#include "replication/model/deleted_repositories.h"
#include "replication/model/repositories.h"

namespace weir::replication {
namespace {

using RepositoryIdMap = std::map<RepositoryId, RepositoryId>;

std::vector<RepositoryName> list_repository_names(const State& state) {
  std::vector<RepositoryName> names;
  for (const RepositoryRecord& repository : list_repositories(state)) {
    if (!is_repository_deleted(state, repository.id)) {
      names.push_back({repository.id, repository.name});
    }
  }
  return names;
}

std::vector<Grant> map_grants(const std::vector<Grant>& grants, const RepositoryIdMap& new_ids) {
  std::vector<Grant> mapped_grants;
  for (const Grant& grant : grants) {
    if (!grant.repository_id) {
      mapped_grants.push_back(grant);
    } else if (const auto id = new_ids.find(*grant.repository_id); id != new_ids.end()) {
      mapped_grants.push_back({id->second, grant.scope});
    }
  }
  return mapped_grants;
}

void restore_group(State& state, const GroupImage& image, const RepositoryIdMap& new_ids) {
  ChangeGroup command;
  command.change.set_name(image.group.name());
  command.change.set_creates_group(true);
  command.change.mutable_added_members()->Add(image.members.begin(), image.members.end());
  for (const Grant& grant : map_grants(list_grants(image.group), new_ids)) {
    proto::GroupGrant& added = *command.change.add_grants();
    added.set_repository_id(grant.repository_id.value_or(0));
    added.set_scope(static_cast<uint32_t>(grant.scope));
  }
  command.apply(state);
}

void restore_token(State& state, Token token, const RepositoryIdMap& new_ids) {
  const bool has_own_grants = !token.grants.empty();
  token.grants = map_grants(token.grants, new_ids);
  // A token without grants has those of its identity's groups.
  if (has_own_grants && token.grants.empty()) {
    throw Error(ErrorCode::not_found, "no repository of token {} exists", token.id);
  }
  CreateToken{std::move(token)}.apply(state);
}

}  // namespace

ClusterImage make_cluster_image(const State& state) {
  ClusterImage image{.repositories = list_repository_names(state),
                     .sites = list_sites(state),
                     .users = list_users(state),
                     .tokens = list_tokens(state)};
  for (const proto::Group& group : list_groups(state)) {
    image.groups.push_back({group, list_group_members(state, group.name())});
  }
  return image;
}

RestoredCounts RestoreClusterImage::apply(State& state) const {
  RepositoryIdMap new_ids;
  for (const auto& [id, name] : image.repositories) {
    if (const auto record = find_repository(state, name);
        record && !is_repository_deleted(state, record->id)) {
      new_ids.emplace(id, record->id);
    }
  }
  RestoredCounts counts;
  const auto restore_record = [&](uint64_t& count, absl::FunctionRef<void()> restore) {
    const State old_state = state;
    try {
      restore();
      ++count;
    } catch (const Error&) {
      state = old_state;
      ++counts.skipped_count;
    }
  };
  std::set<RepositoryId> granted_ids;
  const auto record_grants = [&](const std::vector<Grant>& grants) {
    for (const Grant& grant : grants) {
      granted_ids.insert(grant.repository_id.value_or(0));
    }
  };
  for (const GroupImage& group : image.groups) {
    restore_record(counts.group_count, [&] {
      restore_group(state, group, new_ids);
      record_grants(list_grants(group.group));
    });
  }
  for (const proto::Site& site : image.sites) {
    restore_record(counts.site_count, [&] { restore_site(state, site); });
  }
  for (const proto::User& user : image.users) {
    restore_record(counts.user_count, [&] { restore_user(state, user); });
  }
  for (const Token& token : image.tokens) {
    restore_record(counts.token_count, [&] {
      restore_token(state, token, new_ids);
      record_grants(token.grants);
    });
  }
  for (const auto& [id, name] : image.repositories) {
    if (granted_ids.contains(id) && !new_ids.contains(id)) {
      counts.absent_repository_names.push_back(name);
    }
  }
  return counts;
}

}  // namespace weir::replication
