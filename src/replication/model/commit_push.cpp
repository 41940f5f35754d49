#include "replication/model/commit_push.h"

#include <algorithm>
#include <map>

#include "replication/model/merged_branches.h"
#include "replication/model/refs.h"
#include "replication/model/rules.h"

namespace weir::replication {
namespace {

constexpr FormatLevel kChangedEditBranchFormatLevel = 5;

// Records those of `edits` whose branch has changed after `last_id`. One edit may name the branch
// of another as obsolete, by its value before the push, so all removals precede all additions.
void record_locked_edits(State& state, RepositoryId repository_id, uint64_t last_id,
                         const google::protobuf::RepeatedPtrField<proto::LockedEdit>& edits) {
  const auto update_records = [&](const auto& update_branches) {
    for (const proto::LockedEdit& edit : edits) {
      if (const auto change = find_latest_ref_change(state, repository_id, edit.branch());
          change && change->id > last_id) {
        auto branches = list_edit_branches(state, repository_id, edit.scope(), edit.path());
        update_branches(edit, branches);
        set_edit_branches(state, repository_id, edit.scope(), edit.path(), branches);
      }
    }
  };
  update_records([](const proto::LockedEdit& edit, std::vector<std::string>& branches) {
    std::erase(branches, edit.branch());
    for (const std::string& branch : edit.obsolete_branches()) {
      std::erase(branches, branch);
    }
  });
  update_records([&](const proto::LockedEdit& edit, std::vector<std::string>& branches) {
    if (get_format_level(state) < kEditBranchListFormatLevel) {
      branches.clear();
    }
    if (!edit.is_scope_branch()) {
      branches.push_back(edit.branch());
    }
    if (get_format_level(state) >= kMergedBranchListFormatLevel) {
      for (const std::string& branch : edit.unmerged_branches()) {
        std::erase(branches, branch);
        branches.push_back(branch);
      }
    }
  });
}

// Returns `edits` without the obsolete branches that have changed since the checks of `command`.
google::protobuf::RepeatedPtrField<proto::LockedEdit> remove_changed_branches(
    const State& state, const CommitPush& command,
    google::protobuf::RepeatedPtrField<proto::LockedEdit> edits) {
  for (proto::LockedEdit& edit : edits) {
    auto& branches = *edit.mutable_obsolete_branches();
    const auto has_changed = [&](const std::string& branch) {
      const auto change = find_latest_ref_change(state, command.push.repository_id, branch);
      return change && change->id > command.push.lock_fence.last_checked_id;
    };
    branches.erase(std::remove_if(branches.begin(), branches.end(), has_changed), branches.end());
  }
  return edits;
}

google::protobuf::RepeatedPtrField<proto::LockedEdit> list_merged_edits(const State& state,
                                                                        const CommitPush& command) {
  if (get_format_level(state) < kMergedEditBranchFormatLevel) {
    return {};
  }
  return remove_changed_branches(state, command, command.details.merged_edits());
}

// Remembers the branches of those of `edits` that have taken effect since `old_state`.
void record_merged_branches(State& state, const State& old_state, RepositoryId repository_id,
                            const google::protobuf::RepeatedPtrField<proto::LockedEdit>& edits) {
  std::map<std::pair<uint64_t, std::string>, proto::MergedBranch> branches;
  for (const proto::LockedEdit& edit : edits) {
    const auto change = find_latest_ref_change(state, repository_id, edit.branch());
    for (const std::string& name : edit.obsolete_branches()) {
      const auto ref = find_ref(old_state, repository_id, name);
      if (ref && change && change->id > old_state.get_last_id()) {
        proto::MergedBranch& branch = branches[{change->id, name}];
        branch.set_scope(edit.scope());
        branch.set_name(name);
        branch.set_tip(Bytes(ref->value.get_bytes()));
        branch.set_scope_tip(Bytes(change->new_value.get_bytes()));
        branch.add_paths(edit.path());
      }
    }
  }
  for (const auto& [key, branch] : branches) {
    add_merged_branch(state, repository_id, key.first, branch);
  }
}

}  // namespace

UpdateRefsResult CommitPush::apply(State& state) const {
  const RepositoryRecord repository = get_live_repository(state, push.repository_id);
  if (!push.updates.empty() &&
      details.policy_checksum() != compute_policy_checksum(state, repository, push.author)) {
    return {.is_check_outdated = true};
  }
  const uint64_t last_id = state.get_last_id();
  const auto merged_edits = list_merged_edits(state, *this);
  const auto locked_edits = get_format_level(state) < kChangedEditBranchFormatLevel
                                ? details.locked_edits()
                                : remove_changed_branches(state, *this, details.locked_edits());
  const State old_state = merged_edits.empty() ? State() : state;
  UpdateRefsResult result = push.apply(state);
  if (get_format_level(state) >= kMergedBranchListFormatLevel) {
    record_merged_branches(state, old_state, repository.id, merged_edits);
  }
  record_locked_edits(state, repository.id, last_id, merged_edits);
  record_locked_edits(state, repository.id, last_id, locked_edits);
  return result;
}

}  // namespace weir::replication
