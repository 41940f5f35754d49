#include "server/checks/rule_check.h"

#include <algorithm>

#include "git/tree.h"
#include "replication/model/groups.h"
#include "replication/model/protection.h"
#include "replication/model/refs.h"
#include "server/checks/new_commits.h"
#include "util/text.h"

namespace weir::server {
namespace {

using proto::Rule;

bool is_member(const replication::State& state, const Rule& rule, std::string_view author) {
  const std::vector<std::string> groups = list_effective_groups(state, author);
  return std::ranges::any_of(rule.members(), [&](const std::string& member) {
    return member.starts_with('@') ? std::ranges::binary_search(groups, member.substr(1))
                                   : member == "*" || member == author;
  });
}

// Until the default branch is set any branch may be the trunk, so a restriction on HEAD covers all.
bool is_restricted_by(const replication::RepositoryRecord& repository, std::string_view pattern,
                      std::string_view name) {
  return pattern == replication::kDefaultBranchPattern && !repository.is_default_branch_final
             ? name.starts_with("refs/heads/")
             : match_ref_pattern(repository, pattern, name);
}

bool has_rule_for_ref(const replication::RepositoryRecord& repository, const proto::RuleSet& rules,
                      Rule::Kind kind, std::string_view name) {
  return std::ranges::any_of(rules.rules(), [&](const Rule& rule) {
    return rule.kind() == kind && is_restricted_by(repository, rule.pattern(), name);
  });
}

bool is_fast_forward(const replication::RefUpdate& update, const git::ObjectSource& objects) {
  const auto is_commit = [&](const git::ObjectId& id) {
    return objects.find_type(id) == git::ObjectType::commit;
  };
  return is_commit(update.old_value) && is_commit(update.new_value) &&
         git::is_ancestor(objects, update.old_value, update.new_value);
}

// Whether creating the ref `name` would set the default branch, and so unprotect the other
// branches.
bool ends_protection_of_branches(const PushContext& context, std::string_view name) {
  const replication::RepositoryRecord& repository = context.repository;
  return std::ranges::count(replication::kAdoptedBranchNames, name) > 0 &&
         has_branches_without_default(context.state, repository) &&
         std::ranges::count(list_protection_patterns(context.state, repository.id),
                            replication::kDefaultBranchPattern) > 0;
}

class FileSizeCheck {
 public:
  FileSizeCheck(const PushContext& context, const Rule& rule) : context_(context), rule_(rule) {}

  // Returns the refusal, or an empty string. A tag may name a tree or a blob too.
  std::string check_object(const git::ObjectId& id) {
    refusal_.clear();
    const auto select_all = [](std::string_view /*path*/, bool /*is_directory*/) { return true; };
    const auto visit = [&](std::string_view path, const FileVersion& version) {
      if (version && version->mode != git::kModeGitlink) {
        check_blob(version->id, quote_text(path));
      }
    };
    switch (*context_.objects.find_type(id)) {
      case git::ObjectType::commit:
        visit_commit_edits(context_.objects, id, select_all, visit);
        return refusal_.empty() ? "" : fmt::format("{} (commit {:.12})", refusal_, id);
      case git::ObjectType::tree:
        visit_edits(context_.objects, id, {}, select_all, visit);
        return refusal_;
      default:
        check_blob(id, "the blob");
        return refusal_;
    }
  }

 private:
  void check_blob(const git::ObjectId& id, std::string_view name) {
    if (const uint64_t size = context_.get_blob_size(id); size > rule_.size_bytes()) {
      refusal_ = fmt::format("rule {}: {} has {} bytes, and the limit is {}",
                             replication::format_rule_name(rule_), name, size,
                             format_byte_count(rule_.size_bytes()));
    }
  }

  const PushContext& context_;
  const Rule& rule_;
  std::string refusal_;
};

}  // namespace

std::string check_access(const replication::State& state,
                         const replication::RepositoryRecord& repository,
                         const proto::RuleSet& rules, Rule::Kind kind, std::string_view author,
                         std::string_view name) {
  // Otherwise a rule for pushes would leave submits open to everyone.
  if (kind == Rule::SUBMIT && !has_rule_for_ref(repository, rules, kind, name)) {
    kind = Rule::PUSH;
  }
  for (const Rule& rule : rules.rules()) {
    if (rule.kind() == kind && is_restricted_by(repository, rule.pattern(), name) &&
        !is_member(state, rule, author)) {
      const bool may_submit =
          kind == Rule::PUSH && has_rule_for_ref(repository, rules, Rule::SUBMIT, name) &&
          check_access(state, repository, rules, Rule::SUBMIT, author, name).empty();
      return fmt::format("rule {}: {} may not write to this ref{}",
                         replication::format_rule_name(rule), escape_text(author),
                         may_submit ? " directly; try 'weir submit'" : "");
    }
  }
  return "";
}

std::string check_protection(const PushContext& context, const replication::RefUpdate& update,
                             bool is_import) {
  if (!context.is_administrator && ends_protection_of_branches(context, update.name)) {
    return "it would become the default branch, and end the protection of the existing branches; "
           "an administrator must push it or run 'weir admin repo set-default-branch'";
  }
  if (update.old_value.is_zero() || update.old_value == update.new_value) {
    return "";
  }
  const std::vector<std::string> patterns =
      list_protection_patterns(context.state, context.repository.id);
  const auto has_pattern = [&](auto matches) {
    return std::ranges::any_of(patterns, [&](const std::string& pattern) {
      return matches(context.repository, pattern, update.name);
    });
  };
  const bool is_named = has_pattern(replication::match_ref_pattern);
  if (!is_named && (is_import || !has_pattern(is_restricted_by))) {
    return "";
  }
  const bool is_tag = update.name.starts_with("refs/tags/");
  if (!is_tag && is_fast_forward(update, context.objects)) {
    return "";
  }
  const std::string_view change = is_tag ? "being moved" : "force-pushes";
  return fmt::format("the ref is protected against {}{}",
                     update.new_value.is_zero() ? "deletion" : change,
                     is_named ? "; see 'weir admin ref unprotect'"
                              : ", like every branch until 'weir admin repo set-default-branch'");
}

const Rule* find_rule(const proto::RuleSet& rules, Rule::Kind kind) {
  const auto rule = std::ranges::find(rules.rules(), kind, &Rule::kind);
  return rule == rules.rules().end() ? nullptr : &*rule;
}

void check_file_sizes(const PushContext& context, std::span<CheckedUpdate> updates) {
  const Rule* rule = find_rule(context.rules, Rule::MAX_FILE_SIZE);
  if (rule == nullptr) {
    return;
  }
  FileSizeCheck check(context, *rule);
  NewCommits(context, list_open_updates(updates), "refs/")
      .refuse_violations([&](const git::ObjectId& id) { return check.check_object(id); });
  for (CheckedUpdate* checked : list_open_updates(updates)) {
    if (context.objects.find_type(checked->get_tip()) != git::ObjectType::commit) {
      checked->refusal = check.check_object(checked->get_tip());
    }
  }
}

}  // namespace weir::server
