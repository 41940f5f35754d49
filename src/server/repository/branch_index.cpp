#include "server/repository/branch_index.h"

#include <ranges>

#include "replication/model/protection.h"
#include "replication/model/refs.h"
#include "server/metrics/work_counters.h"
#include "util/outage.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr std::string_view kBranchPrefix = "refs/heads/";
constexpr size_t kNearTipCount = 32;

}  // namespace

void BranchIndex::read_ref_changes(const Snapshot& snapshot) {
  const std::scoped_lock lock(mutex_);
  update_index(snapshot);
}

std::optional<BranchIndex::Match> BranchIndex::find_protected_commit(
    const Snapshot& snapshot, const std::string& target, std::span<const git::ObjectId> commits,
    std::optional<uint64_t> last_excluded_id) {
  const graph::CommitList positions = get_positions(snapshot, commits);
  const std::scoped_lock lock(mutex_);
  update_index(snapshot);
  auto match =
      find_reached_commit(snapshot, protected_tips_.list_tips(positions.back(), target), positions);
  for (const std::string& branch : unreadable_protected_branches_) {
    if (!match && branch != target &&
        (!last_excluded_id ||
         get_max_change_id(*snapshot.state, snapshot.record.id, branch) > *last_excluded_id)) {
      throw Error(ErrorCode::invalid_input,
                  "the protected branch {} has an unreadable commit, so the server cannot tell "
                  "whether the submit would land commits of it. If all are your own, use 'weir "
                  "submit --reapply' or 'git push -o reapply'",
                  quote_text(branch));
    }
  }
  return match;
}

std::optional<BranchIndex::Match> BranchIndex::find_dropped_commit(
    const Snapshot& snapshot, const std::string& target, std::span<const git::ObjectId> commits) {
  const std::scoped_lock lock(mutex_);
  update_index(snapshot);
  return find_reached_commit(snapshot, list_rewound_tips(snapshot, target),
                             get_positions(snapshot, commits));
}

bool BranchIndex::are_on_branches(const Snapshot& snapshot,
                                  std::span<const git::ObjectId> commits) {
  const graph::CommitList positions = get_positions(snapshot, commits);
  graph::CommitSet unreached(positions.begin(), positions.end());
  erase_reached_commits(snapshot, unreached);
  return unreached.empty() && positions.size() == commits.size();
}

// Most commits are tips, or on a protected branch, or on a branch that ends soon after them. Then
// the other tips need not be listed.
void BranchIndex::erase_reached_commits(const Snapshot& snapshot, graph::CommitSet& commits) {
  const std::pair<const BranchTips*, size_t> searches[] = {
      {&protected_tips_, SIZE_MAX}, {&all_tips_, kNearTipCount}, {&all_tips_, SIZE_MAX}};
  for (const auto& [branches, max_tip_count] : searches) {
    std::unique_lock lock(mutex_);
    update_index(snapshot);
    absl::erase_if(commits, [&](graph::CommitPosition commit) {
      const auto tip = all_tips_.by_position.lower_bound({commit, ""});
      return tip != all_tips_.by_position.end() && tip->first == commit;
    });
    if (commits.empty()) {
      return;
    }
    graph::CommitRange range{.min_position = std::ranges::min(commits)};
    for (auto tip = branches->by_position.lower_bound({range.min_position, ""});
         tip != branches->by_position.end() && range.included.size() < max_tip_count; ++tip) {
      range.included.push_back(tip->first);
    }
    lock.unlock();
    get_work_counters().scanned_ref_count += range.included.size();
    for (const graph::CommitPosition commit : graph::list_commits(history_.get_graph(), range)) {
      commits.erase(commit);
    }
  }
}

void BranchIndex::update_index(const Snapshot& snapshot) {
  const replication::State& state = *snapshot.state;
  const replication::RepositoryId id = snapshot.record.id;
  const Basis basis{get_ref_history_start_id(state, id), snapshot.record.default_branch,
                    list_protection_patterns(state, id)};
  const auto is_protected = [&](std::string_view branch) {
    return branch == basis.default_branch ||
           std::ranges::any_of(basis.protection_patterns, [&](const std::string& pattern) {
             return match_ref_pattern(snapshot.record, pattern, branch);
           });
  };
  uint64_t read_count = 0;
  const auto set_tip = [&](std::string_view branch, const git::ObjectId& value) {
    ++read_count;
    graph::CommitList positions;
    const auto read_position = [&] { positions = get_positions(snapshot, {&value, 1}); };
    unreadable_tips_.erase(std::string(branch));
    unreadable_protected_branches_.erase(std::string(branch));
    try {
      read_position();
    } catch (const Error& error) {
      // An outage passes, and the request waits for that.
      if (!is_unreadable(error) || (is_outage(error) && is_protected(branch))) {
        throw;
      }
      unreadable_tips_.emplace(branch, value);
      if (is_protected(branch)) {
        unreadable_protected_branches_.emplace(branch);
      }
    }
    if (is_protected(branch)) {
      protected_tips_.set_tip(std::string(branch), positions);
    }
    all_tips_.set_tip(std::string(branch), positions);
  };
  const uint64_t last_expired_id = get_last_expired_change_id(state, id);
  // An exception leaves no basis, so the next query starts again.
  if (std::exchange(basis_, std::nullopt) != basis || last_change_id_ < last_expired_id) {
    last_change_id_ = last_expired_id;
    protected_tips_ = all_tips_ = {};
    possible_rewinds_.clear();
    unreadable_tips_.clear();
    unreadable_protected_branches_.clear();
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
  for (const auto& [branch, value] : std::exchange(unreadable_tips_, {})) {
    set_tip(branch, value);
  }
  if (possible_rewinds_.size() > 2 * pruned_rewind_count_) {
    absl::erase_if(possible_rewinds_,
                   [&](const auto& change) { return change.second <= last_expired_id; });
    pruned_rewind_count_ = possible_rewinds_.size();
  }
  basis_ = basis;
  get_work_counters().scanned_ref_count += read_count;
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

// Skips fast-forwards: their old tip is still on the branch, or is reached by a later rewound tip.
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
  return history_.find_positions(snapshot.objects, commits);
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
