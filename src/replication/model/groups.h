// Groups of identities. Rules name them, and they hold grants for their members.

#pragma once

#include "replication/model/groups.pb.h"
#include "replication/model/tokens.h"
#include "replication/state/command.h"

namespace weir::replication {

// Throws not_found.
proto::Group get_group(const State& state, std::string_view name);
// These are in bytewise order of the names.
std::vector<proto::Group> list_groups(const State& state);
std::vector<std::string> list_groups_of_identity(const State& state, std::string_view identity);
std::vector<std::string> list_groups_of_provider_group(const State& state, std::string_view name);
// The groups of `identity`, and those of the provider's groups of its latest sign-in (users.h).
std::vector<std::string> list_effective_groups(const State& state, std::string_view identity);
std::vector<std::string> list_group_members(const State& state, std::string_view name);

std::vector<Grant> list_grants(const proto::Group& group);

// Throws conflict if a rule names the group, also one of a repository that can still be restored.
// Without the group, that rule would admit the members of any later group of that name.
void check_no_rule_names_group(const State& state, const std::string& name);

// Throws not_found, invalid_input, and conflict for the creation of a group that exists or, from
// format level 4 on, the deletion of one that a rule names.
struct ChangeGroup {
  static constexpr std::string_view kName = "change_group";
  static constexpr FormatLevel kFormatLevel = 2;

  proto::GroupChange change;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.change); }
};

// Revokes every token of an identity, and returns their ids. Throws not_found if it has none.
struct RevokeIdentity {
  static constexpr std::string_view kName = "revoke_identity";
  static constexpr FormatLevel kFormatLevel = 2;

  proto::IdentityRevocation revocation;

  std::vector<std::string> apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.revocation); }
};

}  // namespace weir::replication
