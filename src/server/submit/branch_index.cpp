#include "server/submit/branch_index.h"

#include <ranges>

#include "replication/model/protection.h"
#include "replication/model/refs.h"
#include "server/checks/file_edits.h"

namespace weir::server {
namespace {

constexpr std::string_view kBranchPrefix = "refs/heads/";

}  // namespace

std::optional<BranchIndex::Match> BranchIndex::find_protected_commit(
    const Snapshot& snapshot, const std::string& target, std::span<const git::ObjectId> commits) {
  const graph::CommitList positions = get_positions(snapshot, commits);
  const std::scoped_lock lock(mutex_);
  update_index(snapshot);
  return find_reached_commit(snapshot, protected_tips_.list_tips(positions.back(), target),
                             positions);
}

std::optional<BranchIndex::Match> BranchIndex::find_dropped_commit(
    const Snapshot& snapshot, const std::string& target, std::span<const git::ObjectId> commits) {
  const std::scoped_lock lock(mutex_);
  update_index(snapshot);
  return find_reached_commit(snapshot, list_rewound_tips(snapshot, target),
                             get_positions(snapshot, commits));
}

bool BranchIndex::is_on_any_branch(const Snapshot& snapshot, const git::ObjectId& commit) {
  const graph::CommitList positions = get_positions(snapshot, {&commit, 1});
  const std::scoped_lock lock(mutex_);
  needs_all_tips_ = true;
  update_index(snapshot);
  // A merged commit is usually a tip, and then the newer tips need not be listed.
  const auto next = all_tips_.by_position.lower_bound({positions.front(), ""});
  return (next != all_tips_.by_position.end() && next->first == positions.front()) ||
         find_reached_commit(snapshot, all_tips_.list_tips(positions.front(), ""), positions);
}

void BranchIndex::update_index(const Snapshot& snapshot) {
  const replication::State& state = *snapshot.state;
  const replication::RepositoryId id = snapshot.record.id;
  const Basis basis{get_ref_history_start_id(state, id), snapshot.record.default_branch,
                    list_protection_patterns(state, id), needs_all_tips_};
  const auto is_protected = [&](std::string_view branch) {
    return branch == basis.default_branch ||
           std::ranges::any_of(basis.protection_patterns, [&](const std::string& pattern) {
             return match_ref_pattern(snapshot.record, pattern, branch);
           });
  };
  const auto set_tip = [&](std::string_view branch, const git::ObjectId& value) {
    if (is_protected(branch)) {
      protected_tips_.set_tip(std::string(branch), get_positions(snapshot, {&value, 1}));
    }
    if (needs_all_tips_) {
      all_tips_.set_tip(std::string(branch), get_positions(snapshot, {&value, 1}));
    }
  };
  const uint64_t last_expired_id = get_last_expired_change_id(state, id);
  // An exception leaves no basis, so the next query starts again.
  if (std::exchange(basis_, std::nullopt) != basis || last_change_id_ < last_expired_id) {
    last_change_id_ = last_expired_id;
    protected_tips_ = all_tips_ = {};
    possible_rewinds_.clear();
    visit_refs(state, id, kBranchPrefix,
               [&](std::string_view name, const auto& ref) { set_tip(name, ref.value); });
  }
  visit_ref_changes(state, id, last_change_id_, [&](const replication::RefChangeRecord& change) {
    last_change_id_ = change.id;
    if (!change.name.starts_with(kBranchPrefix)) {
      return true;
    }
    set_tip(change.name, change.new_value);
    if (!change.old_value.is_zero()) {
      possible_rewinds_.emplace(change.name, change.id);
    }
    return true;
  });
  if (possible_rewinds_.size() > 2 * pruned_rewind_count_) {
    absl::erase_if(possible_rewinds_,
                   [&](const auto& change) { return change.second <= last_expired_id; });
    pruned_rewind_count_ = possible_rewinds_.size();
  }
  basis_ = basis;
}

void BranchIndex::BranchTips::set_tip(const std::string& branch,
                                      const graph::CommitList& positions) {
  if (const auto old_tip = by_branch.extract(branch)) {
    by_position.erase({old_tip.mapped(), branch});
  }
  for (const graph::CommitPosition position : positions) {
    by_branch.emplace(branch, position);
    by_position.emplace(position, branch);
  }
}

BranchIndex::Tips BranchIndex::BranchTips::list_tips(graph::CommitPosition min_position,
                                                     std::string_view excluded_branch) const {
  Tips tips;
  for (auto tip = by_position.lower_bound({min_position, ""}); tip != by_position.end(); ++tip) {
    if (tip->second != excluded_branch) {
      tips.emplace(tip->first, tip->second);
    }
  }
  return tips;
}

// What a fast-forward had, the branch still has, or a later change has dropped.
BranchIndex::Tips BranchIndex::list_rewound_tips(const Snapshot& snapshot,
                                                 const std::string& target) {
  Tips tips;
  auto entry = possible_rewinds_.lower_bound({target, 0});
  while (entry != possible_rewinds_.end() && entry->first == target) {
    graph::CommitList values;
    if (const auto change = find_ref_change(*snapshot.state, snapshot.record.id, entry->second)) {
      values = get_positions(snapshot, {{change->old_value, change->new_value}});
    }
    if (values.size() == 2 && graph::is_ancestor(history_.get_graph(), values[0], values[1])) {
      entry = possible_rewinds_.erase(entry);
      continue;
    }
    if (!values.empty()) {
      tips.emplace(values.front(), target);
    }
    ++entry;
  }
  return tips;
}

// It leaves out an id that is no stored commit, such as the zero of a deletion.
graph::CommitList BranchIndex::get_positions(const Snapshot& snapshot,
                                             std::span<const git::ObjectId> commits) const {
  return StoredHistory(snapshot.objects, history_).get_positions(commits);
}

std::optional<BranchIndex::Match> BranchIndex::find_reached_commit(
    const Snapshot& snapshot, const Tips& tips, const graph::CommitList& commits) const {
  const graph::CommitGraph& graph = history_.get_graph();
  const auto tip_positions = std::views::keys(tips);
  const graph::CommitList reached =
      graph::list_commits(graph, {.included = {tip_positions.begin(), tip_positions.end()},
                                  .min_position = std::ranges::min(commits)});
  const auto match = std::ranges::find_if(commits, [&](graph::CommitPosition position) {
    return std::ranges::binary_search(reached, position, std::greater());
  });
  if (match == commits.end()) {
    return std::nullopt;
  }
  // Each reached commit is a tip, or has a child earlier in the list.
  graph::CommitPosition descendant = *match;
  for (const graph::CommitPosition position : std::views::reverse(reached)) {
    if (!tips.contains(descendant) &&
        std::ranges::count(graph.get_record(position).parents, descendant) > 0) {
      descendant = position;
    }
  }
  return Match{snapshot.objects.get_id(graph.get_record(*match).commit),
               std::string(tips.at(descendant))};
}

}  // namespace weir::server
