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
#include "util/text.h"
#include "wire/submit.h"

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

std::string format_branch(std::string_view name) {
  return escape_text(name.substr(std::string_view("refs/heads/").size()));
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
    : repository_(repository),
      snapshot_(snapshot),
      stored_(snapshot.objects, repository.get_history()),
      branch_(branch),
      needs_exact_lock_fence_(needs_exact_lock_fence),
      rules_(get_rules(*snapshot.state, snapshot.record.id)),
      objects_(stored_),
      command_{snapshot.record.id} {
  if (const auto ref = find_ref(*snapshot.state, snapshot.record.id, branch)) {
    tip_ = stored_tip_ = ref->value;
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
  copies_.clear();
  siblings_.clear();
  if (const std::optional<ObjectId> landed_id = find_landed_id(submitted_tip, request.nonce())) {
    add_commit(result, submitted_tip, *landed_id);
    result.set_has_landed_before(true);
    return result;
  }
  throw_if_refused(check_access(*snapshot_.state, snapshot_.record, rules_, proto::Rule::SUBMIT,
                                request.author(), branch_));
  if (tip_.is_zero()) {
    throw Error(ErrorCode::invalid_input, "{} does not exist; a push creates it",
                quote_text(branch_));
  }
  if (!stored_.has_commit(submitted_tip)) {
    throw Error(ErrorCode::invalid_input, "{} is not a commit, or was not sent", submitted_tip);
  }
  const IdList new_commits = list_commits(submitted_tip, {stored_tip_});
  // The branch may reach a copy and lack its change, as after `git merge -s ours`.
  if (!request.reapplies_commits()) {
    copies_ = list_commit_copies(*snapshot_.state, snapshot_.record.id, new_commits);
  }
  if (const std::optional<ObjectId> landed_id =
          new_commits.empty() ? submitted_tip : find_landed_id(submitted_tip, request.nonce())) {
    add_commit(result, submitted_tip, *landed_id);
    result.set_has_landed_before(true);
    return result;
  }

  IdList commits = list_unlanded_commits(submitted_tip, new_commits, request.nonce());
  const bool is_fast_forward = tip_ == stored_tip_ && list_commits(tip_, {submitted_tip}).empty();
  const IdList merged_commits = list_merged_commits(commits);
  if (!request.reapplies_commits()) {
    siblings_ = list_commit_siblings(*snapshot_.state, snapshot_.record.id, new_commits);
    check_origins(commits, request);
    check_not_landed(is_fast_forward ? new_commits : merged_commits, request.nonce());
    check_merged_commits(commits, merged_commits);
  }
  IdList landing_commits = commits;
  std::ranges::copy(merged_commits, std::back_inserter(landing_commits));
  if (is_fast_forward) {
    commits = {submitted_tip};
  } else {
    try {
      check_replayable(commits);
    } catch (const Error&) {
      // Its advice is a plain rebase, which keeps a landed commit if a merge has brought its copy.
      if (!request.reapplies_commits()) {
        check_not_landed(new_commits, request.nonce());
      }
      throw;
    }
    std::ranges::reverse(commits);
  }
  const ObjectId base = is_fast_forward ? tip_ : list_parents(commits.front()).front();
  check_siblings(landing_commits, base, submitted_tip);
  replication::CommitPush step = make_step(request, base);
  git::ObjectOverlay objects(static_cast<const git::ObjectSource&>(objects_));
  const IdList landed_ids = is_fast_forward ? commits : replay_commits(commits, objects);
  if (find_rule(rules_, proto::Rule::PORTABLE_PATHS) != nullptr && !request.is_import()) {
    check_landed_paths(objects, landed_ids.back(), new_commits);
  }
  // This comes last, so that a repetition names the cause of the refusal if that still applies.
  if (is_push_finalized(*snapshot_.state, snapshot_.record.id, {request.nonce()})) {
    throw Error(ErrorCode::invalid_input, "an earlier copy of the submit was refused");
  }

  step.push.updates = {{branch_, tip_, landed_ids.back()}};
  command_.steps.push_back(std::move(step));
  objects_.merge(objects);
  tip_ = landed_ids.back();
  stored_tip_ = is_fast_forward ? tip_ : stored_tip_;
  has_replayed_merge_ |= !is_fast_forward && !merged_commits.empty();
  for (size_t index = 0; index < commits.size(); ++index) {
    record_landing(commits[index], landed_ids[index], request.nonce());
    add_commit(result, commits[index], landed_ids[index]);
  }
  return result;
}

BatchBuilder::IdList BatchBuilder::list_unlanded_commits(const ObjectId& tip,
                                                         const IdList& new_commits,
                                                         uint64_t nonce) const {
  const absl::flat_hash_set<ObjectId> new_ids(new_commits.begin(), new_commits.end());
  IdList commits;
  for (IdList parents = {tip}; !parents.empty() && new_ids.contains(parents.front()) &&
                               !find_landed_id(parents.front(), nonce);
       parents = list_parents(commits.back())) {
    commits.push_back(parents.front());
  }
  return commits;
}

// A submit lands every commit that the branch lacks, not only those that its sender wrote.
void BatchBuilder::check_origins(const IdList& commits, const proto::SubmitRequest& request) const {
  const auto throw_refusal = [&](const ObjectId& commit, std::string_view cause) {
    throw Error(ErrorCode::invalid_input, "it would land commit {:.12}, which {}. {}", commit,
                cause, describe_remedy(commits, commit));
  };
  const auto match = repository_.get_branches().find_protected_commit(
      snapshot_, branch_, commits,
      commits.size() <= request.uploaded_commit_count()
          ? std::optional(request.last_id_before_upload())
          : std::nullopt);
  const std::optional<ObjectId> removed = find_removed_commit(commits);
  // The remedy keeps the commits above the one that it names, so that must be the newer.
  if (match && (!removed || std::ranges::find(commits, match->commit) <=
                                std::ranges::find(commits, *removed))) {
    throw_refusal(match->commit, "belongs to branch " + format_branch(match->branch));
  }
  if (removed) {
    throw_refusal(*removed, fmt::format("was removed from {}", format_branch(branch_)));
  }
}

// Beside its replayed copy, a commit would be on the branch twice, and the merge that brings it can
// undo a revert of that copy.
void BatchBuilder::check_not_landed(const IdList& commits, uint64_t nonce) const {
  for (const ObjectId& id : commits) {
    if (const std::optional<ObjectId> landed_id = find_landed_id(id, nonce)) {
      throw Error(ErrorCode::invalid_input,
                  "a merge would land commit {0:.12} a second time; it is on {1} as {2:.12}. "
                  "Fetch, run 'git rebase -i origin/{1}', and drop each commit that has landed. "
                  "To land it too, use 'weir submit --{3}' or 'git push -o {3}'",
                  id, format_branch(branch_), *landed_id, wire::kReapplyOption);
    }
  }
}

absl::flat_hash_set<ObjectId> BatchBuilder::list_reached_siblings() const {
  IdList stored_siblings;
  for (const auto& [id, siblings] : siblings_) {
    std::ranges::copy_if(siblings, std::back_inserter(stored_siblings),
                         [&](const ObjectId& sibling) { return stored_.has_commit(sibling); });
  }
  absl::flat_hash_set<ObjectId> reached_ids(stored_siblings.begin(), stored_siblings.end());
  for (const ObjectId& id : stored_.list_commits(stored_siblings, {{stored_tip_}})) {
    reached_ids.erase(id);
  }
  return reached_ids;
}

PathSet BatchBuilder::list_reverted_paths(const ObjectId& id) const {
  PathSet paths;
  visit_commit_edits(
      stored_, id, [](std::string_view /*path*/, bool /*is_directory*/) { return true; },
      [&](std::string_view path, const FileVersion& /*version*/) { paths.emplace(path); });
  erase_paths(paths, list_differing_paths(objects_, paths, list_parents(id).front(), tip_));
  return paths;
}

// One fix on two branches is common, and so are later edits of its files on both. A second copy
// repeats the change if the branch has reverted a file, and the submit's version of that file
// descends from the copy. A commit on top of its sibling was reapplied.
void BatchBuilder::check_siblings(const IdList& commits, const ObjectId& base,
                                  const ObjectId& tip) const {
  const absl::flat_hash_set<ObjectId> reached_ids = list_reached_siblings();
  const auto is_reached = [&](const ObjectId& id) { return reached_ids.contains(id); };
  absl::flat_hash_map<ObjectId, PathSet> reverted_paths;
  PathSet all_paths;
  for (const ObjectId& id : commits) {
    if (const auto entry = siblings_.find(id);
        entry != siblings_.end() && std::ranges::any_of(entry->second, is_reached)) {
      const PathSet& paths = reverted_paths[id] = list_reverted_paths(id);
      all_paths.insert(paths.begin(), paths.end());
    }
  }
  if (all_paths.empty()) {
    return;
  }
  // By commit: the paths that differ from `tip_` in each commit of some line from it to `tip`.
  absl::flat_hash_map<ObjectId, PathSet> traced_paths;
  traced_paths[tip] = list_differing_paths(objects_, all_paths, tip, base);
  for (const ObjectId& id : list_commits(tip, {stored_tip_})) {
    const auto node = traced_paths.extract(id);
    if (node.empty() || node.mapped().empty()) {
      continue;
    }
    const PathSet paths = list_differing_paths(objects_, node.mapped(), id, tip_);
    for (const ObjectId& parent : list_parents(id)) {
      traced_paths[parent].insert(paths.begin(), paths.end());
    }
    const PathSet repeated_paths = intersect_paths(paths, reverted_paths[id]);
    for (const ObjectId& sibling : repeated_paths.empty() ? IdList() : siblings_.at(id)) {
      // The ancestry query is last, since its cost follows the length of both branches.
      if (is_reached(sibling) && !list_commits(sibling, {id}).empty()) {
        throw Error(ErrorCode::invalid_input,
                    "it would land commit {0:.12} a second time; it is on {1} as {2:.12}, and its "
                    "change of {3} was reverted there. Fetch, run 'git rebase -i origin/{1}', and "
                    "drop each commit that has landed. To land it too, use 'weir submit --{4}' or "
                    "'git push -o {4}'",
                    id, format_branch(branch_), sibling, quote_text(*repeated_paths.begin()),
                    wire::kReapplyOption);
      }
    }
  }
}

// The merge of a `git pull` has the branch's commits below its second parent. One that another
// branch still has may be merged from there.
void BatchBuilder::check_merged_commits(const IdList& commits, IdList merged) const {
  if (!find_removed_commit(merged)) {
    return;
  }
  const graph::CommitList positions = stored_.get_positions(merged);
  graph::CommitSet unreached(positions.begin(), positions.end());
  repository_.get_branches().erase_reached_commits(snapshot_, unreached);
  std::erase_if(merged, [&](const ObjectId& id) {
    return !unreached.contains(stored_.get_positions({&id, 1}).front());
  });
  if (const std::optional<ObjectId> removed = find_removed_commit(merged)) {
    throw Error(ErrorCode::invalid_input,
                "a merge would land commit {:.12}, which was removed from {}. {}", *removed,
                format_branch(branch_), describe_remedy(commits, *removed));
  }
}

// `git rebase --onto` copies all that `refused` does not reach, also from merged sides.
std::string BatchBuilder::describe_remedy(const IdList& commits, const ObjectId& refused) const {
  const absl::flat_hash_set<ObjectId> own_ids(commits.begin(), commits.end());
  const bool copies_only_own =
      std::ranges::all_of(list_commits(commits.front(), {refused}),
                          [&](const ObjectId& id) { return own_ids.contains(id); });
  const std::string branch = format_branch(branch_);
  return fmt::format(
      "Fetch, and {0}. To land it too, use 'weir submit --{1}' or 'git push -o {1}'",
      copies_only_own
          ? fmt::format("move your commits with 'git rebase --onto origin/{} {:.12}'", branch,
                        refused)
          : fmt::format("run 'git rebase -i origin/{}', keeping only your new commits", branch),
      wire::kReapplyOption);
}

std::optional<ObjectId> BatchBuilder::find_removed_commit(const IdList& commits) const {
  if (commits.empty()) {
    return std::nullopt;
  }
  const absl::flat_hash_set<ObjectId> reached_ids = list_reached_siblings();
  const auto is_reached = [&](const ObjectId& id) { return reached_ids.contains(id); };
  // The branch had a replayed commit under another id.
  IdList former_ids;
  IdList originals;  // Of each of `former_ids`.
  for (const ObjectId& id : commits) {
    former_ids.push_back(id);
    for (const CommitCopies* relatives : {&copies_, &siblings_}) {
      // A rewound tip also reaches the commits that the branch has kept.
      if (const auto entry = relatives->find(id);
          entry != relatives->end() && std::ranges::none_of(entry->second, is_reached)) {
        std::ranges::copy(entry->second, std::back_inserter(former_ids));
      }
    }
    originals.resize(former_ids.size(), id);
  }
  const auto match = repository_.get_branches().find_dropped_commit(snapshot_, branch_, former_ids);
  if (!match) {
    return std::nullopt;
  }
  return originals[std::ranges::find(former_ids, match->commit) - former_ids.begin()];
}

BatchBuilder::IdList BatchBuilder::list_merged_commits(const IdList& commits) const {
  IdList merged_tips;
  for (const ObjectId& id : commits) {
    const IdList parents = list_parents(id);
    std::ranges::copy(parents | std::views::drop(1), std::back_inserter(merged_tips));
  }
  if (merged_tips.empty()) {
    return {};
  }
  return stored_.list_commits(merged_tips, {{stored_tip_}});
}

void BatchBuilder::check_replayable(const IdList& commits) const {
  const IdList base = list_parents(commits.back());
  if (base.empty()) {
    throw Error(ErrorCode::invalid_input, "the commits have no history in common with the branch");
  }
  if (commits.size() > kMaxReplayedCommitCount) {
    throw Error(ErrorCode::limit_exceeded, "the submit has more than {} commits to replay",
                kMaxReplayedCommitCount);
  }
  for (const ObjectId& id : commits) {
    if (list_parents(id).size() > 1) {
      check_merge(id, base.front(), commits);
    }
  }
}

// A merge is replayed with a new first parent, and its other parents keep their ids. That is
// equivalent if they bring to the tip just the commits that they brought to the base.
void BatchBuilder::check_merge(const ObjectId& merge, const ObjectId& base,
                               const IdList& replayed_commits) const {
  const IdList parents = list_parents(merge);
  for (const ObjectId& parent : std::span(parents).subspan(1)) {
    const IdList merged = list_commits(parent, {base});
    const bool is_faithful = !merged.empty() && merged == list_commits(parent, {stored_tip_}) &&
                             std::ranges::find_first_of(merged, replayed_commits) == merged.end() &&
                             repository_.get_branches().are_on_branches(snapshot_, {{parent}});
    if (!is_faithful) {
      throw Error(ErrorCode::invalid_input,
                  "merge commit {:.12} cannot be replayed: only a merge of another pushed branch, "
                  "with nothing from the branch's newer commits, can. Rebase first",
                  merge);
    }
  }
}

BatchBuilder::IdList BatchBuilder::replay_commits(const IdList& commits,
                                                  git::ObjectOverlay& objects) const {
  git::ReplayConflicts conflicts;
  IdList landed_ids;
  ObjectId tree = git::peel_to_tree(objects, tip_);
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
    const ObjectId parent = landed_ids.empty() ? tip_ : landed_ids.back();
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
                                      const IdList& new_commits) const {
  const auto list_exempt_commits = [&]() -> IdList {
    const std::string default_branch = get_head_branch(*snapshot_.state, snapshot_.record);
    if (branch_ == default_branch) {
      return {};
    }
    const graph::CommitList positions = stored_.get_positions(new_commits);
    graph::CommitSet unreached(positions.begin(), positions.end());
    repository_.get_branches().erase_reached_commits(snapshot_, unreached);
    IdList commits;
    for (size_t index = 0; index < positions.size(); ++index) {
      if (!unreached.contains(positions[index])) {
        commits.push_back(new_commits[index]);
      }
    }
    commits = stored_.list_merge_bases(commits, commits);
    if (const auto ref = find_ref(*snapshot_.state, snapshot_.record.id, default_branch)) {
      commits.push_back(ref->value);
    }
    return commits;
  };
  throw_if_refused(check_added_paths(objects, git::peel_to_tree(objects, tip_),
                                     git::peel_to_tree(objects, landed_tip), list_exempt_commits));
}

// A replay makes the same change to the same versions as the submitted commits, so the checks read
// those, which are stored.
replication::CommitPush BatchBuilder::make_step(const proto::SubmitRequest& request,
                                                const ObjectId& base) const {
  const auto get_blob_size = [&](const ObjectId& id) {
    return snapshot_.objects.get_size(snapshot_.objects.get_ordinal(id));
  };
  const auto are_on_branches = [&](std::span<const ObjectId> commits) {
    return repository_.get_branches().are_on_branches(snapshot_, commits);
  };
  const PushContext context{*snapshot_.state,
                            snapshot_.record,
                            rules_,
                            stored_,
                            stored_,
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
  CheckedUpdate checked{{branch_, base, ObjectId::from_bytes(request.tip())}};
  if (!options.is_import) {
    check_lost_files(context, repository_, snapshot_.objects, {&checked, 1});
  }
  PushChecks checks(context, options);
  checks.check_updates({&checked, 1});
  throw_if_refused(checked.refusal);
  replication::CommitPush step = checks.make_command({&checked, 1});
  step.push.push.nonce = request.nonce();
  return step;
}

// A landed commit that a force-push has dropped counts only for a copy of the submit that landed
// it.
std::optional<ObjectId> BatchBuilder::find_landed_id(const ObjectId& id, uint64_t nonce) const {
  if (const auto landed = landed_ids_.find(id); landed != landed_ids_.end()) {
    return landed->second;
  }
  if (const auto record = find_landed_commit(*snapshot_.state, snapshot_.record.id, branch_, id)) {
    const ObjectId landed_id = ObjectId::from_bytes(record->landed_id());
    if (std::ranges::count(record->nonces(), nonce) > 0 ||
        (stored_.has_commit(landed_id) && list_commits(landed_id, {stored_tip_}).empty())) {
      return landed_id;
    }
  }
  if (const auto entry = copies_.find(id); entry != copies_.end()) {
    for (const ObjectId& copy : entry->second) {
      if (const auto landed = landed_ids_.find(copy); landed != landed_ids_.end()) {
        return landed->second;
      }
    }
  }
  return find_reached_copy(stored_, copies_, id, stored_tip_);
}

void BatchBuilder::record_landing(const ObjectId& submitted_id, const ObjectId& landed_id,
                                  uint64_t nonce) {
  landed_ids_[submitted_id] = landed_id;
  proto::LandedCommit& record = *command_.batch.add_commits();
  record = find_landed_commit(*snapshot_.state, snapshot_.record.id, branch_, submitted_id)
               .value_or(proto::LandedCommit());
  record.set_submitted_id(Bytes(submitted_id.get_bytes()));
  record.set_landed_id(Bytes(landed_id.get_bytes()));
  record.add_nonces(nonce);
}

BatchBuilder::IdList BatchBuilder::list_commits(const ObjectId& included,
                                                const IdList& excluded) const {
  return stored_.list_commits({{included}}, excluded);
}

BatchBuilder::IdList BatchBuilder::list_parents(const ObjectId& commit) const {
  const Bytes content = stored_.read(commit, git::ObjectType::commit);
  const auto parents = git::parse_commit(commit.get_algorithm(), content).parents;
  return {parents.begin(), parents.end()};
}

}  // namespace weir::server
