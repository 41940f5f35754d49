#include "server/submit/batch_builder.h"

#include <ranges>

#include "git/commit.h"
#include "git/replay.h"
#include "replication/model/refs.h"
#include "replication/model/resent_pushes.h"
#include "server/checks/loss_check.h"
#include "server/checks/path_check.h"
#include "server/checks/push_checks.h"
#include "server/checks/rule_check.h"
#include "server/submit/origin_check.h"
#include "util/text.h"

namespace weir::server {
namespace {

using git::ObjectId;

// These bound the time and the memory for which one submit holds the branch's queue.
constexpr size_t kMaxReplayedCommitCount = 10'000;
constexpr uint64_t kMaxReplayedBytes = 256 * kMebibyte;

void add_commit(proto::SubmitResult& result, const ObjectId& submitted_id,
                const ObjectId& landed_id) {
  proto::SubmitResult::Commit& commit = *result.add_commits();
  commit.set_submitted_id(Bytes(submitted_id.get_bytes()));
  commit.set_landed_id(Bytes(landed_id.get_bytes()));
}

void throw_if_refused(const std::string& refusal) {
  if (!refusal.empty()) {
    throw Error(ErrorCode::invalid_input, "{}", refusal);
  }
}

std::string describe_conflicts(const git::ReplayConflicts& conflicts) {
  std::vector<std::string> paths;
  std::ranges::transform(conflicts.paths, std::back_inserter(paths), quote_text);
  return paths.empty() ? ""
                       : fmt::format("conflict: rebase first, since the branch has changed {}{}",
                                     fmt::join(paths, ", "), conflicts.has_more ? " and more" : "");
}

}  // namespace

BatchBuilder::BatchBuilder(Repository& repository, const Snapshot& snapshot,
                           const std::string& branch, bool needs_exact_lock_fence)
    : branch_{repository, snapshot, branch},
      needs_exact_lock_fence_(needs_exact_lock_fence),
      rules_(get_rules(*snapshot.state, snapshot.record.id)),
      command_{snapshot.record.id} {
  if (const auto ref = find_ref(*snapshot.state, snapshot.record.id, branch)) {
    branch_.tip = branch_.stored_tip = ref->value;
  }
  command_.batch.set_branch(branch);
  command_.batch.set_base_change_id(
      get_latest_change_id(*snapshot.state, snapshot.record.id, branch));
}

proto::SubmitResult BatchBuilder::add_submit(const proto::SubmitRequest& request) {
  try {
    return land_submit(request);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::invalid_input &&
        error.get_code() != ErrorCode::limit_exceeded) {
      throw;
    }
    proto::SubmitResult result;
    result.set_refusal(error.what());
    return result;
  }
}

proto::SubmitResult BatchBuilder::land_submit(const proto::SubmitRequest& request) {
  const ObjectId submitted_tip = ObjectId::from_bytes(request.tip());
  proto::SubmitResult result;
  OriginCheck origins(branch_);
  if (const std::optional<ObjectId> landed_id =
          origins.find_landed_id(submitted_tip, request.nonce())) {
    add_commit(result, submitted_tip, *landed_id);
    result.set_has_landed_before(true);
    return result;
  }
  throw_if_refused(check_access(*branch_.snapshot.state, branch_.snapshot.record, rules_,
                                proto::Rule::SUBMIT, request.author(), branch_.name));
  if (branch_.tip.is_zero()) {
    throw Error(ErrorCode::invalid_input, "{} does not exist; a push creates it",
                quote_text(branch_.name));
  }
  if (!branch_.stored.has_commit(submitted_tip)) {
    throw Error(ErrorCode::invalid_input, "{} is not a commit, or was not sent", submitted_tip);
  }
  const CommitIds new_commits = branch_.list_commits(submitted_tip, {branch_.stored_tip});
  // The branch may reach a copy and lack its change, as after `git merge -s ours`.
  if (!request.reapplies_commits()) {
    origins.read_copies(new_commits);
  }
  if (const std::optional<ObjectId> landed_id =
          new_commits.empty() ? submitted_tip
                              : origins.find_landed_id(submitted_tip, request.nonce())) {
    add_commit(result, submitted_tip, *landed_id);
    result.set_has_landed_before(true);
    return result;
  }

  CommitIds commits = origins.list_unlanded_commits(submitted_tip, new_commits, request.nonce());
  const bool is_fast_forward = branch_.tip == branch_.stored_tip &&
                               branch_.list_commits(branch_.tip, {submitted_tip}).empty();
  const CommitIds merged_commits = list_merged_commits(commits);
  if (!request.reapplies_commits()) {
    origins.read_siblings(new_commits);
    origins.check_origins(commits, request);
    origins.check_not_landed(is_fast_forward ? new_commits : merged_commits, request.nonce());
    origins.check_merged_commits(commits, merged_commits);
  }
  CommitIds landing_commits = commits;
  std::ranges::copy(merged_commits, std::back_inserter(landing_commits));
  if (is_fast_forward) {
    commits = {submitted_tip};
  } else {
    try {
      check_replayable(commits);
    } catch (const Error&) {
      // Its advice is a plain rebase, which keeps a landed commit if a merge has brought its copy.
      if (!request.reapplies_commits()) {
        origins.check_not_landed(new_commits, request.nonce());
      }
      throw;
    }
    std::ranges::reverse(commits);
  }
  const ObjectId base =
      is_fast_forward ? branch_.tip : branch_.list_parents(commits.front()).front();
  origins.check_siblings(landing_commits, base, submitted_tip);
  replication::CommitPush step = make_step(request, base);
  git::ObjectOverlay objects(static_cast<const git::ObjectSource&>(branch_.objects));
  const CommitIds landed_ids = is_fast_forward ? commits : replay_commits(commits, objects);
  if (find_rule(rules_, proto::Rule::PORTABLE_PATHS) != nullptr && !request.is_import()) {
    check_landed_paths(objects, landed_ids.back(), new_commits);
  }
  // This comes last, so that a repetition names the cause of the refusal if that still applies.
  if (is_push_finalized(*branch_.snapshot.state, branch_.snapshot.record.id, {request.nonce()})) {
    throw Error(ErrorCode::invalid_input, "an earlier copy of the submit was refused");
  }

  step.push.updates = {{branch_.name, branch_.tip, landed_ids.back()}};
  command_.steps.push_back(std::move(step));
  branch_.objects.merge(objects);
  branch_.tip = landed_ids.back();
  branch_.stored_tip = is_fast_forward ? branch_.tip : branch_.stored_tip;
  has_replayed_merge_ |= !is_fast_forward && !merged_commits.empty();
  for (size_t index = 0; index < commits.size(); ++index) {
    record_landing(commits[index], landed_ids[index], request.nonce());
    add_commit(result, commits[index], landed_ids[index]);
  }
  return result;
}

CommitIds BatchBuilder::list_merged_commits(const CommitIds& commits) const {
  CommitIds merged_tips;
  for (const ObjectId& id : commits) {
    const CommitIds parents = branch_.list_parents(id);
    std::ranges::copy(parents | std::views::drop(1), std::back_inserter(merged_tips));
  }
  if (merged_tips.empty()) {
    return {};
  }
  return branch_.stored.list_commits(merged_tips, {{branch_.stored_tip}});
}

void BatchBuilder::check_replayable(const CommitIds& commits) const {
  const CommitIds base = branch_.list_parents(commits.back());
  if (base.empty()) {
    throw Error(ErrorCode::invalid_input, "the commits have no history in common with the branch");
  }
  if (commits.size() > kMaxReplayedCommitCount) {
    throw Error(ErrorCode::limit_exceeded, "the submit has more than {} commits to replay",
                kMaxReplayedCommitCount);
  }
  for (const ObjectId& id : commits) {
    if (branch_.list_parents(id).size() > 1) {
      check_merge(id, base.front(), commits);
    }
  }
}

// A merge is replayed with a new first parent, and its other parents keep their ids. That is
// equivalent if they bring to the tip just the commits that they brought to the base.
void BatchBuilder::check_merge(const ObjectId& merge, const ObjectId& base,
                               const CommitIds& replayed_commits) const {
  const CommitIds parents = branch_.list_parents(merge);
  for (const ObjectId& parent : std::span(parents).subspan(1)) {
    const CommitIds merged = branch_.list_commits(parent, {base});
    const bool is_faithful =
        !merged.empty() && merged == branch_.list_commits(parent, {branch_.stored_tip}) &&
        std::ranges::find_first_of(merged, replayed_commits) == merged.end() &&
        branch_.repository.get_branches().are_on_branches(branch_.snapshot, {{parent}});
    if (!is_faithful) {
      throw Error(ErrorCode::invalid_input,
                  "merge commit {:.12} cannot be replayed: only a merge of another pushed branch, "
                  "with nothing from the branch's newer commits, can. Rebase first",
                  merge);
    }
  }
}

CommitIds BatchBuilder::replay_commits(const CommitIds& commits,
                                       git::ObjectOverlay& objects) const {
  git::ReplayConflicts conflicts;
  CommitIds landed_ids;
  ObjectId tree = git::peel_to_tree(objects, branch_.tip);
  for (const ObjectId& id : commits) {
    const Bytes content = objects.read(id, git::ObjectType::commit);
    if (git::is_signed_commit(content)) {
      throw Error(ErrorCode::invalid_input,
                  "signed commit {:.12} cannot be replayed, since that would break its signature. "
                  "Rebase first, or commit with --no-gpg-sign",
                  id);
    }
    const git::Commit commit = git::parse_commit(id.get_algorithm(), content);
    tree = git::replay_tree(objects, git::peel_to_tree(objects, commit.parents.front()),
                            commit.tree, tree, conflicts);
    const ObjectId parent = landed_ids.empty() ? branch_.tip : landed_ids.back();
    landed_ids.push_back(objects.add_object(
        git::ObjectType::commit, git::rewrite_commit(content, tree, parent, get_unix_time())));
    if (objects.get_size_bytes() > kMaxReplayedBytes) {
      throw Error(ErrorCode::limit_exceeded, "the replayed trees exceed {}; submit fewer commits",
                  format_byte_count(kMaxReplayedBytes));
    }
  }
  throw_if_refused(describe_conflicts(conflicts));
  return landed_ids;
}

// As for a push, a branch other than the default one may gain the paths of published commits.
void BatchBuilder::check_landed_paths(const git::ObjectOverlay& objects, const ObjectId& landed_tip,
                                      const CommitIds& new_commits) const {
  const auto list_exempt_commits = [&]() -> CommitIds {
    const std::string default_branch =
        get_head_branch(*branch_.snapshot.state, branch_.snapshot.record);
    if (branch_.name == default_branch) {
      return {};
    }
    const graph::CommitList positions = branch_.stored.get_positions(new_commits);
    graph::CommitSet unreached(positions.begin(), positions.end());
    branch_.repository.get_branches().erase_reached_commits(branch_.snapshot, unreached);
    CommitIds commits;
    for (size_t index = 0; index < positions.size(); ++index) {
      if (!unreached.contains(positions[index])) {
        commits.push_back(new_commits[index]);
      }
    }
    commits = branch_.stored.list_merge_bases(commits, commits);
    if (const auto ref =
            find_ref(*branch_.snapshot.state, branch_.snapshot.record.id, default_branch)) {
      commits.push_back(ref->value);
    }
    return commits;
  };
  throw_if_refused(check_added_paths(objects, git::peel_to_tree(objects, branch_.tip),
                                     git::peel_to_tree(objects, landed_tip), list_exempt_commits));
}

// A replay makes the same change to the same versions as the submitted commits, so the checks read
// those, which are stored.
replication::CommitPush BatchBuilder::make_step(const proto::SubmitRequest& request,
                                                const ObjectId& base) const {
  const auto get_blob_size = [&](const ObjectId& id) {
    return branch_.snapshot.objects.get_size(branch_.snapshot.objects.get_ordinal(id));
  };
  const auto are_on_branches = [&](std::span<const ObjectId> commits) {
    return branch_.repository.get_branches().are_on_branches(branch_.snapshot, commits);
  };
  const PushContext context{*branch_.snapshot.state,
                            branch_.snapshot.record,
                            rules_,
                            branch_.stored,
                            branch_.stored,
                            get_blob_size,
                            are_on_branches,
                            request.author(),
                            base,
                            /*is_administrator=*/false,
                            needs_exact_lock_fence_};
  const ParsedPushOptions options{
      .unlocks_edited_files = request.unlocks_edited_files(),
      .unlocked_paths = {request.unlocked_paths().begin(), request.unlocked_paths().end()},
      .is_import = request.is_import(),
      .kept_paths = {request.kept_paths().begin(), request.kept_paths().end()}};
  CheckedUpdate checked{{branch_.name, base, ObjectId::from_bytes(request.tip())}};
  if (!options.is_import) {
    check_lost_files(context, branch_.repository, branch_.snapshot.objects, {&checked, 1});
  }
  PushChecks checks(context, options);
  checks.check_updates({&checked, 1});
  throw_if_refused(checked.refusal);
  replication::CommitPush step = checks.make_command({&checked, 1});
  step.push.push.nonce = request.nonce();
  return step;
}

void BatchBuilder::record_landing(const ObjectId& submitted_id, const ObjectId& landed_id,
                                  uint64_t nonce) {
  branch_.landed_ids[submitted_id] = landed_id;
  proto::LandedCommit& record = *command_.batch.add_commits();
  record = find_landed_commit(*branch_.snapshot.state, branch_.snapshot.record.id, branch_.name,
                              submitted_id)
               .value_or(proto::LandedCommit());
  record.set_submitted_id(Bytes(submitted_id.get_bytes()));
  record.set_landed_id(Bytes(landed_id.get_bytes()));
  record.add_nonces(nonce);
}

}  // namespace weir::server
