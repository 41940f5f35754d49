#include "server/locks/lock_service.h"

#include <spdlog/spdlog.h>

#include <map>

#include "net/write_outcome.h"
#include "replication/model/refs.h"
#include "replication/model/rules.h"
#include "server/checks/edit_branches.h"
#include "server/checks/portable_names.h"
#include "server/locks/lock_paths.h"
#include "util/text.h"
#include "wire/locks.h"

namespace weir::server {
namespace {

using replication::LockRecord;

constexpr std::string_view kBranchPrefix = "refs/heads/";
constexpr size_t kMaxListedEdits = 10;

// The checks of one request to lock, on one snapshot.
class WorkspaceCheck {
 public:
  WorkspaceCheck(Repository& repository, Snapshot snapshot, const PathSet& paths,
                 const std::string& branch, std::vector<git::ObjectId> bases)
      : snapshot_(std::move(snapshot)),
        history_(snapshot_.objects, repository.get_history()),
        comparison_(history_, history_),
        paths_(paths),
        branch_(branch),
        scope_(get_lock_scope(snapshot_, branch)),
        scope_branch_(get_scope_branch(*snapshot_.state, snapshot_.record, scope_)),
        bases_(std::move(bases)) {
    std::erase_if(bases_, [&](const git::ObjectId& id) { return !history_.has_commit(id); });
    workspace_ = MergeSide::from_stored(history_.list_merge_bases(bases_, bases_));
    missing_branches_ = read_edit_branches(*snapshot_.state, snapshot_.record, scope_, paths_);
    erase_merged_paths(comparison_, workspace_, missing_branches_);
    erase_merged_paths(comparison_, get_side(scope_branch_), missing_branches_);
  }

  void check_paths() const {
    git::ObjectId tree(history_.get_algorithm());
    if (!bases_.empty()) {
      tree = git::peel_to_tree(history_, bases_.front());
    } else if (const auto ref = find_ref(*snapshot_.state, snapshot_.record.id, scope_branch_)) {
      tree = git::peel_to_tree(history_, ref->value);
    }
    // The workspace may not have synced since one of these gained a file.
    std::vector<git::ObjectId> other_trees;
    for (const std::string& name : PathSet{scope_branch_, branch_}) {
      for (const git::ObjectId& tip : get_side(name).tips) {
        other_trees.push_back(git::peel_to_tree(history_, tip));
      }
    }
    std::erase(other_trees, tree);
    check_lock_paths(history_, tree, other_trees, paths_);
  }

  void check_latest_edits() const {
    std::map<std::string, std::string> lines_by_path;
    const auto add_lines = [&](const std::string& name, const MergeSide& side, const PathSet& paths,
                               std::string_view suffix = "") {
      for (const std::string& path : paths) {
        lines_by_path.try_emplace(
            path,
            fmt::format("\n  {} in commit {:.12} on branch {}{}", quote_text(path),
                        side.tips.front(), escape_text(name.substr(kBranchPrefix.size())), suffix));
      }
    };
    for (const std::string& name : {scope_branch_, branch_}) {
      add_lines(name, get_side(name),
                comparison_.list_missing_paths(workspace_, get_side(name), paths_));
    }
    const std::map<std::string, std::string> deleters = list_foreign_deleters();
    for (const EditBranch& branch : missing_branches_) {
      if (!branch.is_deleted) {
        add_lines(branch.name, branch.get_side(), branch.paths);
      } else if (const auto deleter = deleters.find(branch.name); deleter != deleters.end()) {
        add_lines(branch.name, branch.get_side(), branch.paths,
                  fmt::format(", which {} deleted without having pushed to it. Fetch {} and merge "
                              "it, or have a maintainer abandon it with 'weir lock --force'",
                              escape_text(deleter->second), branch.tip));
      }
    }
    if (lines_by_path.empty()) {
      return;
    }
    std::string list;
    for (size_t count = 0; const auto& [path, line] : lines_by_path) {
      list += count++ < kMaxListedEdits ? line : "";
    }
    throw Error(ErrorCode::conflict,
                "nothing was locked: your branch lacks the latest edit of {} of the files. Sync or "
                "merge first.{}",
                lines_by_path.size(), list);
  }

  // After the grant, others may bring in the version of an edit branch. So one that the workspace
  // lacks, because it is deleted or the lock is forced, ceases to be one. The workspace's own
  // branch becomes one if its version is newer than that of the scope's branch. So does
  // `local_branch` if the workspace includes its version, since it may be an unrelated branch.
  void add_acquired_paths(proto::LockChange& change, const std::string& local_branch) const {
    const PathSet unmerged_paths = list_unmerged_paths(branch_);
    PathSet local_paths;
    if (const MergeSide side = get_side(local_branch);
        !side.tips.empty() && local_branch != branch_ &&
        get_lock_scope(snapshot_, local_branch) == scope_) {
      local_paths = list_unmerged_paths(local_branch);
      erase_paths(local_paths, comparison_.list_missing_paths(workspace_, side, local_paths));
    }
    std::map<std::string_view, proto::LockPath*> acquired_paths;
    for (const std::string& path : paths_) {
      proto::LockPath* acquired = acquired_paths[path] = change.add_acquired_paths();
      acquired->set_path(path);
      acquired->set_folded_path(fold_name(path));
      if (unmerged_paths.contains(path)) {
        acquired->add_edit_branches(branch_);
      }
      if (local_paths.contains(path)) {
        acquired->add_edit_branches(local_branch);
      }
    }
    for (const EditBranch& branch : missing_branches_) {
      for (const std::string& path : branch.paths) {
        acquired_paths.at(path)->add_obsolete_branches(branch.name);
      }
    }
  }

 private:
  // The paths whose version on the branch `name` is newer than that of the scope's branch.
  PathSet list_unmerged_paths(const std::string& name) const {
    const MergeSide trunk = get_side(scope_branch_);
    const MergeSide side = get_side(name);
    PathSet paths = comparison_.list_missing_paths(trunk, side, paths_);
    erase_paths(paths, comparison_.list_missing_paths(side, trunk, paths));
    return paths;
  }

  // Only someone who has worked on a branch abandons its edits by deleting it. Returns, by name,
  // the deleter of each missing branch whose retained pushes are all by others.
  std::map<std::string, std::string> list_foreign_deleters() const {
    const replication::State& state = *snapshot_.state;
    std::map<std::string, PathSet> authors_by_name;
    for (const EditBranch& branch : missing_branches_) {
      if (branch.is_deleted) {
        authors_by_name.try_emplace(branch.name);
      }
    }
    if (authors_by_name.empty()) {
      return {};
    }
    std::map<std::string, std::string> deleters;
    visit_ref_changes(state, snapshot_.record.id, 0,
                      [&](const replication::RefChangeRecord& change) {
                        if (const auto entry = authors_by_name.find(change.name);
                            entry != authors_by_name.end()) {
                          PathSet& authors = entry->second;
                          deleters.erase(change.name);
                          if (!change.new_value.is_zero()) {
                            authors.insert(change.author);
                          } else if (!authors.empty() && !authors.contains(change.author)) {
                            deleters.emplace(change.name, change.author);
                          }
                        }
                        return true;
                      });
    return deleters;
  }

  // It has no tip unless `name` is a branch that exists.
  MergeSide get_side(const std::string& name) const {
    const auto ref = find_ref(*snapshot_.state, snapshot_.record.id, name);
    return ref && name.starts_with(kBranchPrefix) ? MergeSide::from_stored({ref->value})
                                                  : MergeSide();
  }

  const Snapshot snapshot_;
  const StoredHistory history_;
  const VersionComparison comparison_;
  const PathSet& paths_;
  const std::string& branch_;
  const std::string scope_;
  const std::string scope_branch_;
  std::vector<git::ObjectId> bases_;
  MergeSide workspace_;
  // With the paths whose versions neither the workspace nor the scope's branch includes.
  std::vector<EditBranch> missing_branches_;
};

// Makes `change` release those of `held_ids` that its command was granted. Without a command id
// only `new_ids`, those of the present copy, are known.
void add_revocation(proto::LockChange& change, const std::vector<uint64_t>& held_ids,
                    const std::vector<uint64_t>& new_ids) {
  change.set_is_revocation(change.command_id() != 0);
  const std::vector<uint64_t>& ids = change.is_revocation() ? held_ids : new_ids;
  change.mutable_released_lock_ids()->Assign(ids.begin(), ids.end());
}

// Keeps the paths of `amendment` that add an edit branch which neither `grant` nor `state` has, and
// returns whether there is one. Both changes have the same paths.
bool keep_new_edit_branches(proto::LockChange& amendment, const proto::LockChange& grant,
                            const replication::State& state) {
  google::protobuf::RepeatedPtrField<proto::LockPath> paths;
  for (int index = 0; index < amendment.acquired_paths_size(); ++index) {
    const proto::LockPath& path = amendment.acquired_paths(index);
    const auto is_new = [&](const std::string& branch) {
      return std::ranges::count(grant.acquired_paths(index).edit_branches(), branch) == 0 &&
             std::ranges::count(
                 list_edit_branches(state, grant.repository_id(), grant.scope(), path.path()),
                 branch) == 0;
    };
    if (std::ranges::any_of(path.edit_branches(), is_new)) {
      *paths.Add() = path;
    }
  }
  amendment.mutable_acquired_paths()->Swap(&paths);
  return !amendment.acquired_paths().empty();
}

}  // namespace

std::string get_lock_scope(const RefSnapshot& refs, std::string_view branch) {
  return replication::get_lock_scope(get_rules(*refs.state, refs.record.id), refs.record, branch);
}

LockTransaction::LockTransaction(Repository& repository, AdmissionController& admission,
                                 LockCaller caller, const net::Response& response)
    : repository_(repository),
      admission_(admission),
      caller_(std::move(caller)),
      response_(response) {}

std::vector<LockRecord> LockTransaction::acquire_locks(const PathSet& paths,
                                                       const std::string& branch,
                                                       const std::vector<git::ObjectId>& bases,
                                                       bool is_forced,
                                                       const std::string& local_branch) {
  if (is_forced && !caller_.may_break_locks) {
    throw Error(ErrorCode::permission_denied,
                "only a maintainer or an administrator can lock with --force");
  }
  const Snapshot snapshot = repository_.read_snapshot();
  if (has_branches_without_default(*snapshot.state, snapshot.record)) {
    throw Error(ErrorCode::conflict,
                "nothing was locked: the repository has no default branch; an administrator sets "
                "it with 'weir admin repo set-default-branch'");
  }
  const auto ticket = admission_.admit(CostClass::push);
  const WorkspaceCheck check(repository_, snapshot, paths, branch, bases);
  replication::ChangeLocks command = make_command();
  command.change.set_scope(get_lock_scope(snapshot, branch));
  check.add_acquired_paths(command.change, local_branch);
  try {
    check.check_paths();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::invalid_input) {
      throw;
    }
    refuse_acquisition(command.change, error);
    return {};
  }
  if (std::vector<LockRecord> conflicts = command.find_conflicts(*snapshot.state);
      !conflicts.empty()) {
    revoke_earlier_grant(command.change);
    return conflicts;
  }
  try {
    if (!is_forced) {
      check.check_latest_edits();
    }
  } catch (const Error& error) {
    refuse_acquisition(command.change, error);
    return {};
  }
  const replication::AcquireLocksResult result = submit(command);
  if (superseding_number_ != 0) {
    return {};
  }
  replication::ChangeLocks amendment = make_command();
  if (!result.conflicts.empty()) {
    add_revocation(amendment.change, list_held_ids(command.change), {});
    if (!amendment.change.released_lock_ids().empty()) {
      amend_grant(std::move(amendment));
    }
    kept_lock_count_ = list_held_ids(command.change).size();
    return result.conflicts;
  }
  // An edit may have been pushed between the check and the grant. None can be pushed after it.
  try {
    Snapshot later = repository_.read_snapshot();
    if (later.record.refs_version == snapshot.record.refs_version) {
      return {};
    }
    const WorkspaceCheck later_check(repository_, std::move(later), paths, branch, bases);
    later_check.check_paths();
    if (!is_forced) {
      later_check.check_latest_edits();
    }
    later_check.add_acquired_paths(amendment.change, local_branch);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::conflict && error.get_code() != ErrorCode::invalid_input) {
      throw net::make_unknown_outcome_error("the request", error);
    }
    add_revocation(amendment.change, list_held_ids(command.change), result.new_lock_ids);
    amend_grant(std::move(amendment));
    if (superseding_number_ == 0) {
      throw;
    }
    return {};
  }
  // The owner's own push in that interval has seen no lock, so it has recorded no edit branch.
  if (keep_new_edit_branches(amendment.change, command.change,
                             *repository_.get_replica().get_state())) {
    amendment.change.set_scope(command.change.scope());
    amendment.change.set_is_amendment(true);
    amend_grant(std::move(amendment));
  }
  return {};
}

void LockTransaction::revoke_earlier_grant(const proto::LockChange& acquisition) {
  if (caller_.request_number != 0) {
    replication::ChangeLocks command = make_command();
    add_revocation(command.change, list_held_ids(acquisition), {});
    submit(command);
  }
  kept_lock_count_ = list_held_ids(acquisition).size();
}

void LockTransaction::refuse_acquisition(const proto::LockChange& acquisition, const Error& error) {
  revoke_earlier_grant(acquisition);
  if (superseding_number_ != 0) {
    return;
  }
  if (kept_lock_count_ == 0) {
    throw error;
  }
  throw Error(error.get_code(), "{}\n  {}", error.what(),
              wire::describe_kept_locks(kept_lock_count_));
}

std::vector<uint64_t> LockTransaction::list_held_ids(const proto::LockChange& acquisition) const {
  const replication::StatePtr state = repository_.get_replica().get_state();
  std::vector<uint64_t> ids;
  for (const proto::LockPath& path : acquisition.acquired_paths()) {
    const auto lock = find_lock(*state, repository_.get_id(), path.path(), acquisition.scope());
    if (lock && lock->owner == caller_.identity && lock->workspace_id == caller_.workspace_id) {
      ids.push_back(lock->id);
    }
  }
  return ids;
}

// A repetition that the client has seen succeed has a greater number than this copy.
void LockTransaction::amend_grant(replication::ChangeLocks command) {
  command.change.set_request_number(caller_.request_number == 0 ? 0 : caller_.request_number + 1);
  superseding_number_ = repository_.get_replica().submit(command).superseding_number;
}

void LockTransaction::supersede_earlier_requests() {
  if (caller_.request_number > 1) {
    const auto ticket = admission_.admit(CostClass::push);
    replication::ChangeLocks command = make_command();
    command.change.set_request_number(caller_.request_number - 1);
    submit(command);
  }
}

void LockTransaction::release_locks(const std::vector<LockRecord>& locks, bool is_forced) {
  const auto ticket = admission_.admit(CostClass::push);
  replication::ChangeLocks command = make_command();
  for (const LockRecord& lock : locks) {
    if (lock.owner != caller_.identity && !(is_forced && caller_.may_break_locks)) {
      record_refusal();
      if (superseding_number_ != 0) {
        return;
      }
      throw Error(is_forced ? ErrorCode::permission_denied : ErrorCode::conflict,
                  "nothing was unlocked: {} is locked by {}; a maintainer or an administrator can "
                  "use --force",
                  quote_text(lock.path), escape_text(lock.owner));
    }
    command.change.add_released_lock_ids(lock.id);
  }
  submit(command);
  for (const LockRecord& lock : locks) {
    if (lock.owner != caller_.identity && superseding_number_ == 0) {
      spdlog::info("{} broke the lock of {} on {} in repository {}", quote_text(caller_.identity),
                   quote_text(lock.owner), quote_text(lock.path), repository_.get_name());
    }
  }
}

replication::ChangeLocks LockTransaction::make_command() const {
  replication::ChangeLocks command;
  command.change.set_repository_id(repository_.get_id());
  command.change.set_owner(caller_.identity);
  command.change.set_workspace_id(caller_.workspace_id);
  command.change.set_request_number(caller_.request_number);
  command.change.set_unix_time(get_unix_time());
  command.change.set_command_id(caller_.command_id);
  return command;
}

replication::AcquireLocksResult LockTransaction::submit(const replication::ChangeLocks& command) {
  response_.check_client_connected();
  replication::ChangeLocksResult result = repository_.get_replica().submit(command);
  superseding_number_ = result.superseding_number;
  return std::move(result.acquisition);
}

void LockTransaction::record_refusal() {
  if (caller_.request_number != 0) {
    submit(make_command());
  }
}

}  // namespace weir::server
