// Enforces the rules of a repository (docs/operators/rules.md) and the protection of refs.

#pragma once

#include "server/checks/push_context.h"

namespace weir::server {

// Returns the refusal if a rule forbids `author` to push or submit to the ref `name`, or else
// an empty string. `kind` is PUSH or SUBMIT.
std::string check_access(const replication::State& state,
                         const replication::RepositoryRecord& repository,
                         const proto::RuleSet& rules, proto::Rule::Kind kind,
                         std::string_view author, std::string_view name);

// Returns the refusal if the update deletes a protected ref, moves a protected tag or rewrites a
// protected branch, or else an empty string. The log then ensures that the old value is the ref's.
// While the default branch is not set, the pattern HEAD protects every branch, except in an import,
// and only an administrator may end that by creating main or master.
std::string check_protection(const PushContext& context, const replication::RefUpdate& update,
                             bool is_import);

// Returns nullptr unless the repository has a rule of `kind`, which must be one with no pattern.
const proto::Rule* find_rule(const proto::RuleSet& rules, proto::Rule::Kind kind);

// Refuses the updates that publish a file above the repository's size limit, in any commit.
void check_file_sizes(const PushContext& context, std::span<CheckedUpdate> updates);

}  // namespace weir::server
