#include "server/checks/new_commits.h"

#include <absl/container/flat_hash_set.h>

#include "git/commit.h"
#include "replication/model/refs.h"
#include "server/metrics/work_counters.h"

namespace weir::server {
namespace {

// Checking more stored commits than these costs more than asking the branch index, and than reading
// all refs.
constexpr size_t kMaxCommitCountWithoutIndex = 16;
constexpr size_t kMaxInexactCommitCount = 1000;

}  // namespace

NewCommits::NewCommits(const PushContext& context, UpdateList updates,
                       std::string_view published_prefix)
    : context_(context), updates_(std::move(updates)), published_prefix_(published_prefix) {
  published_tips_.push_back(context.find_tip(get_head_branch(context.state, context.repository)));
  if (context.submit_base) {
    published_tips_.push_back(*context.submit_base);
  }
  IdList tips;
  for (const CheckedUpdate* checked : updates_) {
    tips.push_back(checked->get_tip());
    // Not the old value that the client states, which only the log compares.
    published_tips_.push_back(context.find_tip(checked->update.name));
  }
  stored_tips_ = add_commits(
      std::move(tips), [&](const git::ObjectId& id) { return context.stored.has_commit(id); });
  add_stored_commits();
}

void NewCommits::erase_published() {
  if (std::exchange(is_exact_, true)) {
    return;
  }
  for (const git::ObjectId& id : std::exchange(stored_members_, {})) {
    parents_.erase(id);
  }
  if (context_.are_on_branches(stored_tips_)) {
    return;
  }
  visit_refs(context_.state, context_.repository.id, published_prefix_,
             [&](std::string_view /*name*/, const replication::RefRecord& ref) {
               published_tips_.push_back(ref.peeled_value.value_or(ref.value));
             });
  get_work_counters().scanned_ref_count += published_tips_.size();
  add_stored_commits();
}

void NewCommits::add_stored_commits() {
  if (stored_tips_.empty()) {
    return;  // The query would index the published tips, whose history may have a lost object.
  }
  const auto commits = context_.stored.list_commits(stored_tips_, published_tips_);
  if (!is_exact_ && commits.size() > kMaxInexactCommitCount) {
    erase_published();
    return;
  }
  if (!is_exact_ && commits.size() > kMaxCommitCountWithoutIndex &&
      context_.are_on_branches(stored_tips_)) {
    is_exact_ = true;
    return;
  }
  const absl::flat_hash_set<git::ObjectId> ids(commits.begin(), commits.end());
  stored_members_.insert(stored_members_.end(), commits.begin(), commits.end());
  add_commits(stored_tips_, [&](const git::ObjectId& id) { return !ids.contains(id); });
}

NewCommits::IdList NewCommits::add_commits(
    IdList tips, absl::FunctionRef<bool(const git::ObjectId&)> is_boundary) {
  IdList boundary;
  while (!tips.empty()) {
    const git::ObjectId id = tips.back();
    tips.pop_back();
    if (contains(id)) {
      continue;
    }
    if (is_boundary(id)) {
      boundary.push_back(id);
    } else if (context_.objects.find_type(id) == git::ObjectType::commit) {
      const Bytes content = context_.objects.read(id, git::ObjectType::commit);
      const auto parents = git::parse_commit(id.get_algorithm(), content).parents;
      parents_[id].assign(parents.begin(), parents.end());
      tips.insert(tips.end(), parents.begin(), parents.end());
    }
  }
  return boundary;
}

void NewCommits::refuse_violations(
    absl::FunctionRef<std::string(const git::ObjectId&)> check_commit) {
  absl::flat_hash_map<git::ObjectId, std::string> reasons;
  bool has_stored_violation = false;
  for (const auto& [id, parents] : parents_) {
    if (std::string reason = check_commit(id); !reason.empty()) {
      reasons[id] = std::move(reason);
      has_stored_violation = has_stored_violation || context_.stored.has_commit(id);
    }
  }
  if (has_stored_violation) {
    erase_published();
    absl::erase_if(reasons, [&](const auto& entry) { return !contains(entry.first); });
  }
  if (reasons.empty()) {
    return;
  }
  absl::flat_hash_map<git::ObjectId, IdList> children;
  IdList pending_ids;
  for (const auto& [id, parents] : parents_) {
    for (const git::ObjectId& parent : parents) {
      children[parent].push_back(id);
    }
    if (reasons.contains(id)) {
      pending_ids.push_back(id);
    }
  }
  while (!pending_ids.empty()) {
    const git::ObjectId id = pending_ids.back();
    pending_ids.pop_back();
    const std::string reason = reasons.at(id);
    for (const git::ObjectId& child : children[id]) {
      if (reasons.try_emplace(child, reason).second) {
        pending_ids.push_back(child);
      }
    }
  }
  for (CheckedUpdate* checked : updates_) {
    if (const auto reason = reasons.find(checked->get_tip()); reason != reasons.end()) {
      checked->refusal = reason->second;
    }
  }
}

std::vector<git::ObjectId> NewCommits::list_boundary(const git::ObjectId& tip) const {
  return walk_members(tip, /*stops_at_stored_commits=*/false).boundary;
}

std::vector<git::ObjectId> NewCommits::list_stored_tips(const git::ObjectId& tip) const {
  return walk_members(tip, /*stops_at_stored_commits=*/true).boundary;
}

std::vector<git::ObjectId> NewCommits::list_unstored_members(const git::ObjectId& tip) const {
  return walk_members(tip, /*stops_at_stored_commits=*/true).members;
}

NewCommits::Walk NewCommits::walk_members(const git::ObjectId& tip,
                                          bool stops_at_stored_commits) const {
  Walk walk;
  absl::flat_hash_set<git::ObjectId> seen;
  for (IdList pending_ids = {tip}; !pending_ids.empty();) {
    const git::ObjectId id = pending_ids.back();
    pending_ids.pop_back();
    if (!seen.insert(id).second) {
      continue;
    }
    if (const auto member = parents_.find(id);
        member != parents_.end() && !(stops_at_stored_commits && context_.stored.has_commit(id))) {
      pending_ids.insert(pending_ids.end(), member->second.rbegin(), member->second.rend());
      walk.members.push_back(id);
    } else {
      walk.boundary.push_back(id);
    }
  }
  return walk;
}

}  // namespace weir::server
