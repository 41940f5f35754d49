#include "replication/model/rules.h"

#include <algorithm>
#include <array>

#include "replication/model/format_level.h"
#include "replication/model/groups.h"
#include "replication/model/locks.h"
#include "replication/model/protection.h"
#include "replication/model/refs.h"
#include "util/text.h"

namespace weir::replication {
namespace {

using proto::Rule;

constexpr RepositoryTable<proto::RuleSet> kRules{TableId::rules};

// Indexed by Rule::Kind.
constexpr std::array<std::string_view, Rule::Kind_ARRAYSIZE> kKindNames = {
    "push", "submit", "max-file-size", "portable-paths", "lock-scope"};

void check_rule(const State& state, const Rule& rule) {
  const bool needs_pattern =
      rule.kind() != Rule::MAX_FILE_SIZE && rule.kind() != Rule::PORTABLE_PATHS;
  if (needs_pattern) {
    check_ref_pattern(rule.pattern());
  }
  for (const std::string& member : rule.members()) {
    if (member.starts_with('@')) {
      get_group(state, member.substr(1));
    } else {
      check_identity(member);
    }
  }
}

// A branch may have been an edit branch before it got its own scope. Others could edit its files
// since, so it must not count again when it loses that scope.
void erase_scoped_edit_branches(State& state, const RepositoryRecord& repository) {
  if (get_format_level(state) >= kEditBranchListFormatLevel) {
    const proto::RuleSet rules = get_rules(state, repository.id);
    erase_edit_branches(state, repository.id, [&](std::string_view branch) {
      return !get_lock_scope(rules, repository, branch).empty();
    });
  }
}

}  // namespace

std::string_view get_rule_kind_name(Rule::Kind kind) {
  return kKindNames.at(kind);
}

Rule::Kind parse_rule_kind(std::string_view name) {
  const auto* match = std::ranges::find(kKindNames, name);
  if (match == kKindNames.end()) {
    throw Error(ErrorCode::invalid_input, "unknown kind of rule {}: expected one of {}",
                quote_text(name), fmt::join(kKindNames, ", "));
  }
  return static_cast<Rule::Kind>(match - kKindNames.begin());
}

std::string format_rule_name(const Rule& rule) {
  return quote_text(fmt::format("{}{}{}", get_rule_kind_name(rule.kind()),
                                rule.pattern().empty() ? "" : " ", rule.pattern()));
}

proto::RuleSet get_rules(const State& state, RepositoryId repository_id) {
  return state.find(kRules.make_key(repository_id)).value_or(proto::RuleSet());
}

void put_default_rules(State& state, RepositoryId repository_id) {
  proto::RuleSet rules;
  rules.add_rules()->set_kind(Rule::PORTABLE_PATHS);
  state.put(kRules.make_key(repository_id), rules);
}

std::string get_lock_scope(const proto::RuleSet& rules, const RepositoryRecord& repository,
                           std::string_view name) {
  const bool has_own_scope = name.starts_with("refs/heads/") && name != repository.default_branch &&
                             std::ranges::any_of(rules.rules(), [&](const Rule& rule) {
                               return rule.kind() == Rule::LOCK_SCOPE &&
                                      match_ref_pattern(repository, rule.pattern(), name);
                             });
  return std::string(has_own_scope ? name : "");
}

void check_lock_scopes(const State& state, const RepositoryRecord& repository,
                       const proto::RuleSet& rules) {
  visit_locks_after(state, repository.id, 0, [&](const LockRecord& lock) {
    if (get_lock_scope(rules, repository, lock.scope) != lock.scope) {
      throw Error(ErrorCode::conflict, "{} is locked on {}; release that branch's locks first",
                  quote_text(lock.path), quote_text(lock.scope));
    }
    return true;
  });
}

std::string get_scope_branch(const State& state, const RepositoryRecord& repository,
                             const std::string& scope) {
  return scope.empty() ? get_head_branch(state, repository) : scope;
}

uint64_t compute_policy_checksum(const State& state, const RepositoryRecord& repository,
                                 std::string_view author) {
  return compute_checksum(serialize(get_rules(state, repository.id)) +
                          serialize(list_protection_patterns(state, repository.id)) +
                          serialize(repository.default_branch) +
                          serialize(list_effective_groups(state, author)));
}

Empty ChangeRule::apply(State& state) const {
  const RepositoryRecord repository = get_repository(state, change.repository_id());
  const Rule& rule = change.rule();
  proto::RuleSet rules = get_rules(state, repository.id);
  auto& list = *rules.mutable_rules();
  const auto existing = std::find_if(list.begin(), list.end(), [&](const Rule& other) {
    return other.kind() == rule.kind() && other.pattern() == rule.pattern();
  });
  if (!change.is_removal()) {
    check_rule(state, rule);
    (existing == list.end() ? *list.Add() : *existing) = rule;
  } else if (existing == list.end()) {
    throw Error(ErrorCode::not_found, "there is no rule {}", format_rule_name(rule));
  } else {
    list.erase(existing);
    if (rule.kind() == Rule::LOCK_SCOPE) {
      check_lock_scopes(state, repository, rules);
      erase_scoped_edit_branches(state, repository);
    }
  }
  if (list.size() > kMaxRuleCount) {
    throw Error(ErrorCode::limit_exceeded, "a repository has at most {} rules", kMaxRuleCount);
  }
  state.put(kRules.make_key(repository.id), rules);
  return {};
}

}  // namespace weir::replication
